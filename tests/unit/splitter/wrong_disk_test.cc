// A client of a disk that `--from` names gets that point's bytes, or nothing.
#include "node/admin/messages.h"
#include "origin_rig.h"
#include "rollback_rig.h"
#include "world/known_issue.h"

namespace varve::splitter {
namespace {

constexpr uint64_t kFlaw = kFar + (300 * kKiB);

using Story = std::function<Task<>(Estate&, NewHost&, Bytes then)>;

// The check behind the application is held.
void on_a_wrong_disk(const Story& story, size_t copied_writes = 0) {
  simulate([&](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate, copied_writes);
    NewHost host(estate, then);
    host.flip(kFlaw);
    co_await host.start();
    co_await story(estate, host, then);
  });
}

Task<> expect_withheld(Estate& estate, NewHost& host) {
  const auto write = [&]() -> Task<> { co_await host.volume().write(0, estate.noise(1)); };
  const auto read = [&]() -> Task<> { co_await host.volume().read(kFlaw, 1); };
  EXPECT_EQ(co_await failure_of(read()), ErrorCode::kFailed);
  EXPECT_EQ(co_await failure_of(write()), ErrorCode::kFailed);
  EXPECT_THROW(host.volume().on_connect(), Error);
}

TEST(WrongDisk, ItsMomentsStayExactAndARollbackMendsItWithEveryWrite) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes then) -> Task<> {
    EXPECT_TRUE(co_await host.volume().read(kFar, 100) == then.slice(kFar, 100));
    co_await host.volume().write(kFar, Bytes(std::string("first")));
    const Bytes seen(std::string(then.text()).replace(kFar, 5, "first"));
    const Timestamp first = co_await Estate::moment();
    co_await expect_withheld(estate, host);
    host.is_held = false;
    co_await wait_until_whole(estate);
    EXPECT_FALSE(co_await is_unproven(estate, first));
    EXPECT_TRUE(co_await estate.restore(first) == seen);
    co_await host.expect_mirrored();

    host.power_cut();
    co_await host.start();
    co_await expect_withheld(estate, host);
    co_await sleep_for(10s);
    co_await roll_back_to(estate, (co_await volume_of(estate)).disk.wrong.value().moment_before);
    EXPECT_TRUE(co_await host.volume().read(0, seen.size()) == seen);
  });
}

TEST(WrongDisk, ItIsServedWithAConsentThatFollowsTheFailure) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes) -> Task<> {
    host.options.supersedes_until = co_await Estate::moment() - 1s;
    co_await expect_withheld(estate, host);
    co_await host.stop();
    host.is_held = false;
    co_await host.start();
    co_await expect_withheld(estate, host);
    co_await host.stop();
    host.options.supersedes_until = co_await Estate::moment();
    co_await host.start();
    EXPECT_TRUE(co_await host.volume().read(kFlaw, 1) == host.primary->peek({kFlaw, 1}));
    co_await host.expect_mirrored();
  });
}

TEST(WrongDisk, WritesThatItTookInAGapStillReachHistory) {
  const auto body = [](Estate& estate) -> Task<> {
    NewHost host(estate, co_await make_history(estate));
    host.flip(kFlaw);
    co_await host.start();
    co_await sleep_for(5s);
    host.cut_off();
    co_await host.volume().write(kFar, estate.noise(100 * kKiB));
    estate.network.heal();
    co_await expect_withheld(estate, host);
    host.is_held = false;
    co_await wait_until_whole(estate);
    co_await host.expect_mirrored();
  };
  simulate(body, kGapPolicy);
}

TEST(WrongDisk, WhatWasCopiedFromItUncheckedFallsIntoTheGap) {
  const auto story = [](Estate& estate, NewHost& host, Bytes) -> Task<> {
    const Timestamp first = co_await Estate::moment();
    EXPECT_TRUE(co_await is_unproven(estate, first));
    host.is_held = false;
    co_await wait_until_whole(estate);
    EXPECT_EQ(co_await failure_of(estate.restore(first)), ErrorCode::kInGap);
    co_await expect_withheld(estate, host);
  };
  on_a_wrong_disk(story, 4);
}

