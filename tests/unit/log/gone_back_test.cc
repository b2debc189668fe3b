// A copy's machine goes back to a snapshot with its memory. No process can be copied here, so all else is
// moved forward instead: the other copy's journal and etcd get records that this one has never seen.
#include "log_cluster.h"
#include "node/log/peer_messages.h"
#include "node/log/unshipped_gaps.h"
#include "world/known_issue.h"

namespace varve {
namespace {

constexpr size_t kUnseen = 20;

struct GoneBack {
  explicit GoneBack(LogCluster& in) : cluster(in), host(in) {}

  // The unseen records begin `pause` after the last that both copies have.
  Task<> prepare(bool is_leader, Duration pause = {}) {
    co_await cluster.begin(nodes, policy);
    co_await host.attach();
    co_await host.write();
    if (may_go_alone) {
      const Record vouch = make_record(RecordKind::kVouch, encode(Vouch{cluster.world.true_time()}));
      co_await host.attachment->wait_until_saved(host.attachment->append(vouch));
    }
    host.attachment.reset();
    co_await sleep_for(1s);
    const LogStatus status = co_await cluster.status();
    leader = status.leader;
    shared = status.state;
    const std::string key = placement_key(status.group.id);
    stream = {status.group.id, (co_await load<Placement>(*cluster.kv, key)).value.open.epoch};
    reverted = status.copies.at(is_leader ? 0 : 1);
    other = status.copies.at(is_leader ? 1 : 0);
    for (const NodeName node : {"n1", "n2", "n3"}) cluster.etcd.cut(node);

    const auto& [id, volume] = *status.state.volumes.begin();
    uint64_t hash = status.state.hash;
    for (size_t count = 1; count <= kUnseen; ++count) {
      Record& record = unseen.emplace_back(make_write(0, Bytes(std::string(512, static_cast<char>(count)))));
      record.position = status.state.position + count;
      record.time = status.state.time + pause + (count * 1us);
      record.volume = id;
      record.write = volume.last_write + count;
      record.hash = hash = record.hash_after(hash);
    }
  }

  // Afterwards the other copy is off.
  Task<> happen(bool is_leader, bool is_noted = true, size_t own_records = 1) {
    co_await prepare(is_leader);
    cluster.kill(other);
    const auto journal = co_await Journal::open(cluster.machine(other).disk, 64 * kMiB);
    co_await journal->append(stream, unseen);
    if (is_noted) co_await note_unseen();
    // A leader that has gone back puts other records at those positions.
    co_await parallel_for(own_records, own_records, [&](size_t) { return tick(); });
    if (is_noted) cluster.heal();
  }

  // The follower runs on. It hears that the first `committed` of the unseen records are.
  Task<> happen_to_leader_in_its_epoch(size_t committed, Duration pause) {
    co_await prepare(true, pause);
    const auto network = cluster.network.attach({Role::kNode, "peer"});
    Paths paths(*network);
    TestChannel past(paths, other + ":1");
    co_await past.wait_until_open();
    past.channel.send(AppendFrame{stream.group, stream.epoch}, unseen);
    co_await sleep_for(100ms);
    past.channel.send(AppendFrame{stream.group, stream.epoch, unseen.front().position - 1 + committed}, {});
    co_await sleep_for(100ms);
  }

  // Numbers the unseen records afresh, as those of the volume `id`. Returns the state that they led to.
  GroupState chain_unseen(VolumeId id) {
    GroupState lost = shared;
    uint32_t routine = 0;
    for (Record& record : unseen) {
      record.position = lost.position + 1;
      record.time = lost.time + 1us;
      if (record.kind != RecordKind::kTick) record.volume = id;
      if (record.kind < RecordKind::kTick) {
        record.write = lost.volumes.at(id).last_write + 1;
        record.routine_hash = routine == 0 ? 0 : lost.volumes.at(id).write_hash;
        record.routine_before = std::exchange(routine, record.is_routine() ? routine + 1 : 0);
      }
      record.hash = record.hash_after(lost.hash);
      lost.apply(record);
    }
    return lost;
  }

  // Afterwards that node is off.
  Task<> leave_unseen_on(NodeName node) {
    cluster.kill(node);
    const auto journal = co_await Journal::open(cluster.machine(node).disk, 64 * kMiB);
    co_await journal->append(stream, unseen);
  }

  Task<> damage(NodeName node, Record record) {
    sim::SimDisk& disk = cluster.machine(node).disk;
    co_await Journal::open(disk, 64 * kMiB);  // So that the damage does not pass for a torn write.
    size_t flipped = 0;
    for (const auto& [name, file] : disk.take_copy()) {
      const auto found = std::ranges::search(file.bytes, record.payload.view());
      if (found.empty()) continue;
      disk.flip_bit(name, found.begin() - file.bytes.begin() + (found.size() / 2));
      ++flipped;
    }
    EXPECT_EQ(flipped, 1);
  }

  Task<> note_unseen() {
    const Record& last = unseen.back();
    const std::map<GroupId, LogNote> notes{
        {stream.group, {stream.epoch, last.mark(), last.mark(), last.time}}};
    co_await cluster.kv->commit({.changes = {{notes_key(leader), encode(notes)}}});
  }

  Task<> tick() {
    co_await failure_of(cluster.admin_rpc.call(reverted + ":1", LogStatusRequest{stream.group}, 50ms));
  }

  template <class Key>
  Task<> expect_unseen_in_log(Key Record::* key) {
    std::vector<Record> log = co_await cluster.read_all();
    for (const Record& record : unseen) {
      const auto found = std::ranges::find_if(
          log, [&](const Record& each) { return each.volume == record.volume && each.*key == record.*key; });
      EXPECT_TRUE(found != log.end() && found->payload == record.payload) << "a saved write is lost";
    }
  }

  Task<> expect_no_loss() {
    co_await expect_unseen_in_log(&Record::position);
    EXPECT_TRUE((co_await cluster.status()).state.gaps.empty());
  }

