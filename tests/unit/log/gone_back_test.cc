// A copy's machine goes back to a snapshot with its memory. No process can be copied here, so all else is
// moved forward instead: the other copy's journal and etcd get records that this one has never seen.
#include "log_cluster.h"
#include "world/known_issue.h"

namespace varve {
namespace {

constexpr size_t kUnseen = 20;

struct GoneBack {
  explicit GoneBack(LogCluster& in) : cluster(in), host(in) {}

  // The unseen records begin `pause` after the last that both copies have.
  Task<> prepare(bool is_leader, Duration pause = {}) {
    co_await cluster.begin(3);
    co_await host.attach();
    co_await host.write();
    host.attachment.reset();
    co_await sleep_for(1s);
    const LogStatus status = co_await cluster.status();
    leader = status.leader;
    const std::string key = placement_key(status.group.id);
    stream = {status.group.id, (co_await load<Placement>(*cluster.kv, key)).value.open.epoch};
    reverted = status.copies.at(is_leader ? 0 : 1);
    other = status.copies.at(is_leader ? 1 : 0);
    for (const NodeName node : {"n1", "n2", "n3"}) cluster.etcd.cut(node);

    const auto& [id, volume] = *status.state.volumes.begin();
    for (size_t count = 1; count <= kUnseen; ++count) {
      Record& record = unseen.emplace_back(make_write(0, Bytes(std::string(512, static_cast<char>(count)))));
      record.position = status.state.position + count;
      record.time = status.state.time + pause + (count * 1us);
      record.volume = id;
      record.write = volume.last_write + count;
    }
  }

  // Afterwards the other copy is off.
  Task<> happen(bool is_leader, bool is_noted = true) {
    co_await prepare(is_leader);
    cluster.kill(other);
    const auto journal = co_await Journal::open(cluster.machine(other).disk, 64 * kMiB);
    co_await journal->append(stream, unseen);
    const Reached reached{{stream.group, unseen.back().position}};
    if (is_noted) co_await cluster.kv->commit({.changes = {{reached_key(leader), encode(reached)}}});
    // A leader that has gone back puts other records at those positions.
    co_await tick();
    cluster.heal();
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

  Task<> tick() {
    co_await failure_of(cluster.admin_rpc.call(reverted + ":1", LogStatusRequest{stream.group}, 50ms));
  }

  Task<> expect_no_loss() {
    std::vector<Record> log = co_await cluster.read_all();
    for (const Record& record : unseen) {
      const auto found = std::ranges::find(log, record.position, &Record::position);
      EXPECT_TRUE(found != log.end() && found->payload == record.payload) << "a saved write is lost";
    }
    EXPECT_TRUE((co_await cluster.status()).state.gaps.empty());
  }

  LogCluster& cluster;
  TestHost host;
  StreamId stream;
  NodeName leader;
  NodeName reverted;
  NodeName other;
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

TEST(KnownIssue, NodeRevertedWithItsMemoryCutsTheLogShort) {
  expect_known_issue("a saved write is lost", [](bool has_trigger) {
    simulate([&](LogCluster& cluster) -> Task<> {
      GoneBack test(cluster);
      co_await test.happen(false, !has_trigger);
      co_await cluster.start(test.other);
      co_await test.expect_no_loss();
    });
  });
}

}  // namespace
}  // namespace varve
