// A disk that `--from` names gives clients and history that point's bytes, whatever it holds.
#include "node/admin/messages.h"
#include "origin_rig.h"

namespace varve::splitter {
namespace {

constexpr uint64_t kFlaw = kFar + (300 * kKiB);

using Story = std::function<Task<>(Estate&, NewHost&, Bytes then)>;

// The check behind the application is held.
void on_a_wrong_disk(const Story& story, size_t copied_writes = 0, const GroupPolicy& policy = {}) {
  const auto body = [&](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate, copied_writes);
    NewHost host(estate, then);
    host.flip(kFlaw);
    co_await host.start();
    co_await story(estate, host, then);
  };
  simulate(body, policy);
}

Bytes with(const Bytes& content, uint64_t offset, const Bytes& part) {
  return Bytes(std::string(content.text()).replace(offset, part.size(), part.text()));
}

Task<> expect_points_byte(NewHost& host, Bytes then) {
  EXPECT_TRUE(co_await host.volume().read(kFlaw - 5, 9) == then.slice(kFlaw - 5, 9));
  EXPECT_FALSE(host.primary->peek({kFlaw, 1}) == then.slice(kFlaw, 1)) << "the disk's own byte is gone";
}

// Once the check has been through all of the disk.
Task<> expect_volume(Estate& estate, NewHost& host, Bytes right) {
  host.is_held = false;
  co_await estate.wait_until_protected();
  co_await sleep_for(30s);
  EXPECT_TRUE(co_await host.volume().read(0, right.size()) == right);
  const Timestamp present = co_await Estate::moment();
  EXPECT_FALSE(co_await is_unproven(estate, present));
  EXPECT_TRUE(co_await estate.restore(present) == right);
}

Task<> expect_read_waits(NewHost& host) {
  EXPECT_EQ(co_await failure_of(with_timeout(5min, "the read", host.volume().read(kFlaw, 1))),
            ErrorCode::kUnavailable);
}

Task<> expect_disks_byte(NewHost& host) {
  EXPECT_TRUE(co_await with_timeout(5s, "the read", host.volume().read(kFlaw, 1)) ==
              host.primary->peek({kFlaw, 1}));
}

Task<> restart_with_consent(NewHost& host, Timestamp consent) {
  co_await host.stop();
  host.options.claims.clear();
  host.options.supersedes_until = consent;
  co_await host.start();
}

Task<> retire(Estate& estate) {
  const ReassignVolumeRequest request{.volume = "v", .keeps_serving = (co_await volume_of(estate)).session};
  co_await estate.admin.call_leader("g", request, 30s);
  co_await sleep_for(30s);
}

Task<> edit_note(NewHost& host, std::function<void(Note&)> edit) {
  Ledger ledger(host.state, note_name({"g", "v"}), 1);
  co_await ledger.load(host.primary->size());
  edit(ledger.note());
  co_await ledger.save();
}

TEST(WrongDisk, ItsMomentsStayExactAndARestoreMendsItWithEveryWrite) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes then) -> Task<> {
    co_await host.volume().write(kFar, Bytes(std::string("first")));
    const Bytes seen = with(then, kFar, Bytes(std::string("first")));
    const Timestamp first = co_await Estate::moment();
    const std::vector<Outage> gaps = (co_await estate.state()).gaps;
    co_await expect_points_byte(host, then);
    EXPECT_TRUE(co_await reports_difference(estate));
    host.power_cut();
    co_await host.start();
    co_await expect_volume(estate, host, seen);
    co_await expect_points_byte(host, then);
    EXPECT_TRUE(co_await reports_difference(estate));
    EXPECT_EQ((co_await estate.state()).gaps, gaps);

    co_await host.stop();
    host.primary->tamper(make_write(0, seen));
    host.options.claims["g"] = "latest";
    co_await host.start();
    co_await wait_until_whole(estate);
    EXPECT_FALSE(co_await is_unproven(estate, first));
    EXPECT_TRUE(co_await estate.restore(first) == seen);
    co_await host.expect_mirrored();
    co_await sleep_for(1min);
    EXPECT_EQ(co_await count_pins(estate), 0);
  });
}

TEST(WrongDisk, ItsCheckEndsOnceTheDifferenceIsOverwritten) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes then) -> Task<> {
    co_await expect_volume(estate, host, then);
    EXPECT_TRUE(co_await reports_difference(estate));
    co_await host.volume().write(kFlaw, estate.noise(1));
    co_await with_timeout(1min, "the check", wait_until_whole(estate));
    co_await host.expect_mirrored();
  });
}