  LogCluster& cluster;
  TestHost host;
  size_t nodes = 3;
  GroupPolicy policy;
  bool may_go_alone = false;
  StreamId stream;
  NodeName leader;
  NodeName reverted;
  NodeName other;
  GroupState shared;  // Where the copies part.
  std::vector<Record> unseen;
};

void after_going_back(const std::function<Task<>(GoneBack&)>& body) {
  for (const bool is_leader : {false, true}) {
    SCOPED_TRACE(is_leader ? "the leader" : "the follower");
    simulate([&](LogCluster& cluster) -> Task<> {
      GoneBack test(cluster);
      co_await test.happen(is_leader);
      co_await body(test);
    });
  }
}

TEST(GoneBack, ItWaitsForTheOtherCopyWhoseRecordsThenGetASecondOne) {
  after_going_back([](GoneBack& test) -> Task<> {
    co_await sleep_for(20s);
    EXPECT_EQ(co_await failure_of(test.cluster.status()), ErrorCode::kUnavailable);
    co_await test.cluster.start(test.other);
    co_await test.expect_no_loss();
    co_await sleep_for(10s);
    EXPECT_FALSE((co_await test.cluster.status()).degraded);
    test.cluster.kill(test.other);
    co_await test.expect_no_loss();
  });
}

TEST(GoneBack, RemovingTheOtherCopyAcceptsAGap) {
  after_going_back([](GoneBack& test) -> Task<> {
    co_await test.cluster.unlist(test.other);
    const GroupState state = (co_await test.cluster.status()).state;
    EXPECT_TRUE(!state.gaps.empty() && state.gaps.front().contains(test.unseen.front().time));
  });
}

// After a pause, the leader's own records are older than the unseen ones, as its clock has gone back too.
TEST(GoneBack, ALeaderThatUsesItsPositionsAgainIsFoundOutWithoutEtcd) {
  for (const auto& [committed, pause, at_once] :
       std::vector<std::tuple<size_t, Duration, size_t>>{{0, 0s, 1},
                                                         {kUnseen, 0s, 1},
                                                         {kUnseen, 3s, 1},
                                                         {0, 3s, 2 * kUnseen},
                                                         {kUnseen, 3s, 2 * kUnseen}}) {
    SCOPED_TRACE(fmt::format("{} committed, {} ns later, {} at once", committed, pause.count(), at_once));
    simulate([&](LogCluster& cluster) -> Task<> {
      GoneBack test(cluster);
      co_await test.happen_to_leader_in_its_epoch(committed, pause);
      co_await parallel_for(2 * kUnseen, at_once, [&](size_t) { return test.tick(); });
      co_await sleep_for(5s);
      cluster.heal();
      co_await sleep_for(10s);
      co_await test.expect_no_loss();
      cluster.kill(test.other);
      co_await test.expect_no_loss();
    });
  }
}

TEST(GoneBack, NoReleasedPositionIsUsedAgain) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    const LogStatus before = co_await cluster.status();
    GroupState released = before.state;
    released.position = released.position + kUnseen;
    co_await cluster.kv->commit({.changes = {{released_key(before.group.id), encode(released)}}});
    const NodeName other = before.copies.at(cluster.world.below(2));
    cluster.kill(other);
    co_await cluster.start(other);
    EXPECT_GT((co_await cluster.status()).state.position, released.position);
  });
}

TEST(GoneBack, ALossThatOnlyTheSplitterKnowsOfIsAGapFromItsLastRecord) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    co_await host.write();
    host.attachment.reset();
    const LogStatus before = co_await cluster.status();
    const auto& [id, volume] = *before.state.volumes.begin();
    co_await sleep_for(1s);
    const WritesFrame ahead{before.group.id, id, volume.session, volume.session_began, volume.last_write + 1};
    EXPECT_EQ(co_await failure_of(exchange_frame(host.client.paths(), before.leader + ":1", ahead, {}, 1s)),
              ErrorCode::kInGap);
    EXPECT_EQ((co_await cluster.status()).state.gaps, std::vector<Outage>({{.from = volume.clean_at}}));
  });
}

Task<> lose_every_copy(LogCluster& cluster, std::vector<NodeName> copies) {
  for (const NodeName& node : copies) cluster.kill(node);
  cluster.heal();
  for (const NodeName& node : copies) {
    cluster.machine(node).disk.wipe();
    co_await cluster.start(node);
  }
}

// As a running splitter does after a loss.
Task<> rejoin(TestHost& host, Timestamp lost_by) {
  const VolumeView view = co_await host.client.call_leader("g", DescribeVolumeRequest{.volume = "v"}, 30s);
  const AttachRequest request{{}, "v", kGiB, {runtime().random()}, view.state.session};
  Attachment log(host.client, co_await host.client.call_leader("g", request, 30s));
  Record lapse = make_record(RecordKind::kLapse, encode(Lapse{.found_loss = true}));
  lapse.offset = lost_by.time_since_epoch().count();
  co_await log.wait_until_saved(log.append(std::move(lapse)));
}

enum class Witness : uint8_t { kEtcd, kOtherNode, kSplitter };

// The copies' own ticks are shipped before the splitter is heard. Then they lose the record of its gap.
void lose_a_gaps_record(Witness left) {
  simulate([&](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.prepare(true);
    cluster.heal();
    co_await sleep_for(1s);
    const LogStatus before = co_await cluster.status();
    co_await cluster.drain();
    if (left != Witness::kEtcd) cluster.etcd.cut(before.leader);
    const auto& [id, volume] = *before.state.volumes.begin();
    const WritesFrame ahead{before.group.id, id, volume.session, volume.session_began, volume.last_write + 1};
    EXPECT_EQ(
        co_await failure_of(exchange_frame(test.host.client.paths(), before.leader + ":1", ahead, {}, 1s)),
        ErrorCode::kInGap);
    co_await sleep_for(1s);
    const std::vector<NodeName> all{"n1", "n2", "n3"};
    co_await lose_every_copy(cluster, left == Witness::kOtherNode ? before.copies : all);
    if (left == Witness::kSplitter) co_await rejoin(test.host, volume.clean_at + 1ms);
    EXPECT_NE(find_outage((co_await cluster.status()).state.gaps, before.state.time), nullptr)
        << "the gap is forgotten";
  });
}

TEST(GoneBack, AGapThatEtcdHasNotedOutlastsEveryCopyOfItsRecord) { lose_a_gaps_record(Witness::kEtcd); }

TEST(GoneBack, AGapThatEtcdHadNotNotedIsKeptByAnyOtherNode) { lose_a_gaps_record(Witness::kOtherNode); }

TEST(GoneBack, AGapThatEtcdHadNotNotedReturnsWithItsSplitter) { lose_a_gaps_record(Witness::kSplitter); }