TEST(WrongDisk, AWriteThatNeverLandedDoesNotLetItsRangeThrough) {
  for (const bool restarts : {false, true}) {
    on_a_wrong_disk([&](Estate& estate, NewHost& host, Bytes) -> Task<> {
      // It is long enough for a held disk to fail it.
      EXPECT_TRUE(co_await failure_of(host.volume().write(kFar, estate.noise(400 * kKiB))));
      if (restarts) host.kill();
      if (restarts) co_await host.start();
      co_await expect_withheld(estate, host);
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

TEST(WrongDisk, AReadWaitsForObjectsThatAreAway) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes) -> Task<> {
    const auto packs = co_await take_packs_away(estate);
    Scope mending;
    mending.spawn([&]() -> Task<> {
      co_await sleep_for(1min);
      estate.store.objects().insert(packs.begin(), packs.end());
    });
    co_await expect_withheld(estate, host);
  });
}

TEST(WrongDisk, WhatHistoryHasLostIsReadFromTheDiskAndLeavesMomentsUnproven) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes) -> Task<> {
    co_await take_packs_away(estate);
    EXPECT_TRUE(co_await host.volume().read(kFlaw, 1) == host.primary->peek({kFlaw, 1}));
    co_await host.volume().write(0, estate.noise(1));
    EXPECT_TRUE(co_await is_unproven(estate, co_await Estate::moment()));
  });
}

TEST(WrongDisk, ItsReadsAreCheckedAfterItsVolumeIsRetired) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes then) -> Task<> {
    const ReassignVolumeRequest retire{.volume = "v", .keeps_serving = (co_await volume_of(estate)).session};
    co_await estate.admin.call_leader("g", retire, 30s);
    co_await sleep_for(30s);
    EXPECT_TRUE(co_await host.volume().read(kFar, 100) == then.slice(kFar, 100));
    co_await expect_withheld(estate, host);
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
    const auto body = [&](Estate& estate) -> Task<> {
      const Bytes then = co_await make_history(estate);
      NewHost host(estate, then);
      host.flip(kFlaw);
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
      EXPECT_EQ(co_await failure_of(read.get()), ErrorCode::kFailed);
    };
    simulate(body, bypasses ? GroupPolicy{} : kGapPolicy);
  }
}

Task<> read_with_consent_and_come_back(Estate& estate, bool bypasses, bool restarts) {
  NewHost host(estate, co_await make_history(estate));
  host.flip(kFlaw);
  co_await host.start();
  co_await host.volume().read(0, kFar);
  co_await sleep_for(5s);
  const Timestamp before = co_await Estate::moment();
  co_await sleep_for(5s);
  host.cut_off();
  if (bypasses) co_await host.bypass();
  co_await host.stop();
  host.options.claims.clear();
  host.options.supersedes_until = before;
  co_await host.start();
  const Bytes flaw = co_await with_timeout(5s, "the read", host.volume().read(kFlaw, 1));
  EXPECT_TRUE(flaw == host.primary->peek({kFlaw, 1}));
  if (!restarts) co_await host.volume().write(0, flaw);
  const Timestamp after_the_read = co_await Estate::moment();
  if (restarts) host.kill();
  estate.network.heal();
  if (restarts) co_await host.start();
  co_await sleep_for(1min);
  // After a restart the dirty range is coarse, so its copy is held with the check.
  EXPECT_EQ((co_await volume_of(estate)).phase, restarts ? VolumePhase::kResync : VolumePhase::kProtected);
  const Timestamp after = co_await Estate::moment();
  EXPECT_TRUE(co_await is_unproven(estate, after));
  host.is_held = false;
  co_await wait_until_whole(estate);
  for (const Timestamp moment : {after_the_read, after})
    EXPECT_EQ(co_await failure_of(estate.restore(moment)), ErrorCode::kInGap);
  EXPECT_EQ(co_await failure_of(estate.restore(before)), std::nullopt);
}