TEST(WrongDisk, OnlyAConsentThatIsLaterThanItsCheckServesIt) {
  simulate(
      [](Estate& estate) -> Task<> {
        const Bytes then = co_await make_history(estate);
        const Timestamp after_the_point = co_await Estate::moment();
        NewHost host(estate, then);
        host.flip(kFlaw);
        co_await host.start();
        co_await sleep_for(5s);
        const Timestamp during_the_check = co_await Estate::moment();
        co_await sleep_for(5s);
        host.cut_off();
        co_await restart_with_consent(host, after_the_point);
        co_await expect_read_waits(host);
        estate.network.heal();
        co_await expect_volume(estate, host, then);
        co_await restart_with_consent(host, during_the_check);
        co_await expect_disks_byte(host);
        co_await wait_until_whole(estate);
        co_await host.expect_mirrored();
        EXPECT_TRUE(co_await estate.restore(during_the_check) == then);
      },
      kGapPolicy);
}

TEST(WrongDisk, WritesThatItTookInAGapStillReachHistory) {
  const auto story = [](Estate& estate, NewHost& host, Bytes then) -> Task<> {
    co_await sleep_for(5s);
    host.cut_off();
    const Bytes written = estate.noise(100 * kKiB);
    co_await host.volume().write(kFar, written);
    estate.network.heal();
    co_await expect_points_byte(host, then);
    co_await expect_volume(estate, host, with(then, kFar, written));
  };
  on_a_wrong_disk(story, 0, kGapPolicy);
}

TEST(WrongDisk, ACopyTakesThePointsBytes) {
  const auto story = [](Estate& estate, NewHost& host, Bytes then) -> Task<> {
    const Timestamp first = co_await Estate::moment();
    EXPECT_FALSE(co_await is_unproven(estate, first));
    co_await expect_volume(estate, host, then);
    EXPECT_TRUE(co_await estate.restore(first) == then);
  };
  on_a_wrong_disk(story, 4);
}

TEST(WrongDisk, AWriteThatNeverLandedDoesNotLetItsRangeThrough) {
  for (const bool restarts : {false, true}) {
    on_a_wrong_disk([&](Estate& estate, NewHost& host, Bytes then) -> Task<> {
      // It is long enough for a held disk to fail it.
      EXPECT_TRUE(co_await failure_of(host.volume().write(kFar, estate.noise(400 * kKiB))));
      if (restarts) host.kill();
      if (restarts) co_await host.start();
      EXPECT_TRUE(co_await host.volume().read(kFlaw, 1) == then.slice(kFlaw, 1));
      co_await expect_volume(estate, host, then);
      co_await wait_until_whole(estate);
      co_await host.expect_mirrored();
    });
  }
}

TEST(WrongDisk, AHoleIsNotReportedUnchecked) {
  simulate([](Estate& estate) -> Task<> {
    NewHost host(estate, co_await make_history(estate));
    host.primary->tamper(make_zero(kMiB, 256 * kKiB));
    co_await host.start();
    EXPECT_FALSE((co_await host.volume().extents(kMiB, 256 * kKiB)).at(0).is_hole);
  });
}

TEST(WrongDisk, AReadWaitsForObjectsThatAreAwayOrAConsent) {
  for (const bool consents : {false, true}) {
    on_a_wrong_disk([&](Estate& estate, NewHost& host, Bytes then) -> Task<> {
      const auto packs = co_await take_packs_away(estate);
      co_await expect_read_waits(host);
      if (consents) {
        co_await restart_with_consent(host, co_await Estate::moment());
        co_return co_await expect_disks_byte(host);
      }
      estate.store.objects().insert(packs.begin(), packs.end());
      co_await expect_points_byte(host, then);
    });
  }
}

TEST(WrongDisk, ItsReadsAreCheckedAfterItsVolumeIsRetired) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes then) -> Task<> {
    co_await retire(estate);
    co_await expect_points_byte(host, then);
  });
}

TEST(WrongDisk, AReadWaitsForTheStoreOnlyWhileItsRangeIsUnchecked) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes) -> Task<> {
    co_await take_packs_away(estate);
    estate.store.faults().down = true;
    const Promise<Bytes> read;
    Scope reading;
    reading.spawn(deliver(host.volume().read(kFlaw, 1), read));
    co_await sleep_for(10s);
    EXPECT_FALSE(read.settled());
    const Bytes written = estate.noise(1);
    co_await host.volume().write(kFlaw, written);
    EXPECT_TRUE(co_await with_timeout(5s, "the read", read.get()) == written);
  });
}