TEST(GoneBack, AnOrdinaryLossOfEveryCopyTakesNoShippedMomentBack) {
  simulate([](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.prepare(true);
    cluster.heal();
    co_await sleep_for(1s);
    const LogStatus before = co_await cluster.status();
    co_await cluster.drain();
    const Timestamp unshipped = (co_await cluster.status()).state.time + 1ms;
    co_await lose_every_copy(cluster, before.copies);
    co_await rejoin(test.host, unshipped);
    EXPECT_EQ(find_outage((co_await cluster.status()).state.gaps, before.state.time), nullptr);
  });
}

TEST(GoneBack, WarningsOnShippedMomentsOutlastEveryCopyOfTheirRecords) {
  simulate([](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.prepare(true);
    cluster.heal();
    co_await sleep_for(1s);
    const LogStatus before = co_await cluster.status();
    co_await cluster.drain();
    const Timestamp shipped = before.state.time;
    auto& leader = cluster.machine(before.leader);
    Scope warning;
    leader.process.enter([&] {
      warning.spawn(leader.running->logs->find(before.group.id)->amend([&](GroupState& state) {
        state.suspect = state.unproven = state.unconfirmed = {{shipped - 1ms, shipped + 1ns}};
        return true;
      }));
    });
    co_await sleep_for(1s);
    co_await lose_every_copy(cluster, before.copies);
    const GroupState state = (co_await cluster.status()).state;
    for (const std::vector<Outage>& warnings : {state.suspect, state.unproven, state.unconfirmed}) {
      EXPECT_NE(find_outage(warnings, shipped), nullptr);
      EXPECT_EQ(find_outage(warnings, shipped - 1ms), nullptr);
    }
  });
}

// Their own records are later than the lost writes, and they restart before they have reached etcd. Either
// etcd's note or the splitter then shows the loss.
TEST(GoneBack, TheGapBeginsInTimeThoughEveryCopyHasMadeRecordsOfItsOwn) {
  for (const bool is_noted : {true, false}) {
    SCOPED_TRACE(is_noted ? "etcd tells" : "the splitter tells");
    simulate([&](LogCluster& cluster) -> Task<> {
      GoneBack test(cluster);
      co_await test.prepare(true);
      if (is_noted) co_await test.note_unseen();
      co_await sleep_for(1s);
      co_await test.tick();
      for (const NodeName& node : {test.reverted, test.other}) cluster.kill(node);
      cluster.heal();
      for (const NodeName& node : {test.reverted, test.other}) co_await cluster.start(node);
      const LogStatus status = co_await cluster.status();
      if (!is_noted) {
        const auto& [id, volume] = *status.state.volumes.begin();
        const WritesFrame ahead{status.group.id, id, volume.session, volume.session_began,
                                test.unseen.back().write};
        EXPECT_EQ(co_await failure_of(
                      exchange_frame(test.host.client.paths(), status.leader + ":1", ahead, {}, 1s)),
                  ErrorCode::kInGap);
      }
      EXPECT_NE(find_outage((co_await cluster.status()).state.gaps, test.unseen.front().time), nullptr);
    });
  }
}

// A leader's own records end before the unseen ones, or after them. It may restart before anyone has noticed.
TEST(GoneBack, TheOtherCopysRecordsAreKeptThoughEtcdHadNotNotedThem) {
  for (const auto& [is_leader, own_records, restarts] : std::vector<std::tuple<bool, size_t, bool>>{
           {false, 1, false}, {true, 0, false}, {true, 2 * kUnseen, false}, {true, 2 * kUnseen, true}}) {
    SCOPED_TRACE(fmt::format("leader: {}, {} records, restarts: {}", is_leader, own_records, restarts));
    simulate([&](LogCluster& cluster) -> Task<> {
      GoneBack test(cluster);
      co_await test.happen(is_leader, false, own_records);
      if (restarts) cluster.kill(test.reverted);
      cluster.heal();
      for (const NodeName node : {"n1", "n2", "n3"}) {
        if (is_leader && node != test.other) cluster.etcd.cut(node);
      }
      co_await cluster.start(test.other);
      co_await sleep_for(1s);
      cluster.heal();
      if (restarts) co_await cluster.start(test.reverted);
      co_await test.expect_no_loss();
    });
  }
}

// Its own answer to the seal comes first, and nothing has shown yet that it has gone back.
TEST(GoneBack, ALeaderThatMovesItsLogHearsTheFollowerThatItLeaves) {
  simulate([](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.happen_to_leader_in_its_epoch(kUnseen, 0s);
    cluster.heal();
    MoveLogRequest move{.group = test.stream.group, .copies = {test.reverted}};
    for (const NodeName node : {"n1", "n2", "n3"}) {
      if (node != test.reverted && node != test.other) move.copies.push_back(node);
    }
    co_await cluster.admin_rpc.call(test.reverted + ":1", move, 5s);
    co_await test.expect_no_loss();
  });
}

TEST(GoneBack, ACopyTakesNoRecordThatFollowsAnotherLog) {
  simulate([](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.prepare(true);
    const auto network = cluster.network.attach({Role::kNode, "peer"});
    Paths paths(*network);
    const AppendFrame head{test.stream.group, test.stream.epoch};
    Record other = test.unseen[0];
    other.offset = 512;
    other.hash = other.hash_after(
        (co_await cluster.admin.call_leader("g", LogStatusRequest{.quick = true}, 1s)).state.hash);
    const FrameBody answer = co_await exchange_frame(paths, test.other + ":1", head, {other}, 1s);
    EXPECT_EQ(std::get<SyncedFrame>(answer).hash, other.hash);
    EXPECT_EQ(co_await failure_of(exchange_frame(paths, test.other + ":1", head, {test.unseen[1]}, 1s)),
              ErrorCode::kExists);
  });
}

// The follower takes over unaware. Then the old leader's journal is the only one that the span had.
TEST(GoneBack, ALeaderThatWasReplacedUnnoticedGivesNoneOfItsOwnRecords) {
  simulate([](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.happen_to_leader_in_its_epoch(kUnseen, 3s);
    cluster.network.cut(test.reverted, test.other);
    co_await parallel_for(2 * kUnseen, 2 * kUnseen, [&](size_t) { return test.tick(); });
    cluster.kill(test.reverted);
    cluster.heal();
    co_await cluster.status();
    co_await cluster.start(test.reverted);
    const MoveLogRequest move{.copies = {test.reverted, test.other}};
    co_await sleep_for(1s);
    co_await cluster.admin.call_leader("g", move, 5s);
    co_await test.expect_no_loss();
    co_await sleep_for(10s);
    cluster.kill(test.other);
    co_await test.expect_no_loss();
  });
}