TEST(WrongDisk, AConsentFreesAReadInAGapGroupAndNoLaterMomentIsExact) {
  for (const bool restarts : {false, true}) {
    simulate([&](Estate& estate) { return read_with_consent_and_come_back(estate, false, restarts); },
             kGapPolicy);
  }
}

TEST(WrongDisk, OneWhoseCheckHasLostItsMapIsServedOnlyWithConsent) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes) -> Task<> {
    host.options.supersedes_until = co_await Estate::moment();
    co_await host.volume().write(0, estate.noise(1));
    co_await sleep_for(1s);
    co_await host.stop();
    co_await host.state.remove("g@v.pending");
    host.is_held = false;
    co_await host.start();
    co_await expect_withheld(estate, host);
    co_await wait_until_whole(estate);
    co_await host.expect_mirrored();
    co_await host.stop();
    co_await host.start();
    co_await expect_withheld(estate, host);
    co_await host.stop();
    host.options.supersedes_until = co_await Estate::moment();
    co_await host.start();
    EXPECT_TRUE(co_await host.volume().read(kFlaw, 1) == host.primary->peek({kFlaw, 1}));
  });
}

TEST(WrongDisk, ARollbackMendsOneWhoseCheckHasLostItsMap) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes then) -> Task<> {
    co_await host.volume().write(kFar, Bytes(std::string("first")));
    const Timestamp first = co_await Estate::moment();
    co_await host.stop();
    co_await host.state.remove("g@v.pending");
    host.is_held = false;
    co_await host.start();
    co_await wait_until_whole(estate);
    co_await sleep_for(10s);
    co_await roll_back_to(estate, first);
    EXPECT_TRUE((co_await host.volume().read(0, then.size())).text() ==
                std::string(then.text()).replace(kFar, 5, "first"));
  });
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
      EXPECT_TRUE(co_await with_timeout(5s, "the read", host.volume().read(kFlaw, 1)) ==
                  host.primary->peek({kFlaw, 1}));
      host.kill();
      co_await host.start();
    }
  });
}

TEST(WrongDisk, ARetiredVolumesReadWaitsForTheClusterOrAConsent) {
  on_a_wrong_disk([](Estate& estate, NewHost& host, Bytes) -> Task<> {
    const ReassignVolumeRequest retire{.volume = "v", .keeps_serving = (co_await volume_of(estate)).session};
    co_await estate.admin.call_leader("g", retire, 30s);
    co_await sleep_for(30s);
    host.cut_off();
    const auto read = [&] { return with_timeout(1min, "the read", host.volume().read(kFlaw, 1)); };
    EXPECT_EQ(co_await failure_of(read()), ErrorCode::kUnavailable);
    co_await host.stop();
    host.is_held = false;
    host.options.claims.clear();
    host.options.supersedes_until = co_await Estate::moment();
    co_await host.start();
    EXPECT_TRUE(co_await read() == host.primary->peek({kFlaw, 1}));
  });
}

TEST(KnownIssue, AVerifiedDiskThatFailsItsCheckKeepsItsExactMoments) {
  expect_known_issue("the moment is taken back", [](bool is_verified) {
    const auto body = [&](Estate& estate) -> Task<> {
      NewHost host(estate, co_await make_history(estate));
      host.flip(kFlaw);
      const Position position = (co_await estate.state()).position;
      host.options.claims["g"] = fmt::format("position:{}", position);
      if (is_verified) host.options.verified["g/v"] = position;
      co_await host.start();
      co_await host.volume().write(0, estate.noise(1));
      const Timestamp first = co_await Estate::moment();
      EXPECT_FALSE(co_await is_unproven(estate, first));
      host.is_held = false;
      co_await wait_until_whole(estate);
      EXPECT_EQ(co_await failure_of(estate.restore(first)), std::nullopt) << "the moment is taken back";
    };
    simulate(body, {}, 1);
  });
}

}  // namespace
}  // namespace varve::splitter
