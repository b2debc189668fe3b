// Every copy of the open epoch has restarted, with its own, an old or an empty disk.
#include "log_cluster.h"

namespace varve {
namespace {

// A host has written 20 blocks, the copies' disks were saved, and it has written 20 more. Both copies are
// off.
struct Blackout {
  explicit Blackout(LogCluster& in) : cluster(in), host(in) {}

  Task<> happen() {
    co_await cluster.begin(3);
    co_await host.attach();
    copies = (co_await cluster.status()).copies;
    if (cluster.world.chance(0.5)) std::swap(copies[0], copies[1]);
    for (int i = 0; i < 20; ++i) co_await host.write();
    for (const NodeName& node : copies) old_disks[node] = cluster.machine(node).disk.take_copy();
    before_lost_writes = cluster.world.true_time();
    for (int i = 0; i < 20; ++i) co_await host.write();
    host.send();
    co_await sleep_for(cluster.world.between(0ms, 2ms));
    for (const NodeName& node : copies) cluster.power_cut(node);
  }

  void age(size_t copy) { cluster.machine(copies[copy]).disk.put_back(old_disks[copies[copy]]); }
  void wipe(size_t copy) { cluster.machine(copies[copy]).disk.wipe(); }
  Task<> start(size_t copy) { return cluster.start(copies[copy]); }

  Task<> expect_no_loss() {
    co_await host.write();
    co_await host.attachment->wait_until_saved(
        host.attachment->append(make_record(RecordKind::kVouch, encode(Vouch{}))));
    host.expect_all_in(co_await cluster.read_all());
    const GroupState state = (co_await cluster.status()).state;
    EXPECT_TRUE(state.gaps.empty());
    EXPECT_EQ(state.settled_until(), state.time);
  }

  Task<> expect_gap() {
    EXPECT_EQ(co_await failure_of(host.write()), ErrorCode::kInGap);
    const GroupState state = (co_await cluster.status()).state;
    EXPECT_EQ(state.gaps.size(), 1);
    EXPECT_TRUE(state.gaps.at(0).contains(before_lost_writes + 1ms));
    EXPECT_FALSE(state.gaps.at(0).to.has_value());
    co_await host.attach();
    EXPECT_TRUE((co_await cluster.status()).state.is_protected());
  }

  Task<> expect_waiting() {
    co_await sleep_for(20s);
    EXPECT_EQ(co_await failure_of(cluster.status()), ErrorCode::kUnavailable);
  }