// They go on together, to before or beyond what etcd has noted. Then the leader stays, or one or both
// restart.
TEST(GoneBack, EveryCopyAtOnceIsAGap) {
  for (const size_t own_records : {size_t{1}, 2 * kUnseen}) {
    for (const size_t restarts : {0, 1, 2}) {
      SCOPED_TRACE(fmt::format("{} records, {} restarts", own_records, restarts));
      simulate([&](LogCluster& cluster) -> Task<> {
        GoneBack test(cluster);
        co_await test.prepare(true, 3s);
        co_await test.note_unseen();
        for (size_t count = 0; count < own_records; ++count) co_await test.tick();
        const std::vector<NodeName> copies = {test.reverted, test.other};
        for (size_t copy = 0; copy < restarts; ++copy) cluster.kill(copies[copy]);
        cluster.heal();
        co_await sleep_for(2s);
        for (size_t copy = 0; copy < restarts; ++copy) co_await cluster.start(copies[copy]);
        const LogStatus status =
            co_await cluster.admin.call_leader("g", LogStatusRequest{.to_read = true}, 15s);
        EXPECT_NE(find_outage(status.state.gaps, test.unseen.back().time), nullptr);
        EXPECT_GT(status.state.position, test.unseen.back().position + 2 * kUnseen);
      });
    }
  }
}

bool is_exact(const GroupState& state, Timestamp time) {
  const std::vector<Outage> unproven = state.unproven_stretches();
  return time <= state.settled_until() && state.outage_at(time) == nullptr &&
         find_outage(unproven, time) == nullptr;
}

// The host never returns. The log is shipped past the lost positions before the other copy does.
TEST(GoneBack, NothingIsExactWhileTheOtherCopyIsSilentAndItsWritesComeBackWithIt) {
  for (const bool is_leader : {false, true}) {
    SCOPED_TRACE(is_leader ? "the leader" : "the follower");
    simulate([&](LogCluster& cluster) -> Task<> {
      GoneBack test(cluster);
      co_await test.happen(is_leader, false);
      cluster.heal();
      co_await sleep_for(5s);
      const GroupState meanwhile = (co_await cluster.status()).state;
      EXPECT_FALSE(is_exact(meanwhile, test.unseen.front().time));
      EXPECT_FALSE(is_exact(meanwhile, meanwhile.time));
      co_await cluster.drain();
      co_await cluster.start(test.other);
      co_await sleep_for(5s);
      co_await test.expect_unseen_in_log(&Record::write);
      const GroupState state = (co_await cluster.status()).state;
      EXPECT_NE(state.outage_at(test.unseen.front().time), nullptr);
      EXPECT_NE(state.outage_at(meanwhile.time), nullptr);
      EXPECT_EQ(state.outage_at(state.time), nullptr);
    });
  }
}

// Nothing has gone back here, which only one of the two can tell.
TEST(GoneBack, EitherTheSilentCopyOrTheSplitterProvesAnOrdinaryFailover) {
  for (const bool does_copy_return : {false, true}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(3);
      TestHost host(cluster);
      co_await host.attach();
      co_await sleep_for(1s);
      co_await host.write();
      const NodeName silent = (co_await cluster.status()).copies.at(cluster.world.below(2));
      cluster.kill(silent);
      co_await sleep_for(5s);
      const GroupState meanwhile = (co_await cluster.status()).state;
      EXPECT_FALSE(is_exact(meanwhile, meanwhile.time));
      EXPECT_TRUE(meanwhile.is_protected() && meanwhile.settled_until() == meanwhile.time);
      co_await cluster.drain();
      if (does_copy_return) {
        co_await cluster.start(silent);
      } else {
        host.attachment->append(make_record(RecordKind::kVouch, encode(Vouch{})));
      }
      co_await sleep_for(5s);
      EXPECT_TRUE(is_exact((co_await cluster.status()).state, meanwhile.time));
      co_await cluster.drain();
      const std::string key = placement_key((co_await cluster.status()).group.id);
      EXPECT_TRUE((co_await load<Placement>(*cluster.kv, key)).value.unheard.empty());
    });
  }
}

// A machine that goes back with its memory finds that its clocks have leapt, or that they are behind.
Task<> pause_together(LogCluster& cluster, std::vector<NodeName> nodes, Duration span, bool do_clocks_stop,
                      Duration then = 5s) {
  for (const NodeName& node : nodes) cluster.machine(node).process.pause();
  co_await sleep_for(span);
  for (const NodeName& node : nodes) {
    sim::Process& process = cluster.machine(node).process;
    if (do_clocks_stop) process.hold_steady_clock_back(span);
    if (do_clocks_stop) process.shift_wall_clock(-span);
    process.resume();
  }
  co_await sleep_for(then);
}

TEST(GoneBack, AfterEveryCopyHasStoodStillNothingIsExactUntilTheSplitterVouches) {
  for (const Duration span : {Duration(1s), Duration(5s)}) {
    for (const bool do_clocks_stop : {false, true}) {
      simulate([&](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(3);
        TestHost host(cluster);
        co_await host.attach();
        co_await host.write();
        co_await sleep_for(2s);
        const LogStatus before = co_await cluster.status();
        co_await sleep_for(3s);
        co_await pause_together(cluster, before.copies, span, do_clocks_stop);
        const GroupState meanwhile = (co_await cluster.status()).state;
        EXPECT_TRUE(is_exact(meanwhile, before.state.time));
        EXPECT_EQ(is_exact(meanwhile, meanwhile.time), span == 1s && !do_clocks_stop);
        host.attachment->append(make_record(RecordKind::kVouch, encode(Vouch{})));
        co_await sleep_for(5s);
        EXPECT_TRUE(is_exact((co_await cluster.status()).state, meanwhile.time));
      });
    }
  }
}

TEST(GoneBack, AHostsClockShowsThatEveryNodeHasStoodStill) {
  for (const Duration span : {Duration(1s), Duration(5s)}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(3);
      TestHost host(cluster);
      co_await host.attach();
      co_await host.write();
      co_await sleep_for(3s);
      const Timestamp before = (co_await cluster.status()).state.time - 1s;
      co_await pause_together(cluster, {"n1", "n2", "n3"}, span, true);
      const GroupState state = (co_await cluster.status()).state;
      EXPECT_FALSE(is_exact(state, state.time));
      EXPECT_TRUE(is_exact(state, before));
    });
  }
}

