#include "log_cluster.h"

namespace varve {
namespace {

TEST(Sessions, ASecondSplitterFencesTheFirst) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost first(cluster);
    TestHost second(cluster);
    co_await first.attach();
    co_await second.attach();
    EXPECT_EQ(co_await failure_of(first.write()), ErrorCode::kFenced);
    co_await second.write();
    second.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Sessions, VolumesThatArriveTogetherShareTheirAnnouncement) {
  simulate([](LogCluster& cluster) -> Task<> {
    constexpr size_t kVolumes = 100;
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    const uint64_t commits = cluster.etcd.commits();
    std::set<VolumeId> ids;
    std::multiset<ErrorCode> refusals;
    // Two rivals ask for each volume, and every tenth has a name that is refused.
    co_await parallel_for(2 * kVolumes, 2 * kVolumes, [&](size_t index) -> Task<> {
      const size_t number = index / 2;
      const AttachRequest request{
          {}, fmt::format("v{}{}", number, number % 10 == 0 ? "/" : ""), kGiB, {index + 1}, {}};
      try {
        const VolumeView view = co_await host.client.call_leader("g", request, 10s);
        EXPECT_EQ(view.state.name, request.volume);
        EXPECT_EQ(view.state.session, request.session);
        ids.insert(view.id);
      } catch (const Error& error) {
        refusals.insert(error.code());
      }
    });
    EXPECT_EQ(ids.size(), 90);
    EXPECT_EQ(refusals.count(ErrorCode::kExists), 90);
    EXPECT_EQ(refusals.count(ErrorCode::kUsage), 20);
    EXPECT_EQ((co_await cluster.status()).state.volumes.size(), 91);
    EXPECT_LT(cluster.etcd.commits() - commits, 30);
  });
}

// A recovery takes every count up to its log's for an attachment that it knows of.
TEST(Sessions, NoSnapshotCountsAnAttachmentThatFollowsIt) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    for (uint64_t round = 1; round <= 60; ++round) {
      std::vector<NodeName> copies = (co_await cluster.status()).copies;
      for (const char* node : {"n1", "n2", "n3"}) {
        if (std::ranges::count(copies, node) == 0) copies.push_back(node);
      }
      copies.erase(copies.begin() + 1);
      co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
        const AttachRequest attach{{}, fmt::format("v{}", round), kGiB, {round}, {}};
        co_await sleep_for(cluster.world.between(0ms, 10ms));
        if (part == 0) co_await host.client.call_leader("g", attach, 10s);
        if (part == 1)
          co_await failure_of(cluster.admin.call_leader("g", MoveLogRequest{.copies = copies}, 10s));
      });
    }
    GroupState state;
    for (const Record& record : co_await cluster.read_all()) {
      if (record.kind == RecordKind::kAttach && !state.volumes.contains(record.volume))
        EXPECT_GT(decode<Attach>(record.payload).attachments, state.attachments);
      state.apply(record);
    }
  });
}

TEST(Sessions, VolumesThatArriveTogetherStopAtTheLimit) {
  const auto body = [](LogCluster& cluster) -> Task<> {
    constexpr size_t kVolumes = kMaxVolumesInGroup + 5;
    co_await cluster.begin(3);
    TestHost host(cluster);
    size_t refused = 0;
    co_await parallel_for(kVolumes, 300, [&](size_t index) -> Task<> {
      const AttachRequest request{{}, fmt::format("v{}", index), kGiB, {index + 1}, {}};
      if (co_await failure_of(host.client.call_leader("g", request, 10s)) == ErrorCode::kUsage) ++refused;
    });
    EXPECT_EQ(refused, 5);
    EXPECT_EQ((co_await cluster.status()).state.volumes.size(), kMaxVolumesInGroup);
  };
  simulate(body, 1);
}

TEST(Sessions, AVolumeBelongsToItsHostUntilItIsMoved) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost owner(cluster);
    TestHost other(cluster, "other");
    co_await owner.attach();
    EXPECT_EQ(co_await failure_of(other.attach()), ErrorCode::kDenied);
    EXPECT_EQ(co_await failure_of(other.client.call_leader("g", ReadLogRequest{}, 1s)), ErrorCode::kDenied);
    const ReassignVolumeRequest move{.volume = "v", .host = "other"};
    EXPECT_EQ(co_await failure_of(other.client.call_leader("g", move, 1s)), ErrorCode::kDenied);
    co_await cluster.admin.call_leader("g", move, 1s);
    EXPECT_EQ(co_await failure_of(owner.write()), ErrorCode::kFenced);
    co_await other.attach();
  });
}