  LogCluster& cluster;
  TestHost host;
  std::vector<NodeName> copies;
  std::map<NodeName, sim::SimDisk::Image> old_disks;
  Timestamp before_lost_writes;
};

void after_blackout(const std::function<Task<>(Blackout&)>& body) {
  simulate(
      [&](LogCluster& cluster) -> Task<> {
        Blackout blackout(cluster);
        co_await blackout.happen();
        co_await body(blackout);
      },
      10);
}

TEST(Recovery, BothCopiesComeBack) {
  after_blackout([](Blackout& test) -> Task<> {
    for (const size_t copy : {0, 1}) co_await test.start(copy);
    co_await test.expect_no_loss();
  });
}

TEST(Recovery, OneCopyIsEnoughWhenTheSplitterAgrees) {
  after_blackout([](Blackout& test) -> Task<> {
    co_await test.start(0);
    co_await test.expect_no_loss();
  });
}

TEST(Recovery, OneRestartedCopyAloneDoesNotEndTheLog) {
  after_blackout([](Blackout& test) -> Task<> {
    test.host.attachment.reset();
    co_await test.start(0);
    co_await test.expect_waiting();
  });
}

TEST(Recovery, AnOldDiskWaitsForTheOtherCopy) {
  after_blackout([](Blackout& test) -> Task<> {
    test.age(0);
    co_await test.start(0);
    co_await test.expect_waiting();
    co_await test.start(1);
    co_await test.expect_no_loss();
  });
}

TEST(Recovery, AWipedDiskSaysUnknownNotEmpty) {
  after_blackout([](Blackout& test) -> Task<> {
    test.wipe(0);
    co_await test.start(0);
    co_await test.expect_waiting();
    co_await test.start(1);
    co_await test.expect_no_loss();
  });
}

TEST(Recovery, TwoOldDisksAreAGap) {
  after_blackout([](Blackout& test) -> Task<> {
    for (const size_t copy : {0, 1}) test.age(copy);
    for (const size_t copy : {0, 1}) co_await test.start(copy);
    co_await test.expect_gap();
  });
}

TEST(Recovery, TwoWipedDisksAreAGap) {
  after_blackout([](Blackout& test) -> Task<> {
    for (const size_t copy : {0, 1}) test.wipe(copy);
    for (const size_t copy : {0, 1}) co_await test.start(copy);
    co_await test.expect_gap();
  });
}

TEST(Recovery, RemovingBothNodesAcceptsAGap) {
  after_blackout([](Blackout& test) -> Task<> {
    co_await test.cluster.start("n4");
    co_await test.expect_waiting();
    for (const NodeName& node : test.copies) co_await test.cluster.unlist(node);
    co_await test.expect_gap();
  });
}

TEST(Recovery, WithoutTheSplitterADoubtfulEndSettlesNothingLater) {
  after_blackout([](Blackout& test) -> Task<> {
    test.host.attachment.reset();
    test.age(0);
    test.wipe(1);
    for (const size_t copy : {0, 1}) co_await test.start(copy);
    co_await sleep_for(1min);
    EXPECT_LE((co_await test.cluster.status()).state.settled_until(), test.before_lost_writes);
  });
}

TEST(Recovery, AnOldDiskKnowsThatItMissesALaterSplitter) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost first(cluster);
    co_await first.attach();
    const std::vector<NodeName> copies = (co_await cluster.status()).copies;
    const auto old_disk = cluster.machine(copies[0]).disk.take_copy();
    TestHost second(cluster, "other");
    co_await second.attach("w");
    co_await second.write();
    second.attachment.reset();
    for (const NodeName& node : copies) cluster.power_cut(node);
    cluster.machine(copies[0]).disk.put_back(old_disk);
    co_await cluster.start(copies[0]);
    EXPECT_EQ(co_await failure_of(cluster.status()), ErrorCode::kUnavailable);
    co_await cluster.start(copies[1]);
    second.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Recovery, LosingEveryCopyOfAnEarlierEpochIsAGap) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(4);
    TestHost host(cluster);
    co_await host.attach();
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
    co_await cluster.drain();
    for (int i = 0; i < 10; ++i) co_await host.write();
    const Timestamp lost = cluster.world.true_time();
    co_await sleep_for(1s);
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n3", "n4"}}, 5s);
    for (const NodeName node : {"n1", "n2"}) {
      cluster.kill(node);
      cluster.machine(node).disk.wipe();
    }
    for (const NodeName node : {"n1", "n2"}) co_await cluster.start(node);
    GroupState state = (co_await cluster.log())->released();
    for (const Record& record : co_await cluster.read_all()) state.apply(record);
    EXPECT_TRUE(state.gaps.at(0).contains(lost));
    EXPECT_EQ(co_await failure_of(host.write()), ErrorCode::kInGap);
  });
}

TEST(Recovery, AnUncommittedSnapshotHidesNoEarlierRecord) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    for (int i = 0; i < 10; ++i) co_await host.write();
    const LogStatus status = co_await cluster.status();
    const Epoch epoch =
        (co_await load<Placement>(*cluster.kv, placement_key(status.group.id))).value.open.epoch;
    Record snapshot = make_record(RecordKind::kSnapshot, encode(status.state));
    snapshot.position = status.state.position + 1;
    snapshot.time = status.state.time + 1us;
    co_await cluster.machine(status.leader).running->journal->append({status.group.id, epoch}, {snapshot});
    for (const NodeName& node : status.copies) cluster.power_cut(node);
    for (const NodeName& node : status.copies) co_await cluster.start(node);
    host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Recovery, AReleaseWhoseAnswerWasLostIsNoHoleInTheLog) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(4);
    TestHost host(cluster);
    co_await host.attach();
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
    co_await host.write();
    const GroupState shipped = (co_await cluster.status()).state;
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n3"}}, 5s);
    const auto log = co_await cluster.log();
    auto placement = co_await load<Placement>(*cluster.kv, placement_key(log->group().id));
    placement.value.closed.clear();
    co_await cluster.kv->commit({.changes = {{placement_key(log->group().id), encode(placement.value)},
                                             {released_key(log->group().id), encode(shipped)}}});
    TestHost other(cluster, "other");
    co_await other.attach("w");
    EXPECT_EQ(co_await failure_of(log->read(shipped.position, kMiB)), ErrorCode::kNotRetained);
  });
}