// The host is dead, and the leader has had no round since it woke.
TEST(GoneBack, AReaderIsToldOfAStandstillThatOnlyAnotherNodeShows) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    co_await host.write();
    host.attachment.reset();
    co_await sleep_for(cluster.world.between(3s, 4s));
    co_await pause_together(cluster, (co_await cluster.status()).copies, 100ms, true, 0s);
    const LogStatus status = co_await cluster.admin.call_leader("g", LogStatusRequest{.to_read = true}, 5s);
    EXPECT_FALSE(is_exact(status.state, status.state.time));
  });
}

TEST(GoneBack, AStandstillCastsNoDoubtOnAMomentThatWasReadBeforeIt) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    co_await sleep_for(cluster.world.between(3s, 4s));
    co_await host.write();
    host.attachment.reset();
    const LogStatusRequest read{.to_read = true};
    co_await sleep_for(50ms);
    const Timestamp moment = (co_await cluster.status()).state.time;
    co_await sleep_for(1ms);
    EXPECT_TRUE(is_exact((co_await cluster.admin.call_leader("g", read, 5s)).state, moment));
    co_await pause_together(cluster, (co_await cluster.status()).copies, 100ms, true, 0s);
    const GroupState after = (co_await cluster.admin.call_leader("g", read, 5s)).state;
    EXPECT_FALSE(is_exact(after, after.time));
    EXPECT_TRUE(is_exact(after, moment));
  });
}

// The host is dead. The copies stall for too short a time to show, and their clocks run on. `witness` gets a
// message that one of them sent meanwhile, as it would have before they went back.
void go_back_briefly(const std::function<Task<>(LogCluster&, NodeName witness, NodeName, ClockSample)>& tell,
                     const std::function<Task<GroupState>(LogCluster&, NodeName witness)>& look,
                     bool is_believed = true) {
  for (const bool has_gone_back : {false, true}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(5);
      co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
      TestHost host(cluster);
      co_await host.attach();
      co_await host.write();
      const WriteReply last = host.attachment->progress();
      host.attachment.reset();
      co_await sleep_for(cluster.world.between(3s, 4s));
      ClockSample sent = last.clock;
      if (has_gone_back) sent.steady_time = cluster.machine("n1").process.now().time_since_epoch() + 100ms;
      co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
        if (part == 0) co_return co_await pause_together(cluster, {"n1", "n2"}, 200ms, false, 0s);
        co_await sleep_for(100ms);
        co_await tell(cluster, "n5", "n1", sent);
      });
      const GroupState state = co_await look(cluster, "n5");
      EXPECT_EQ(is_exact(state, state.time), !has_gone_back || !is_believed);
      EXPECT_TRUE(is_exact(state, last.time));
    });
  }
}

Task<> ping_as(LogCluster& cluster, NodeName witness, NodeName sender, ClockSample sent) {
  const auto network = cluster.network.attach({Role::kNode, sender});
  RpcClient past(*network);
  const HealthRequest ping{.life = sent.run.life, .steady_time = sent.steady_time};
  co_await past.call(Address(witness + ":1"), ping, 1s);
}

Task<GroupState> read_state(LogCluster& cluster, NodeName /*witness*/) {
  co_return (co_await cluster.admin.call_leader("g", LogStatusRequest{.to_read = true}, 5s)).state;
}

TEST(GoneBack, OneNodeThatHasHeardWhatTheCopiesForgotTellsBeforeAMomentIsRead) {
  go_back_briefly(ping_as, read_state);
}

TEST(GoneBack, OrBeforeTheLogMovesToOtherNodes) {
  go_back_briefly(ping_as, [](LogCluster& cluster, NodeName witness) -> Task<GroupState> {
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n3", "n4"}}, 5s);
    co_return co_await read_state(cluster, witness);
  });
}

// The host "second" attaches a volume of another group. `sender` sends a frame of it, once `change` has had
// it.
auto write_as(const std::string& sender, void (*change)(WritesFrame&)) {
  return [=](LogCluster& cluster, NodeName, NodeName leader, ClockSample sent) -> Task<> {
    co_await sleep_for(200ms);  // Until the leader runs again.
    co_await cluster.add_group("other");
    MoveLogRequest move{.copies = {leader, "n3"}};
    co_await cluster.admin.call_leader("other", move, 5s);
    co_await TestHost(cluster, "second", "other").attach();
    const LogStatus log = co_await cluster.status("other");
    const auto& [id, volume] = *log.state.volumes.begin();
    WritesFrame frame{.group = log.group.id, .volume = id, .session = volume.session, .heard = sent};
    change(frame);
    TestHost host(cluster, sender, "other");
    co_await failure_of(exchange_frame(host.client.paths(), leader + ":1", frame, {}, 1s));
  };
}

TEST(GoneBack, AndSoDoesAnotherGroupsHost) {
  go_back_briefly(write_as("second", [](WritesFrame&) {}), read_state);
  go_back_briefly(write_as("second", [](WritesFrame& frame) { frame.acknowledged = WriteId{99}; }),
                  read_state);
}

TEST(GoneBack, ButNoHostThatLacksTheSessionWhichItNames) {
  go_back_briefly(write_as("third", [](WritesFrame&) {}), read_state, false);
  go_back_briefly(write_as("second", [](WritesFrame& frame) { frame.session = Session{1}; }), read_state,
                  false);
  go_back_briefly(write_as("second", [](WritesFrame& frame) { frame.volume = {}; }), read_state, false);
}

// Only the copies know that they have stood still.
TEST(GoneBack, ANodeThatTakesOverFromCopiesThatHaveStoodStillDoubtsTheLog) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
    TestHost host(cluster);
    co_await host.attach();
    host.attachment.reset();
    const GroupId group = (co_await cluster.status()).group.id;
    const Epoch epoch = (co_await load<Placement>(*cluster.kv, placement_key(group))).value.open.epoch;
    const auto network = cluster.network.attach({Role::kNode, "peer"});
    RpcClient peer(*network);
    co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
      if (part == 0) co_return co_await pause_together(cluster, {"n1", "n2"}, 3s, false);
      co_await sleep_for(2900ms);
      co_await failure_of(peer.call(Address("n3:1"), TakeOverRequest{group, epoch, {"n3", "n2"}}, 5s));
    });
    const GroupState state = (co_await cluster.status()).state;
    EXPECT_FALSE(is_exact(state, state.time));
  });
}

