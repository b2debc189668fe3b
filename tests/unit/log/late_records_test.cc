// A record that has waited on its way says nothing of the time in which it did.
#include <gtest/gtest.h>

#include "history/lasting.h"
#include "node/ship/later_verdicts.h"
#include "stored/format/bypass_rule.h"
#include "stored/format/doubts.h"

namespace varve {
namespace {

Timestamp at(Duration since) { return Timestamp(since); }

struct Log {
  void add(Duration time, uint32_t volume, RecordKind kind, Bytes payload = {}) {
    Record record = make_record(kind, std::move(payload));
    record.position = state.position + 1;
    record.time = std::max(at(time), state.time + 1ns);
    record.volume = {volume};
    state.apply(record);
  }

  void attach_again(Duration time, uint32_t volume, uint64_t process, std::string host = "h",
                    uint64_t lineage = 0) {
    const Attach details{.volume = std::to_string(volume),
                         .host = host,
                         .session = {1},
                         .lineage = lineage,
                         .state_id = process};
    add(time, volume, RecordKind::kAttach, encode(details));
  }

  void attach(Duration time, uint32_t volume) {
    attach_again(time, volume, 1);
    add(time, volume, RecordKind::kSynced);
  }

  void check(Duration sent, Duration arrives, uint32_t volume) {
    add(arrives, volume, RecordKind::kChecked,
        encode(Checked{.no_bypass_until = at(sent) + kWaitBeforeBypass}));
  }

  bool is_exact(Duration time) const {
    const GroupState view = exact_view(state);
    return at(time) <= view.settled_until() && view.outage_at(at(time)) == nullptr;
  }

  GroupState state;
};

TEST(LateRecords, ACleanStopVouchesOnlyUntilItWasSent) {
  for (const Duration arrives : {11s, 30s}) {
    Log log;
    log.attach(1s, 1);
    for (const Duration time : {2s, 9s}) log.add(time, 1, RecordKind::kVouch, encode(Vouch{at(time)}));
    log.check(10s, arrives, 1);
    log.add(arrives, 1, RecordKind::kDetach, encode(Detach{.holds_later_moments = true}));
    log.add(31s, 0, RecordKind::kTick);
    EXPECT_TRUE(log.is_exact(arrives == 11s ? 11s : 10s));
    EXPECT_FALSE(log.is_exact(20s));
    const Lapse started_alone{.outside_change = OutsideChange{at(15s), true}};
    log.add(32s, 1, RecordKind::kLapse, encode(started_alone));
    EXPECT_EQ(log.state.gaps.at(0).from, at(15s));
  }
}

TEST(LateRecords, AnotherVolumesStartHidesNoBypass) {
  for (const bool is_new : {false, true}) {
    Log log;
    const Bytes asks = encode(Vouch{.may_bypass_after = at(5s)});
    log.attach(1s, 1);
    if (!is_new) log.attach(1s, 2);
    log.add(8s, 1, RecordKind::kVouch, asks);
    EXPECT_TRUE(log.is_exact(7s));
    log.check(10s, 10s, 1);
    if (is_new) log.attach(30s, 2);
    EXPECT_FALSE(log.is_exact(20s));
    log.add(30s, 2, RecordKind::kVouch, asks);
    EXPECT_TRUE(log.is_exact(11s));
    EXPECT_FALSE(log.is_exact(20s));
  }
}

TEST(LateRecords, AReportOfABypassHoldsAVolumeThatTheRestartedSplitterHasYetToAttach) {
  Log log;
  for (const uint32_t volume : {1, 2}) {
    log.attach(1s, volume);
    log.add(1s, volume, RecordKind::kVouch, encode(Vouch{.may_bypass_after = at(1s)}));
  }
  log.attach_again(20s, 1, 2);
  log.add(20s, 1, RecordKind::kLapse, encode(Lapse{.bypassed_at = at(10s)}));
  log.attach_again(21s, 2, 2);
  log.check(22s, 22s, 1);
  log.add(22s, 1, RecordKind::kSynced);
  log.add(23s, 0, RecordKind::kTick);
  EXPECT_FALSE(log.is_exact(23s));
}

TEST(LateRecords, AMoveIsNoWordOfASplitter) {
  Log log;
  log.attach(1s, 1);
  log.add(1s, 1, RecordKind::kVouch, encode(Vouch{.may_bypass_after = at(1s)}));
  log.add(5s, 1, RecordKind::kAssign, Bytes(std::string("other")));
  EXPECT_FALSE(is_settled_for_good(log.state, at(4s)));
  log.attach_again(6s, 1, 2, "other");
  log.add(6s, 1, RecordKind::kVouch, encode(Vouch{}));
  log.add(6s, 1, RecordKind::kSynced);
  log.check(7s, 7s, 1);
  EXPECT_TRUE(is_settled_for_good(log.state, at(7s)));
}

TEST(LateRecords, AVolumeThatMovesBackWaitsForAHostThatLeftWithLeaveToWriteAlone) {
  const std::array<Vouch, 3> leaves{Vouch{}, Vouch{.until = at(1s)}, Vouch{.may_bypass_after = at(1s)}};
  for (const Vouch& leave : leaves) {
    Log log;
    log.attach(1s, 1);
    log.add(1s, 1, RecordKind::kVouch, encode(leave));
    log.add(5s, 1, RecordKind::kAssign, Bytes(std::string("other")));
    for (const uint32_t volume : {1, 2}) {
      log.attach_again(6s, volume, 2, "other");
      log.add(6s, volume, RecordKind::kVouch, encode(Vouch{}));
      log.add(6s, volume, RecordKind::kSynced);
    }
    log.add(10s, 1, RecordKind::kAssign, Bytes(std::string("h")));
    log.check(20s, 20s, 2);
    EXPECT_TRUE(log.is_exact(10s));
    EXPECT_EQ(log.is_exact(20s), &leave == leaves.data());
    log.attach_again(21s, 1, 3);
    log.add(21s, 1, RecordKind::kVouch, encode(Vouch{}));
    log.add(22s, 0, RecordKind::kTick);
    EXPECT_TRUE(log.is_exact(22s));
    EXPECT_TRUE(log.state.volumes.at({1}).old_leaves.empty());
  }
}

TEST(LateRecords, ACatalogueThatIsCommittedAfterAFailoverHasItsDoubt) {
  Log shipped;
  shipped.attach(1s, 1);
  shipped.add(5s, 0, RecordKind::kTick);
  GroupState log = shipped.state;
  log.time = at(6s);
  log.volumes.at({1}).doubt = Doubt::kSlight;
  log.volumes.at({1}).doubted_since = at(4s);
  add_later_verdicts(shipped.state, log);
  EXPECT_TRUE(shipped.is_exact(4s));
  EXPECT_FALSE(shipped.is_exact(5s));
  log.volumes.at({1}).end_doubt();
  shipped.add(6s, 0, RecordKind::kSnapshot, encode(log));
  EXPECT_TRUE(shipped.is_exact(5s));
}

TEST(LateRecords, ALateWritesLabelStaysNoTimeOnceItsVolumeHasAnotherDisk) {
  Log log;
  log.attach(1s, 1);
  log.add(1s, 1, RecordKind::kVouch, encode(Vouch{.may_bypass_after = at(1s)}));
  log.add(10s, 1, RecordKind::kZero);
  log.attach_again(20s, 1, 2, "other", 7);
  EXPECT_TRUE(log.is_exact(10s));
  EXPECT_NE(find_outage(exact_view(log.state).mistimed, at(10s)), nullptr);
}

}  // namespace
}  // namespace varve