TEST(Recovery, AWriteThatWasServedButNeverAcknowledgedKeepsItsTime) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    const std::vector<NodeName> copies = (co_await cluster.status()).copies;
    const auto old_disk = cluster.machine(copies[1]).disk.take_copy();
    cluster.network.cut(copies[0], "host");
    host.send();
    co_await sleep_for(20ms);
    const LogStatus served = co_await cluster.admin.call_leader("g", LogStatusRequest{.to_read = true}, 1s);
    for (const NodeName& node : copies) cluster.power_cut(node);
    cluster.machine(copies[1]).disk.put_back(old_disk);
    co_await cluster.start(copies[1]);
    co_await sleep_for(10s);
    cluster.heal();
    co_await cluster.start(copies[0]);
    std::vector<Record> log = co_await cluster.read_all();
    std::erase_if(log, [&](const Record& record) { return record.time > served.state.time; });
    host.expect_all_in(log);
  });
}

TEST(Recovery, APowerCutDuringAnAttachmentIsNoGap) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(2);
        TestHost host(cluster);
        Scope attaching;
        attaching.spawn([&]() -> Task<> { co_await failure_of(host.attach()); });
        co_await sleep_for(cluster.world.between(0ms, 15ms));
        for (const NodeName node : {"n1", "n2"}) cluster.power_cut(node);
        for (const NodeName node : {"n1", "n2"}) co_await cluster.start(node);
        co_await attaching.join();
        co_await host.attachment->wait_until_saved(
            host.attachment->append(make_record(RecordKind::kVouch, encode(Vouch{}))));
        const GroupState state = (co_await cluster.status()).state;
        EXPECT_TRUE(state.is_protected());
        EXPECT_TRUE(state.gaps.empty());
      },
      40);
}

TEST(Recovery, AnAttachmentThatOnlyAWipedDiskHadIsAGapOnceItsSplitterSaysSo) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    const auto old_disk = cluster.machine("n1").disk.take_copy();
    TestHost host(cluster);
    co_await host.attach();
    co_await host.write();
    const Timestamp lost = cluster.world.true_time();
    for (const NodeName node : {"n1", "n2"}) cluster.power_cut(node);
    cluster.machine("n1").disk.put_back(old_disk);
    cluster.machine("n2").disk.wipe();
    for (const NodeName node : {"n1", "n2"}) co_await cluster.start(node);
    EXPECT_EQ(co_await failure_of(host.write()), ErrorCode::kInGap);
    EXPECT_TRUE((co_await cluster.status()).state.gaps.at(0).contains(lost));
  });
}

TEST(Recovery, APlacementFromThePastIsAGap) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    const auto old_etcd = cluster.etcd.snapshot();
    std::vector<NodeName> copies = (co_await cluster.status()).copies;
    std::ranges::reverse(copies);
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = copies}, 5s);
    co_await host.write();
    const Timestamp lost = cluster.world.true_time();
    host.attachment.reset();
    for (const NodeName& node : copies) cluster.kill(node);
    cluster.etcd.roll_back(old_etcd);
    for (const NodeName& node : copies) co_await cluster.start(node);
    EXPECT_TRUE((co_await cluster.status()).state.gaps.at(0).contains(lost));
  });
}

Task<> restart_all(LogCluster& cluster) {
  for (const NodeName node : {"n1", "n2", "n3"}) cluster.kill(node);
  for (const NodeName node : {"n1", "n2", "n3"}) co_await cluster.start(node);
  co_await cluster.status();
}