// No later record shows whether it was acknowledged.
TEST(GoneBack, TheSilentCopysVeryLastWriteComesBackToo) {
  simulate([](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.prepare(false);
    test.unseen.resize(1);
    cluster.kill(test.other);
    co_await (co_await Journal::open(cluster.machine(test.other).disk, 64 * kMiB))
        ->append(test.stream, test.unseen);
    cluster.heal();
    const Timestamp meanwhile = (co_await cluster.status()).state.time;
    co_await cluster.start(test.other);
    co_await sleep_for(20s);
    co_await test.expect_unseen_in_log(&Record::write);
    const GroupState state = (co_await cluster.status()).state;
    EXPECT_TRUE(state.gaps.empty() && !is_exact(state, meanwhile));
  });
}

// As in the journal of a leader that has gone back, and was then given the true log's tail.
TEST(GoneBack, ARecordOfAnotherLogShowsNoCommitOfTheSilentCopysWrite) {
  simulate([](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.prepare(false);
    test.unseen.resize(1);
    Record foreign = make_record(RecordKind::kTick);
    foreign.position = test.unseen.front().position + 1;
    foreign.time = test.unseen.front().time + 1us;
    foreign.hash = foreign.hash_after(test.unseen.front().hash + 2);
    cluster.kill(test.other);
    co_await (co_await Journal::open(cluster.machine(test.other).disk, 64 * kMiB))
        ->append(test.stream, {test.unseen.front(), foreign});
    cluster.heal();
    co_await cluster.start(test.other);
    co_await sleep_for(20s);
    co_await test.expect_unseen_in_log(&Record::write);
    EXPECT_TRUE((co_await cluster.status()).state.gaps.empty());
  });
}

// The unseen records become those of the volume `id`. Returns the state that they led to.
Task<GroupState> lose_and_expect_back(GoneBack& test, VolumeId id) {
  LogCluster& cluster = test.cluster;
  const GroupState lost = test.chain_unseen(id);
  co_await test.leave_unseen_on(test.other);
  cluster.heal();
  co_await sleep_for(5s);
  co_await cluster.start(test.other);
  co_await sleep_for(5s);
  std::erase_if(test.unseen, std::not_fn(&Record::changes_content));
  co_await test.expect_unseen_in_log(&Record::write);
  co_return lost;
}

TEST(GoneBack, AVolumeWhoseFirstAttachmentOnlyTheSilentCopyHasComesBack) {
  simulate([](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.prepare(false);
    const std::string key = placement_key(test.stream.group);
    Placement placement = (co_await load<Placement>(*cluster.kv, key)).value;
    const VolumeId id{2};
    placement.announced[id] = {"w", "host", Session{77}, kMiB, ++placement.attachments};
    co_await cluster.kv->commit({.changes = {{key, encode(placement)}}});
    test.unseen.insert(test.unseen.begin(),
                       make_record(RecordKind::kAttach, encode(placement.announced[id])));
    test.unseen.push_back(make_record(RecordKind::kSynced));
    co_await lose_and_expect_back(test, id);
    const GroupState state = (co_await cluster.status()).state;
    EXPECT_EQ(state.outage_at(state.time), nullptr);
    EXPECT_FALSE(is_exact(state, state.time));
  });
}

// The host has said more than writes in the lost stretch, and never returns.
TEST(GoneBack, TheSilentCopysWritesComeBackWhateverLiesBetweenThem) {
  using enum RecordKind;
  const Record vouch = make_record(kVouch, encode(Vouch{}));
  const Record attach = make_record(kAttach, encode(Attach{"v", "host", Session{77}}));
  for (const auto& between : std::vector<std::vector<Record>>{{vouch},
                                                              {attach, vouch},
                                                              {make_record(kDetach), attach, vouch},
                                                              {make_record(kLapse), make_record(kSynced)}}) {
    SCOPED_TRACE(fmt::format("kind {}", static_cast<int>(between.front().kind)));
    simulate([&](LogCluster& cluster) -> Task<> {
      GoneBack test(cluster);
      co_await test.prepare(false);
      const VolumeId id = test.unseen.front().volume;
      test.unseen.insert(test.unseen.begin() + (kUnseen / 2), between.begin(), between.end());
      const GroupState lost = co_await lose_and_expect_back(test, id);
      const GroupState state = (co_await cluster.status()).state;
      EXPECT_EQ(state.volumes.at(id).session, lost.volumes.at(id).session);
      EXPECT_EQ(state.volumes.at(id).write_hash, lost.volumes.at(id).write_hash);
      EXPECT_EQ(state.attachments, test.shared.attachments);
      EXPECT_NE(state.volumes.at(id).doubt, Doubt::kNone) << "its splitter would not be asked to vouch";
      const std::vector<Record> log = co_await cluster.read_all();
      for (const Record& record : log)
        EXPECT_TRUE(record.time <= test.shared.time || !is_exact(state, record.time));
    });
  }
}

Task<> restart_copies(LogCluster& cluster, bool are_wiped = false) {
  const std::vector<NodeName> copies = (co_await cluster.status()).copies;
  for (const NodeName& node : copies) cluster.kill(node);
  for (const NodeName& node : copies) {
    if (are_wiped) cluster.machine(node).disk.wipe();
    co_await cluster.start(node);
  }
  co_await cluster.status();
}

Task<> expect_back_with_a_warning(GoneBack& test) {
  co_await sleep_for(20s);
  std::erase_if(test.unseen, std::not_fn(&Record::changes_content));
  co_await test.expect_unseen_in_log(&Record::write);
  const GroupState state = (co_await test.cluster.status()).state;
  EXPECT_NE(state.outage_at(test.unseen.front().time), nullptr);
  EXPECT_EQ(state.outage_at(state.time), nullptr);
  EXPECT_FALSE(is_exact(state, state.time));
  const std::string key = placement_key(test.stream.group);
  EXPECT_TRUE((co_await load<Placement>(*test.cluster.kv, key)).value.unheard.empty());
}