TEST(WrongDisk, GoingOnAloneLetsNoUncheckedRangeThrough) {
  for (const bool bypasses : {false, true}) {
    const auto story = [&](Estate& estate, NewHost& host, Bytes then) -> Task<> {
      co_await host.stop();
      host.options.supersedes_until = Timestamp::max();  // Beside a `--from`, it is for another volume.
      co_await host.start();
      co_await host.volume().read(0, kFar);
      co_await sleep_for(5s);
      host.cut_off();
      if (bypasses) co_await host.bypass();
      co_await host.volume().write(0, estate.noise(1));
      EXPECT_TRUE(co_await host.volume().read(1, 9) == then.slice(1, 9));
      const Promise<Bytes> read;
      Scope reading;
      reading.spawn(deliver(host.volume().read(kFlaw, 1), read));
      co_await sleep_for(1min);
      EXPECT_FALSE(read.settled());
      estate.network.heal();
      EXPECT_TRUE(co_await read.get() == then.slice(kFlaw, 1));
    };
    on_a_wrong_disk(story, 0, bypasses ? GroupPolicy{} : kGapPolicy);
  }
}

TEST(WrongDisk, WhatAConsentFreesWithoutTheClusterIsInAGap) {
  for (const bool restarts : {false, true}) {
    const auto story = [&](Estate& estate, NewHost& host, Bytes then) -> Task<> {
      co_await sleep_for(5s);
      const Timestamp before = co_await Estate::moment();
      co_await sleep_for(5s);
      host.cut_off();
      co_await restart_with_consent(host, before);
      co_await expect_disks_byte(host);
      const Timestamp after_the_read = co_await Estate::moment();
      if (restarts) host.kill();
      estate.network.heal();
      host.is_held = false;
      host.options.supersedes_until = {};
      if (restarts) co_await host.start();
      co_await wait_until_whole(estate);
      co_await host.expect_mirrored();
      EXPECT_EQ(co_await failure_of(estate.restore(after_the_read)), ErrorCode::kInGap);
      EXPECT_TRUE(co_await estate.restore(before) == then);
    };
    on_a_wrong_disk(story, 0, kGapPolicy);
  }
}

TEST(WrongDisk, OneWhoseCheckCannotGoOnIsServedOnlyWithConsent) {
  enum class Cause : uint8_t { kLostMap, kEarlierFormat, kEarlierVerdict, kUsedDirectly, kRetired };
  using enum Cause;
  for (const Cause cause : {kLostMap, kEarlierFormat, kEarlierVerdict, kUsedDirectly, kRetired}) {
    simulate([&](Estate& estate) -> Task<> {
      NewHost host(estate, co_await make_history(estate));
      host.options.supersedes_until = co_await Estate::moment();
      if (cause != kEarlierVerdict && cause != kUsedDirectly) host.flip(kFlaw);
      co_await host.start();
      co_await sleep_for(15s);
      if (cause == kRetired) co_await retire(estate);
      co_await host.stop();
      if (cause == kLostMap || cause == kRetired) co_await host.state.remove("g@v.pending");
      if (cause == kUsedDirectly) host.flip(kFlaw);
      if (cause == kEarlierFormat || cause == kEarlierVerdict) {
        co_await edit_note(host, [&](Note& note) {
          note.origin.check_began = {};
          if (cause == kEarlierVerdict) note.origin.stage = OriginStage::kRefuted;
        });
      }
      host.is_held = false;
      co_await expect_refused(host);
      host.options.claims.clear();
      co_await expect_refused(host);
      host.options.supersedes_until = co_await Estate::moment();
      co_await host.start();
      co_await expect_disks_byte(host);
      if (cause == kRetired) co_return;
      co_await wait_until_whole(estate);
      co_await host.expect_mirrored();
    });
  }
}

TEST(WrongDisk, ADeletedGroupsDiskIsReadWithoutTheCluster) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes) -> Task<> {
    DeleteGroupRequest deletion{(co_await estate.admin.locate("g", 30s)).group};
    deletion.hosts["v"] = "host";
    co_await estate.admin.call_any(deletion, 30s);
    co_await sleep_for(1min);
    host.cut_off();
    host.is_held = false;
    for (int life = 0; life < 2; ++life) {
      co_await expect_disks_byte(host);
      host.kill();
      co_await host.start();
    }
  });
}

TEST(WrongDisk, ARetiredVolumesReadWaitsForTheClusterOrAConsent) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes) -> Task<> {
    co_await retire(estate);
    host.cut_off();
    co_await expect_read_waits(host);
    host.is_held = false;
    co_await restart_with_consent(host, co_await Estate::moment());
    co_await expect_disks_byte(host);
  });
}

}  // namespace
}  // namespace varve::splitter