Task<> adopt_without_n3(LogCluster& cluster, LogStatus shipped, uint32_t era) {
  for (const NodeName node : {"n1", "n2", "n3"}) cluster.kill(node);
  auto only_nodes = cluster.etcd.snapshot();
  std::erase_if(only_nodes.entries, [](const auto& entry) { return !entry.first.starts_with(node_key("")); });
  cluster.etcd.roll_back(only_nodes);
  for (const NodeName node : {"n1", "n2"}) cluster.machine(node).disk.wipe();
  for (const NodeName node : {"n1", "n2"}) co_await cluster.start(node);
  co_await sleep_for(1s);
  co_await cluster.machine("n1").running->logs->continue_group(shipped.group, shipped.state, era, {});
}

// The lost site had recovered from disks twice since it last shipped. Then a bucket that has gone back is
// adopted again, in the same era.
TEST(Recovery, AnAdopterUsesNoPositionThatAnEarlierSiteDid) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    const LogStatus shipped = co_await cluster.status();
    for (int recovery = 0; recovery < 2; ++recovery) co_await restart_all(cluster);
    for (int adoption = 0; adoption < 2; ++adoption) {
      const Position used = (co_await cluster.status()).state.position;
      co_await adopt_without_n3(cluster, shipped, 1);
      const Position first = (co_await cluster.log())->committed().last_news;
      EXPECT_GT(first, used);
      EXPECT_LT(first.value, uint64_t{1} << 53);
    }
  });
}

void fail_over_to_a_disk_from_before_an_adoption(uint32_t era) {
  simulate([=](LogCluster& cluster) -> Task<> {
    const auto move = [&](NodeName leader, NodeName follower) {
      return cluster.admin.call_leader("g", MoveLogRequest{.copies = {leader, follower}}, 5s);
    };
    co_await cluster.begin(3);
    for (int round = 0; round < 5; ++round) {
      co_await move("n1", "n2");
      co_await move("n3", "n2");
    }
    const LogStatus shipped = co_await cluster.status();
    co_await adopt_without_n3(cluster, shipped, era);
    co_await cluster.start("n3");
    co_await sleep_for(1s);
    co_await move("n1", "n3");
    TestHost host(cluster);
    co_await host.attach();
    cluster.kill("n1");
    const auto failure = co_await failure_of(host.write());
    EXPECT_TRUE((co_await cluster.status()).state.gaps.empty()) << "a false gap";
    EXPECT_EQ(failure, std::nullopt);
  });
}

TEST(Recovery, ADiskFromBeforeAnAdoptionTurnsNoFailoverIntoAGap) {
  fail_over_to_a_disk_from_before_an_adoption(1);
}

// Earlier releases gave a placement no era.
TEST(Recovery, NorDoesItInALogThatAnEarlierReleaseAdopted) { fail_over_to_a_disk_from_before_an_adoption(0); }

// The first failover after an upgrade meets records of an earlier release, in an epoch that counts higher and
// whose positions have jumped further. They are from before the adoption, or from an epoch that etcd forgot.
TEST(Recovery, RecordsWithoutHashesShowAForgottenEpochOnlyIfTheyCouldContinueTheLog) {
  for (const auto& [is_successor, is_damaged] :
       std::vector<std::pair<bool, bool>>{{false, false}, {true, false}, {false, true}, {true, true}}) {
    SCOPED_TRACE(is_damaged ? "its last record is damaged" : "it is whole");
    SCOPED_TRACE(is_successor ? "a successor" : "from before the adoption");
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(3);
      const LogStatus shipped = co_await cluster.status();
      co_await sleep_for(1s);
      const Timestamp before_adoption = cluster.world.true_time();
      co_await adopt_without_n3(cluster, shipped, 0);
      const LogStatus last = co_await cluster.status();
      for (const NodeName& node : last.copies) cluster.kill(node);

      std::vector<Record> old(2, make_record(RecordKind::kTick));
      const std::string content = "the old stream's last record";
      old.push_back(make_write(0, Bytes(content)));
      for (size_t i = 0; i < old.size(); ++i) {
        old[i].position = last.state.position + (uint64_t{1} << 32) + i;
        old[i].time = (is_successor ? last.state.time : before_adoption) + ((i + 1) * 1us);
      }
      const StreamId stream{shipped.group.id, {uint64_t{10} << 32}};
      co_await (co_await Journal::open(cluster.machine("n2").disk, 64 * kMiB))->append(stream, old);
      sim::SimDisk& disk = cluster.machine("n2").disk;
      co_await Journal::open(disk, 64 * kMiB);  // So that the damage does not pass for a torn write.
      for (const auto& [name, file] : disk.take_copy()) {
        const auto found = std::ranges::search(file.bytes, content);
        if (is_damaged && !found.empty()) disk.flip_bit(name, found.begin() - file.bytes.begin());
      }
      const std::string key = placement_key(stream.group);
      Placement placement = (co_await load<Placement>(*cluster.kv, key)).value;
      placement.opened = {};
      co_await cluster.kv->commit({.changes = {{key, encode(placement)}, {notes_key(last.leader)}}});

      for (const NodeName& node : last.copies) co_await cluster.start(node);
      EXPECT_EQ(!(co_await cluster.status()).state.gaps.empty(), is_successor);
    });
  }
}