// A clean stop is among the lost records. Put back, it must neither free nor hold any moment.
TEST(GoneBack, NeitherGivingUpNorARecoveryEndsTheWaitForTheSilentCopy) {
  for (const std::string_view steps : {"g", "r", "rg", "gr"}) {
    SCOPED_TRACE(steps);
    simulate([&](LogCluster& cluster) -> Task<> {
      GoneBack test(cluster);
      test.may_go_alone = steps.front() == 'g';
      co_await test.prepare(false);
      const VolumeId id = test.unseen.front().volume;
      test.unseen.push_back(make_record(RecordKind::kDetach));
      test.chain_unseen(id);
      co_await test.leave_unseen_on(test.other);
      cluster.heal();
      co_await sleep_for(5s);
      for (const char step : steps) {
        if (step == 'r') co_await restart_copies(cluster);
        if (step == 'g') co_await cluster.admin.call_leader("g", GiveUpRequest{.host = "host"}, 5s);
        co_await cluster.drain();
      }
      const VolumeState before = (co_await cluster.status()).state.volumes.at(id);
      EXPECT_EQ(before.given_up, steps != "r");
      co_await cluster.start(test.other);
      co_await expect_back_with_a_warning(test);
      const VolumeState after = (co_await cluster.status()).state.volumes.at(id);
      EXPECT_EQ(after.given_up, before.given_up);
      EXPECT_EQ(after.must_vouch(), before.must_vouch());
    });
  }
}

// Damage to its last record also gives the journal a new identity.
TEST(GoneBack, ADamagedRecordOfTheSilentCopyCostsNoOtherVolumesWrites) {
  for (const size_t place : {size_t{0}, kUnseen / 2, kUnseen}) {
    SCOPED_TRACE(place);
    simulate([&](LogCluster& cluster) -> Task<> {
      GoneBack test(cluster);
      co_await test.prepare(false);
      const VolumeId id = test.unseen.front().volume;
      const Record foreign = make_record(RecordKind::kTick, Bytes(std::string("not of this volume")));
      test.unseen.insert(test.unseen.begin() + static_cast<ptrdiff_t>(place), foreign);
      test.chain_unseen(id);
      co_await test.leave_unseen_on(test.other);
      co_await test.damage(test.other, foreign);
      cluster.heal();
      co_await sleep_for(5s);
      co_await cluster.start(test.other);
      co_await expect_back_with_a_warning(test);
    });
  }
}

TEST(GoneBack, NorDoesADamagedAttachmentThatTheLogHasTooCostAny) {
  simulate([](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.prepare(false);
    const auto [id, volume] = *test.shared.volumes.begin();
    const AttachRequest attach{{}, "v", kGiB, Session{77}, volume.session};
    co_await test.host.client.call_leader("g", attach, 1s);
    const auto log = co_await cluster.log();
    test.shared = log->committed();
    const Record attachment = (co_await log->read(test.shared.volumes.at(id).session_began, 1)).front();
    test.chain_unseen(id);
    co_await test.leave_unseen_on(test.other);
    co_await test.damage(test.other, attachment);
    cluster.heal();
    co_await sleep_for(5s);
    co_await cluster.start(test.other);
    co_await expect_back_with_a_warning(test);
  });
}

// The first to return is empty, or lacks an earlier write than the second does.
TEST(GoneBack, TwoSilentCopiesMakeUpForEachOthersDamage) {
  for (const bool is_wiped : {false, true}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      GoneBack test(cluster);
      test.nodes = 4;
      test.policy.copies = 3;
      co_await test.prepare(false);
      const std::string key = placement_key(test.stream.group);
      const NodeName third = (co_await load<Placement>(*cluster.kv, key)).value.open.holders.at(2).node;
      cluster.etcd.cut("n4");
      for (const NodeName& node : {test.other, third}) co_await test.leave_unseen_on(node);
      co_await test.damage(test.other, test.unseen.at(5));
      if (is_wiped) cluster.machine(test.other).disk.wipe();
      if (!is_wiped) co_await test.damage(third, test.unseen.at(10));
      cluster.heal();
      co_await sleep_for(5s);
      co_await cluster.start(test.other);
      co_await sleep_for(5s);
      co_await cluster.start(third);
      co_await expect_back_with_a_warning(test);
    });
  }
}

// The disk never held the later writes without that one.
TEST(GoneBack, AWriteThatNoCopyHasAnyMoreEndsWhatComesBack) {
  simulate([](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.prepare(false);
    co_await test.leave_unseen_on(test.other);
    co_await test.damage(test.other, test.unseen.at(kUnseen / 2));
    test.unseen.resize(kUnseen / 2);
    cluster.heal();
    co_await sleep_for(5s);
    co_await cluster.start(test.other);
    co_await expect_back_with_a_warning(test);
    EXPECT_EQ((co_await cluster.status()).state.volumes.begin()->second.last_write, test.unseen.back().write);
  });
}

// Of two vouches in a row, the first, the second or both are damaged.
TEST(GoneBack, ADamagedVouchCostsNoneOfTheSilentCopysWrites) {
  for (const size_t place : {size_t{0}, kUnseen / 2}) {
    for (const auto& damaged : std::vector<std::vector<size_t>>{{0}, {1}, {0, 1}}) {
      simulate([&](LogCluster& cluster) -> Task<> {
        GoneBack test(cluster);
        co_await test.prepare(false);
        const VolumeId id = test.unseen.front().volume;
        for (const int i : {0, 1}) {
          test.unseen.at(place + i) =
              make_record(RecordKind::kVouch, encode(Vouch{test.shared.time - ((i + 1) * 77777777ns)}));
        }
        const GroupState lost = test.chain_unseen(id);
        co_await test.leave_unseen_on(test.other);
        for (const size_t i : damaged) co_await test.damage(test.other, test.unseen.at(place + i));
        cluster.heal();
        co_await sleep_for(5s);
        co_await cluster.start(test.other);
        co_await expect_back_with_a_warning(test);
        EXPECT_EQ((co_await cluster.status()).state.volumes.at(id).write_hash, lost.volumes.at(id).write_hash)
            << "its splitter would pass for a clone";
        const std::vector<Record> log = co_await cluster.read_all();
        EXPECT_EQ(std::ranges::count(log, RecordKind::kVouch, &Record::kind), 0) << "it is no longer true";
      });
    }
  }
}

TEST(GoneBack, ARecordCountsTheRoutineOnesBeforeIt) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    for (const uint32_t vouches : {0, 2, 0, 1}) {
      for (uint32_t i = 0; i < vouches; ++i) {
        const Record vouch = make_record(RecordKind::kVouch, encode(Vouch{}));
        co_await host.attachment->wait_until_saved(host.attachment->append(vouch));
      }
      const uint64_t hash = host.attachment->progress().write_hash;
      co_await host.write();
      std::vector<Record> log = co_await cluster.read_all();
      std::erase_if(log, std::not_fn(&Record::changes_content));
      EXPECT_EQ(log.back().routine_before, vouches);
      EXPECT_EQ(log.back().routine_hash, vouches == 0 ? 0 : hash);
    }
  });
}

