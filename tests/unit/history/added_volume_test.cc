// While an added volume is first copied, the others keep their points.
#include "reader.h"

namespace varve {
namespace {

using testing::Contains;

TEST(AddedVolume, HidesNoSavedWriteOfAnother) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost old(estate);
    co_await old.protect();
    TestHost added(estate, 16 * kMiB, "other");
    added.volume_name = "added";
    added.primary->tamper(make_write(0, estate.noise(16 * kMiB)));
    added.options.copy_rate = 20 * kKiB;
    co_await added.start();
    co_await old.scribble(20);
    const Timestamp saved = co_await Estate::moment();
    co_await sleep_for(1min);
    for (const bool through_cluster : {true, false}) {
      for (const Point& point : {Point(Latest{}), Point(saved)}) {
        EXPECT_EQ(co_await failure_of(TestReader(estate, through_cluster).open(point)),
                  ErrorCode::kNotRetained);
        TestReader of_added(estate, through_cluster);
        of_added.source.judge_only({"v", "added"});
        EXPECT_EQ(co_await failure_of(of_added.open(point)), ErrorCode::kNotRetained);
        TestReader of_old(estate, through_cluster);
        of_old.source.judge_only({"v"});
        EXPECT_TRUE(co_await read_whole(*co_await of_old.open(point)) == old.primary->content());
      }
    }
  };
  simulate(body, {}, 1);
}

TEST(AddedVolume, ItsHostHoldsNoPointOfAnotherBackHoweverItGoes) {
  enum class End : uint8_t { kKilled, kStopped, kGivenUp, kRestarted };
  for (const GroupPolicy& policy : {GroupPolicy{}, splitter::kGapPolicy}) {
    for (const End end : {End::kKilled, End::kStopped, End::kGivenUp, End::kRestarted}) {
      const auto body = [end](Estate& estate) -> Task<> {
        TestHost old(estate);
        co_await old.protect();
        TestHost added(estate, 16 * kMiB, "other");
        added.volume_name = "added";
        added.primary->tamper(make_write(0, estate.noise(16 * kMiB)));
        added.options.copy_rate = 20 * kKiB;
        co_await added.start();
        co_await added.scribble(3);
        co_await sleep_for(3s);
        if (end == End::kStopped) co_await added.stop();
        added.kill();
        co_await sleep_for(10s);
        if (end == End::kGivenUp) co_await estate.admin.call_leader("g", GiveUpRequest{.host = "other"}, 5s);
        co_await old.scribble(20);
        const Timestamp saved = co_await Estate::moment();
        if (end == End::kRestarted) co_await added.start();
        for (const bool is_retired : {false, true}) {
          if (is_retired)
            co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "added"}, 5s);
          co_await sleep_for(1min);
          for (const bool through_cluster : {true, false}) {
            EXPECT_NE(co_await failure_of(TestReader(estate, through_cluster).open(saved)), std::nullopt);
            for (const Point& point : {Point(Latest{}), Point(saved)}) {
              TestReader of_old(estate, through_cluster);
              of_old.source.judge_only({"v"});
              EXPECT_TRUE(co_await read_whole(*co_await of_old.open(point)) == old.primary->content());
            }
          }
        }
      };
      SCOPED_TRACE(fmt::format("max stall {}, end {}", policy.max_stall.count(), static_cast<int>(end)));
      simulate(body, policy, 1);
    }
  }
}

class AddedVolumeLog : public testing::Test {
 protected:
  AddedVolumeLog() {
    add(1);
    log(RecordKind::kSynced, 1);
  }

  Timestamp log(RecordKind kind, uint32_t volume = 0, Bytes payload = {}) {
    Record record = make_record(kind, std::move(payload));
    record.volume = VolumeId{volume};
    record.position = state.position + 1;
    record.time = state.time + 1h;
    state.apply(record);
    return record.time;
  }

  Timestamp add(uint32_t volume) {
    return log(RecordKind::kAttach, volume, encode(Attach{.volume = std::to_string(volume)}));
  }

  bool is_point(Timestamp time, const std::string& volume) const {
    GroupState view = state;
    view.judge_only({&volume, 1});
    return view.outage_at(time) == nullptr;
  }

  GroupState state;
};

TEST_F(AddedVolumeLog, HalfARollbackIsAPointOfNoVolume) {
  const Timestamp began = log(RecordKind::kRollBack, 0, encode(RollBack{.volumes = {VolumeId{1}}}));
  const Timestamp added = add(2);
  log(RecordKind::kRolledBack, 1);
  const Timestamp after = log(RecordKind::kTick);
  EXPECT_FALSE(is_point(began, "1"));
  EXPECT_FALSE(is_point(added, "1"));
  EXPECT_TRUE(is_point(after, "1"));
  EXPECT_FALSE(is_point(after, "2"));
}

TEST_F(AddedVolumeLog, EachVolumeHasPointsFromTheEndOfItsOwnCopy) {
  const Timestamp first = add(2);
  add(3);
  const Timestamp synced = log(RecordKind::kSynced, 2);
  log(RecordKind::kSynced, 3);
  EXPECT_TRUE(is_point(first, "1"));
  EXPECT_FALSE(is_point(synced - 1ns, "2"));
  EXPECT_TRUE(is_point(synced, "2"));
  EXPECT_FALSE(is_point(synced, "3"));
}

TEST_F(AddedVolumeLog, AStretchThatNamesNoVolumeIsRefusedForAll) {
  const Timestamp added = add(2);
  state.copying.clear();
  EXPECT_FALSE(is_point(added, "1"));
}

TEST_F(AddedVolumeLog, RetentionKeepsPointsInTheStretch) {
  add(2);
  const Timestamp inside = log(RecordKind::kTick);
  for (int hours = 0; hours < 3; ++hours) log(RecordKind::kTick);
  EXPECT_THAT(plan_retention({.keep_all = 1h, .keep = {{1h, 24h}}}, state, {}, state.time, {}).points,
              Contains(inside));
}

}  // namespace
}  // namespace varve