// A recovery from `state` as an earlier release wrote it, by clocks that were a day ahead.
Task<> plant_old_recovery(LogCluster& cluster, NodeName node, GroupId group, GroupState state,
                          Position first) {
  std::vector<Record> old = {make_record(RecordKind::kSnapshot, encode(state)), make_zero(0, 512)};
  for (size_t i = 0; i < old.size(); ++i) {
    old[i].position = first + i;
    old[i].time = cluster.world.true_time() + 24h + (i * 1us);
  }
  const auto journal = co_await Journal::open(cluster.machine(node).disk, 64 * kMiB);
  co_await journal->append({group, {uint64_t{10} << 32}}, old);
}

// Its positions and times could continue the log. So it is a successor, unless it reached the disk before the
// log's noted record did, or began from a state that the log had left behind.
TEST(Recovery, AStreamThatBeganBeforeTheLogsNotedRecordIsNoSuccessorWhateverItsTimes) {
  for (const auto& [is_earlier_on_disk, has_earlier_state, is_shipped] :
       std::vector<std::tuple<bool, bool, bool>>{{true, false, false},
                                                 {true, false, true},
                                                 {false, true, true},
                                                 {false, false, false},
                                                 {false, false, true}}) {
    SCOPED_TRACE(
        fmt::format("disk: {}, state: {}, shipped: {}", is_earlier_on_disk, has_earlier_state, is_shipped));
    simulate([&](LogCluster& cluster) -> Task<> {
      const Position far{uint64_t{1} << 52};
      co_await cluster.begin(3);
      TestHost host(cluster);
      co_await host.attach();
      host.attachment.reset();
      const LogStatus shipped = co_await cluster.status();
      GroupState state = shipped.state;
      if (!has_earlier_state) {
        state.volumes.begin()->second.session_began = far - 1;
        state.bytes = kGiB;
      }
      co_await adopt_without_n3(cluster, shipped, 0);
      if (is_earlier_on_disk) co_await plant_old_recovery(cluster, "n3", shipped.group.id, state, far);
      co_await cluster.start("n3");
      co_await sleep_for(1s);
      const MoveLogRequest move{.copies = {"n1", "n3"}};
      co_await cluster.admin.call_leader("g", move, 5s);
      co_await host.attach();
      co_await host.write();
      host.attachment.reset();
      co_await sleep_for(1s);
      if (is_shipped) co_await cluster.drain();
      co_await sleep_for(1s);

      for (const NodeName node : {"n1", "n2", "n3"}) cluster.kill(node);
      if (!is_earlier_on_disk) co_await plant_old_recovery(cluster, "n3", shipped.group.id, state, far);
      const std::string key = placement_key(shipped.group.id);
      Placement placement = (co_await load<Placement>(*cluster.kv, key)).value;
      placement.opened = {};
      co_await cluster.kv->commit({.changes = {{key, encode(placement)}, {notes_key("n1")}}});
      for (const NodeName node : {"n1", "n2", "n3"}) co_await cluster.start(node);
      EXPECT_EQ((co_await cluster.status()).state.gaps.empty(), is_earlier_on_disk || has_earlier_state);
    });
  }
}