// The leader puts the limit into the payload.
TEST(GoneBack, ALapseCannotReachBackWithoutItsLimit) {
  Record lapse = make_record(RecordKind::kLapse);
  EXPECT_NO_THROW(check_record({}, lapse));
  lapse.offset = 1;
  EXPECT_THROW(check_record({}, lapse), Error);
}

// The leader had told the third node of a gap, which reaches back, and etcd had not noted it.
TEST(GoneBack, AFailoverBesideASilentCopyHearsOfAGapFromItsNewCopy) {
  simulate([](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.happen(false, false);
    const Outage gap{.from = test.shared.time - 500ms};
    const TellRefusalsRequest news{{{test.stream, {test.unseen.back().position, {gap}}}}};
    const auto network = cluster.network.attach({Role::kNode, "peer"});
    RpcClient peer(*network);
    for (const NodeName node : {"n1", "n2", "n3"}) {
      if (node != test.reverted && node != test.other) co_await peer.call(Address(node + ":1"), news, 1s);
    }
    cluster.heal();
    EXPECT_NE((co_await cluster.status()).state.outage_at(gap.from + 1ms), nullptr);
  });
}

TEST(GoneBack, ASilentCopyClosesNoGapThatTheLossOfEveryLaterCopyHasOpened) {
  simulate([](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.happen(false, false);
    cluster.heal();
    co_await sleep_for(5s);
    co_await cluster.drain();
    co_await sleep_for(1s);
    TestHost second(cluster, "second");
    co_await second.attach("w");
    co_await sleep_for(1s);
    second.attachment.reset();
    co_await restart_copies(cluster, true);
    co_await cluster.start(test.other);
    co_await sleep_for(20s);
    const GroupState state = (co_await cluster.status()).state;
    EXPECT_FALSE(is_exact(state, test.unseen.front().time));
    EXPECT_EQ(state.volumes.at(test.unseen.front().volume).phase, VolumePhase::kResync);
    EXPECT_NE(find_outage(state.gaps, state.time), nullptr);
  });
}

// A third node stands in for the follower as it was when it took the seal. The follower itself knows of none.
TEST(GoneBack, ASplitterDoesNotReturnToALeaderWhoseFollowerHasForgottenItsSeal) {
  simulate([](LogCluster& cluster) -> Task<> {
    const auto part = [&](const std::vector<NodeName>& some, const std::vector<NodeName>& others) {
      for (const NodeName& one : some) {
        for (const NodeName& other : others) {
          cluster.network.cut(one, other);
          cluster.network.cut(other, one);
        }
      }
    };
    co_await cluster.begin(4);
    const MoveLogRequest move{.copies = {"n1", "n2"}};
    co_await cluster.admin.call_leader("g", move, 5s);
    TestHost host(cluster);
    co_await host.attach();
    const LogStatus last = co_await cluster.status();
    for (const NodeName& node : last.copies) cluster.etcd.cut(node);
    part({"n1", "n2"}, {"n3", "n4", "host"});
    const std::string key = placement_key(last.group.id);
    Placement placement = (co_await load<Placement>(*cluster.kv, key)).value;
    OpenRequest open{{last.group.id, placement.open.epoch},
                     make_record(RecordKind::kSnapshot, encode(last.state))};
    open.snapshot.position = last.state.position;
    open.snapshot.time = last.state.time;
    open.snapshot.hash = last.state.hash;
    const auto network = cluster.network.attach({Role::kNode, "peer"});
    RpcClient peer(*network);
    co_await peer.call(Address("n3:1"), open, 1s);
    placement.open.holders.back().node = "n3";
    co_await cluster.kv->commit({.changes = {{key, encode(placement)}}});
    co_await sleep_for(20s);
    EXPECT_TRUE(host.attachment->progress().doubted) << "it has not reached the successor";

    cluster.network.heal();
    part({"n1", "n2", "host"}, {"n3", "n4"});
    EXPECT_EQ(co_await failure_of(with_timeout(1min, "a write", host.write())), ErrorCode::kUnavailable);

    // Nor does the next splitter, after a crash.
    ClusterClient restarted(host.rpc, LogCluster::seeds());
    const VolumeView view = co_await restarted.call_leader("g", DescribeVolumeRequest{.volume = "v"}, 10s);
    Attachment next(restarted, view, (co_await load<Placement>(*cluster.kv, key)).value.open.epoch);
    const WriteId write = next.append(make_zero(0, 512));
    EXPECT_EQ(co_await failure_of(with_timeout(1min, "a write", next.wait_until_saved(write))),
              ErrorCode::kUnavailable);
  });
}

TEST(GoneBack, ASilentCopyThatReturnsEmptyProvesNothing) {
  simulate([](LogCluster& cluster) -> Task<> {
    GoneBack test(cluster);
    co_await test.happen(false, false);
    cluster.heal();
    co_await sleep_for(5s);
    cluster.machine(test.other).disk.wipe();
    co_await cluster.start(test.other);
    co_await sleep_for(5s);
    const GroupState state = (co_await cluster.status()).state;
    EXPECT_FALSE(is_exact(state, state.time));
  });
}

// Two attachments from one view are a splitter's lives before and after it has gone back.
TEST(GoneBack, AHostThatUsesItsNumbersAgainIsNeitherAcknowledgedNorAppended) {
  for (const size_t at_once : {size_t{1}, kUnseen, 2 * kUnseen}) {
    SCOPED_TRACE(fmt::format("{} writes at once", at_once));
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(2);
      TestHost host(cluster);
      co_await host.attach();
      const VolumeView snapshot =
          co_await host.client.call_leader("g", DescribeVolumeRequest{.volume = "v"}, 1s);
      for (size_t count = 0; count < kUnseen; ++count) co_await host.write();
      host.attachment = std::make_unique<Attachment>(host.client, snapshot);
      for (size_t count = 0; count < at_once; ++count) host.send();
      EXPECT_EQ(co_await failure_of(host.attachment->wait_until_saved(snapshot.state.last_write + 1)),
                ErrorCode::kFenced);
      EXPECT_EQ((co_await cluster.status()).state.volumes.at(snapshot.id).last_write,
                snapshot.state.last_write + kUnseen);
    });
  }
}

}  // namespace
}  // namespace varve
