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
    co_await cluster.machine("n1").running->logs->delete_group(status.group, {});
    co_await sleep_for(6s);
    EXPECT_EQ(co_await failure_of(host.write()), ErrorCode::kNotFound);
    for (const NodeName& node : status.copies)
      EXPECT_TRUE(cluster.machine(node).running->journal->streams().empty());
  });
}

}  // namespace
}  // namespace varve