// A repair or a compaction can put a record behind a true successor.
TEST(Recovery, OnlyARecordThatCameFromItsWriterShowsWhichStreamWasFirst) {
  simulate([](LogCluster& cluster) -> Task<> {
    sim::SimDisk disk(cluster.world);
    const StreamId open{{1}, {1}};
    const StreamId other{{1}, {2}};
    const auto at = [](uint64_t position) {
      Record record = make_record(RecordKind::kTick);
      record.position = {position};
      return std::vector{record};
    };
    auto journal = co_await Journal::open(disk, 64 * kMiB);
    co_await journal->append(open, at(1));
    co_await journal->append(open, at(2));
    co_await journal->append(other, at(3));
    journal.reset();
    journal = co_await Journal::open(disk, 64 * kMiB);
    co_await journal->fill_in(open, at(2), Journal::Room::kOrdinary);
    co_await journal->append(open, at(3));
    for (const uint64_t position : {1, 2, 3, 4})
      EXPECT_EQ(co_await journal->was_appended_after(open, {position}, other, {3}), position == 3);
  });
}

TEST(Recovery, WhatAnEarlierReleaseNotedStillShowsALoss) {
  for (const bool is_lost : {false, true}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(2);
      TestHost host(cluster);
      co_await host.attach();
      co_await host.write();
      host.attachment.reset();
      const LogStatus last = co_await cluster.status();
      for (const NodeName& node : last.copies) cluster.kill(node);
      co_await sleep_for(1s);
      const std::string key = placement_key(last.group.id);
      Placement placement = (co_await load<Placement>(*cluster.kv, key)).value;
      placement.opened = {};
      const Served served{last.state.position + (is_lost ? 100 : 0), last.state.time + 1h};
      co_await cluster.kv->commit({.changes = {{key, encode(placement)},
                                               {notes_key(last.leader)},
                                               {served_key(last.group.id), encode(served)}}});
      for (const NodeName& node : last.copies) co_await cluster.start(node);
      const GroupState state = (co_await cluster.status()).state;
      EXPECT_EQ(!state.gaps.empty(), is_lost);
      EXPECT_GT(state.time, served.time);
    });
  }
}

TEST(Recovery, ATimeThatWasServedIsNotUsedAgainWhenEveryClockIsBehind) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    const LogStatus served = co_await cluster.admin.call_leader("g", LogStatusRequest{.to_read = true}, 1s);
    for (const NodeName node : {"n1", "n2"}) {
      cluster.kill(node);
      cluster.machine(node).disk.wipe();
      cluster.machine(node).process.shift_wall_clock(-1h);
    }
    for (const NodeName node : {"n1", "n2"}) co_await cluster.start(node);
    EXPECT_GT((co_await cluster.read_all()).front().time, served.state.time);
  });
}

TEST(Recovery, ASessionThatIsLostTwiceIsNotTakenForAFencedOne) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    for (int loss = 0; loss < 3; ++loss) {
      co_await host.attach();
      if (loss == 0) co_await cluster.drain();
      co_await host.write();
      for (const NodeName node : {"n1", "n2"}) {
        cluster.kill(node);
        cluster.machine(node).disk.wipe();
      }
      for (const NodeName node : {"n1", "n2"}) co_await cluster.start(node);
      EXPECT_EQ(co_await failure_of(host.write()), ErrorCode::kInGap);
    }
  });
}

TEST(Recovery, TwoOldDisksAreAGapEvenWithTheSplitterGone) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    co_await sleep_for(1s);
    std::map<NodeName, sim::SimDisk::Image> old_disks;
    for (const NodeName node : {"n1", "n2"}) old_disks[node] = cluster.machine(node).disk.take_copy();
    co_await host.write();
    const Timestamp lost = cluster.world.true_time();
    co_await sleep_for(25ms);
    host.attachment.reset();
    for (const auto& [node, disk] : old_disks) cluster.kill(node);
    for (const auto& [node, disk] : old_disks) {
      cluster.machine(node).disk.put_back(disk);
      co_await cluster.start(node);
    }
    co_await sleep_for(1min);
    const GroupState state = (co_await cluster.status()).state;
    EXPECT_TRUE(state.gaps.at(0).contains(lost));
    EXPECT_EQ(state.volumes.begin()->second.session, Session{});
  });
}