TEST(Sessions, AHostCannotWithdrawPointsFromBeforeItsRecheck) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    co_await host.write();
    const Timestamp point = (co_await cluster.status()).state.time;
    host.attachment->append(make_record(RecordKind::kVouch, encode(Vouch{.rechecks = true})));
    host.attachment->append(make_record(RecordKind::kLapse, encode(Lapse{.found_by_recheck = true})));
    co_await host.write();
    EXPECT_GT((co_await cluster.status()).state.gaps.at(0).from, point);
  });
}

TEST(Sessions, BadRecordsNeverEnterTheLog) {
  Record corrupt = make_write(0, Bytes(std::string("data")));
  corrupt.checksum ^= 1;
  for (const Record& record :
       {corrupt, make_zero(kGiB - 1, 2), make_zero(UINT64_MAX, 2), make_record(RecordKind::kRetire),
        make_record(RecordKind::kVouch, Bytes(std::string("junk")))}) {
    simulate(
        [&](LogCluster& cluster) -> Task<> {
          co_await cluster.begin(3);
          TestHost host(cluster);
          co_await host.attach();
          const WriteId write = host.attachment->append(record);
          EXPECT_TRUE((co_await failure_of(host.attachment->wait_until_saved(write))).has_value());
          EXPECT_EQ((co_await cluster.status()).state.volumes.begin()->second.last_write, write - 1);
        },
        1);
  }
}

TEST(Sessions, ADeletedGroupEndsItsAttachmentsAndFreesItsJournals) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    const LogStatus status = co_await cluster.status();
    co_await cluster.machine("n1").running->logs->delete_group(status.group, {}, {});
    co_await sleep_for(6s);
    EXPECT_EQ(co_await failure_of(host.write()), ErrorCode::kNotFound);
    for (const NodeName& node : status.copies)
      EXPECT_TRUE(cluster.machine(node).running->journal->streams().empty());
  });
}

TEST(Sessions, ANewGroupBeginsThoughTheNodeThatShouldLeadItHasLostEtcd) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    cluster.etcd.cut("n3");
    for (const std::string name : {"a", "b", "c", "d", "e", "f"}) {
      co_await cluster.add_group(name);
      TestHost host(cluster, "host", name);
      co_await host.attach();
      co_await host.write();
    }
  });
}

void delete_group_whose_holders_lack_etcd(bool are_out_of_reach) {
  simulate([&](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(4);
    TestHost host(cluster);
    co_await host.attach();
    const LogStatus old = co_await cluster.status();
    std::set<NodeName> others = {"n1", "n2", "n3", "n4"};
    for (const NodeName& node : old.copies) others.erase(node);
    for (const NodeName& node : old.copies) {
      cluster.etcd.cut(node);
      if (are_out_of_reach) cluster.network.cut(*others.begin(), node);
    }
    LogService& deleter = *cluster.machine(*others.begin()).running->logs;
    if (are_out_of_reach) {
      EXPECT_EQ(co_await failure_of(deleter.delete_group(old.group, {}, {})), ErrorCode::kUnavailable);
      EXPECT_TRUE(co_await cluster.kv->get(group_key("g"))) << "its writes would be dropped";
      co_await host.write();
      cluster.network.heal();
      co_await sleep_for(1s);
    }
    co_await deleter.delete_group(old.group, {}, {});
    const LogStatusRequest quick{.group = old.group.id, .quick = true};
    const auto refusal = co_await failure_of(cluster.admin_rpc.call(old.leader + ":1", quick, 1s));
    EXPECT_TRUE((co_await failure_of(with_timeout(20s, "a write", host.write()))).has_value())
        << "a write was saved";
    EXPECT_EQ(refusal, ErrorCode::kNotLeader);
  });
}

TEST(Sessions, HoldersWithoutEtcdDoNotAnswerForADeletedGroup) { delete_group_whose_holders_lack_etcd(false); }

TEST(Sessions, AGroupIsNotDeletedWhileItMayStillSaveWrites) { delete_group_whose_holders_lack_etcd(true); }

TEST(Sessions, AGroupWhoseNodesAreDeadIsDeletedOnceTheyAreRemoved) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
    const GroupInfo group = (co_await cluster.status()).group;
    for (const NodeName node : {"n1", "n2"}) cluster.kill(node);
    LogService& deleter = *cluster.machine("n3").running->logs;
    EXPECT_EQ(co_await failure_of(deleter.delete_group(group, {}, {})), ErrorCode::kUnavailable);
    for (const NodeName node : {"n1", "n2"}) co_await cluster.unlist(node);
    co_await sleep_for(1s);
    co_await deleter.delete_group(group, {}, {});
    EXPECT_FALSE(co_await cluster.kv->get(group_key("g")));
  });
}

}  // namespace
}  // namespace varve