constexpr auto kFirstSegment = "journal-000001.segment";
constexpr uint64_t kInFifthBatchHeader = (16 * kKiB) + 3;

// The host is gone too, so nothing but the journals says where the log ends.
Task<VolumeState> restart_everything(LogCluster& cluster, TestHost& host) {
  host.attachment.reset();
  for (const NodeName node : {"n1", "n2"}) cluster.kill(node);
  for (const NodeName node : {"n1", "n2"}) co_await cluster.start(node);
  co_return (co_await cluster.status()).state.volumes.begin()->second;
}

TEST(Recovery, DamageFromBeforeAnEpochCastsNoStrongDoubtOnIt) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    for (int i = 0; i < 20; ++i) co_await host.write();
    cluster.kill("n2");
    cluster.machine("n2").disk.flip_bit(kFirstSegment, kInFifthBatchHeader);
    co_await cluster.start("n2");
    co_await host.write();
    EXPECT_EQ((co_await restart_everything(cluster, host)).doubt, Doubt::kSlight);
    host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Recovery, DamageBeforeAnEpochsLastRecordCastsNoStrongDoubtOnIt) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    for (int i = 0; i < 20; ++i) co_await host.write();
    cluster.machine("n2").disk.flip_bit(kFirstSegment, kInFifthBatchHeader);
    EXPECT_EQ((co_await restart_everything(cluster, host)).doubt, Doubt::kSlight);
    host.expect_all_in(co_await cluster.read_all());
  });
}

// etcd is down, so it has no note of the last write.
TEST(Recovery, TwoDamagedTailsSettleNothingLaterAndStayRefusedAfterARetirement) {
  for (const uint64_t offset : {3, 40, 2000}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(2);
      TestHost host(cluster);
      co_await host.attach();
      co_await sleep_for(1s);
      cluster.etcd.faults().down = true;
      const Timestamp before = cluster.world.true_time();
      co_await host.write(3000);
      const Timestamp lost = cluster.world.true_time();
      co_await sleep_for(100ms);
      for (const NodeName node : {"n1", "n2"}) {
        sim::SimDisk& disk = cluster.machine(node).disk;
        const std::vector<uint8_t> bytes = disk.take_copy().at(kFirstSegment).bytes;
        const auto last_written = std::find_if(bytes.rbegin(), bytes.rend(), std::identity());
        const uint64_t idle_mark = (bytes.rend() - last_written) / (4 * kKiB) * (4 * kKiB);
        disk.flip_bit(kFirstSegment, idle_mark - (4 * kKiB) + offset);
        cluster.kill(node);
      }
      cluster.etcd.faults().down = false;
      EXPECT_EQ((co_await restart_everything(cluster, host)).doubt, Doubt::kStrong);
      co_await sleep_for(1min);
      EXPECT_LE((co_await cluster.status()).state.settled_until(), before);
      co_await cluster.admin.call_leader("g", ReassignVolumeRequest{.volume = "v"}, 5s);
      const GroupState retired = (co_await cluster.status()).state;
      EXPECT_TRUE(retired.gaps_and_withheld().at(0).contains(lost));
      EXPECT_NE(retired.outage_at(lost), nullptr);
      EXPECT_NE(find_outage(retired.unproven_stretches(), lost), nullptr);
    });
  }
}

TEST(Recovery, FlippedBitsAreRepairedFromTheOtherCopy) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    for (int i = 0; i < 200; ++i) co_await host.write(32 * kKiB);
    const std::vector<NodeName> copies = (co_await cluster.status()).copies;
    for (const NodeName& node : copies) {
      for (int i = 0; i < 5; ++i) cluster.machine(node).disk.flip_bit();
      host.expect_all_in(co_await cluster.read_all());
      cluster.kill(node);
      co_await cluster.start(node);
      co_await sleep_for(3s);
    }
    host.expect_all_in(co_await cluster.read_all());
  });
}

}  // namespace
}  // namespace varve
