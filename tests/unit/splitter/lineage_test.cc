#include "base/util/units.h"
#include "rollback_rig.h"
#include "unit/splitter/unproven.h"

namespace varve::splitter {
namespace {

using Kind = sim::SimPrimary::Kind;
constexpr std::array kKinds{Kind::kFile, Kind::kDevice};

class Device : public sim::SimPrimary {
 public:
  Device(Estate& estate, uint64_t size, bool has_name)
      : SimPrimary(estate.world, size, Kind::kDevice), has_name_(has_name) {}
  std::string identity() const override { return has_name_ ? SimPrimary::identity() : "device"; }
  bool can_shrink() const override { return false; }

 private:
  bool has_name_;
};

void give_disk(Estate& estate, TestHost& host, const Bytes& content, Kind kind = Kind::kFile) {
  host.primary = std::make_unique<sim::SimPrimary>(estate.world, content.size(), kind);
  host.primary->tamper(make_write(0, content));
}

void flip_byte(TestHost& host, uint64_t offset) {
  const auto flipped = static_cast<char>(~host.primary->peek({offset, 1}).data()[0]);
  host.primary->tamper(make_write(offset, Bytes(std::string(1, flipped))));
}

Task<std::string> present_position(Estate& estate) {
  co_return fmt::format("position:{}", (co_await estate.state()).position.value);
}

Task<> expect_refused(Estate& estate, TestHost& stale, const TestHost& current) {
  const GroupState before = co_await estate.state();
  const Bytes content = stale.primary->content();
  for (int start = 0; start < 2; ++start) {
    EXPECT_EQ(co_await failure_of(stale.start()), ErrorCode::kUsage);
    stale.kill();
  }
  EXPECT_EQ((co_await estate.state()).gaps, before.gaps);
  EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == current.primary->content());
  EXPECT_TRUE(stale.primary->content() == content);
}

Task<> work_and_stop(TestHost& host) {
  co_await host.protect();
  co_await host.scribble(20);
  co_await host.expect_mirrored();
  co_await host.stop();
}

// The volume goes on with `next`, which is given its newest point.
Task<> change_disks(Estate& estate, TestHost& next, Kind kind = Kind::kFile) {
  give_disk(estate, next, co_await estate.restore(co_await Estate::moment()), kind);
  co_await next.protect();
}

TEST(Lineage, ADiskThatWasLeftBehindNeedsConsentEachTime) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    co_await work_and_stop(first);
    TestHost second(estate);
    co_await expect_refused(estate, second, first);
    second.options.supersedes_until = co_await Estate::moment();
    co_await work_and_stop(second);
    co_await expect_refused(estate, first, second);

    first.options.supersedes_until = co_await Estate::moment();
    co_await work_and_stop(first);
    EXPECT_TRUE(co_await estate.restore(first.options.supersedes_until) == second.primary->content());
    co_await expect_refused(estate, second, first);  // Its consent was for an earlier time.
  });
}

// The successor only replays a log, writes and rolls that back, and then changes one page.
TEST(Lineage, AStaleDiskIsRefusedWhateverHasBecomeOfItOrItsSuccessor) {
  for (const Kind kind : kKinds) {
    const auto body = [&](Estate& estate) -> Task<> {
      TestHost first(estate);
      give_disk(estate, first, estate.noise(kSize), kind);
      co_await first.protect();
      co_await first.scribble(20);
      co_await first.make(make_zero(0, kMiB));
      co_await first.stop();
      TestHost second(estate);
      co_await change_disks(estate, second, kind);
      const Timestamp before = co_await Estate::moment();
      co_await second.volume().write(kMiB, first.primary->peek({kMiB, 160 * kKiB}));
      co_await second.scribble(20);
      co_await roll_back_to(estate, before);
      co_await second.volume().write(500 * kKiB, estate.noise(4 * kKiB));
      second.kill();
      co_await sleep_for(10s);

      TestHost copy(estate);
      give_disk(estate, copy, first.primary->content(), kind);
      co_await expect_refused(estate, copy, second);
      first.state.wipe();
      first.primary->tamper(make_write(0, first.primary->peek({0, 1})));
      co_await expect_refused(estate, first, second);
    };
    simulate(body, {}, 1);
  }
}

TEST(Lineage, OneByteAnywhereKeepsADiskFromPassingForLatest) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    co_await work_and_stop(first);
    TestHost second(estate);
    give_disk(estate, second, first.primary->content());
    for (const uint64_t offset : {uint64_t{0}, estate.world.below(kSize), kSize - 1}) {
      flip_byte(second, offset);
      co_await expect_refused(estate, second, first);
      flip_byte(second, offset);
    }
    second.primary->bad_sector = {0, 512};
    co_await expect_refused(estate, second, first);
    second.primary->bad_sector = {};
    co_await work_and_stop(second);
  });
}

TEST(Lineage, TheComparisonCoversEverySpanOfALargeVolume) {
  const auto body = [](Estate& estate) -> Task<> {
    constexpr uint64_t kLarge = 300 * kMiB;
    TestHost first(estate, kLarge);
    co_await first.protect();
    co_await first.stop();
    TestHost second(estate, kLarge);
    flip_byte(second, kLarge - 1);
    EXPECT_EQ(co_await failure_of(second.start()), ErrorCode::kUsage);
    second.kill();
    flip_byte(second, kLarge - 1);
    co_await second.protect();
  };
  simulate(body, {}, 1);
}

TEST(Lineage, OnlyADeviceMayBeLongerThanItsPoint) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    co_await work_and_stop(first);
    TestHost second(estate, kSize + 1);
    second.primary->tamper(make_write(0, first.primary->content()));
    co_await expect_refused(estate, second, first);
    second.primary = std::make_unique<Device>(estate, kSize + kMiB, true);
    second.primary->tamper(make_write(0, first.primary->content()));
    second.primary->tamper(make_write(kSize, estate.noise(100)));
    co_await work_and_stop(second);
  });
}

TEST(Lineage, AWrongDiskSpoilsNothingOfTheUsualStateDirectory) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await work_and_stop(host);
    auto right = std::exchange(host.primary, std::make_unique<sim::SimPrimary>(estate.world, kSize));
    EXPECT_EQ(co_await failure_of(host.start()), ErrorCode::kUsage);
    host.kill();
    host.primary = std::move(right);
    co_await work_and_stop(host);
    EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
  });
}

TEST(Lineage, AClaimIsCheckedAndThenMayStayOnTheCommandLine) {
  for (const Kind kind : kKinds) {
    for (const bool by_position : {false, true}) {
      const auto body = [&](Estate& estate) -> Task<> {
        TestHost first(estate);
        give_disk(estate, first, estate.noise(kSize), kind);
        co_await first.protect();
        co_await first.scribble(20);
        const Bytes earlier = first.primary->content();
        const std::string point =
            by_position ? co_await present_position(estate) : format_time(co_await Estate::moment());
        co_await first.scribble(20);
        co_await first.stop();
        co_await estate.ship();

        TestHost second(estate);
        second.options.claims["g"] = point;
        give_disk(estate, second, first.primary->content(), kind);
        co_await expect_refused(estate, second, first);  // It is `latest`, which is not what was claimed.
        give_disk(estate, second, earlier, kind);
        co_await second.protect();
        EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == earlier);
        co_await second.scribble(20);
        second.kill();
        const size_t gaps = (co_await estate.state()).gaps.size();
        const auto claims = std::exchange(second.options.claims, {});
        co_await work_and_stop(second);
        second.options.claims = claims;  // As when a splitter serves on after its successor has failed.
        co_await work_and_stop(second);
        EXPECT_EQ((co_await estate.state()).gaps.size(), gaps);
      };
      simulate(body, {}, 1);
    }
  }
}

TEST(Lineage, AClaimOfNoPointIsRefused) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    co_await work_and_stop(first);
    TestHost second(estate);
    give_disk(estate, second, first.primary->content());
    for (const char* point : {"no-such-bookmark", "position:999999", "2001-01-01T00:00:00Z"}) {
      second.options.claims["g"] = point;
      co_await expect_refused(estate, second, first);
    }
  });
}

// Nothing but its bytes shows the restore, however soon it follows, and whatever the clocks say.
TEST(Lineage, ADeviceThatWasRestoredOntoIsTakenOnItsClaimAndMakesNoPointSuspect) {
  enum class Was : uint8_t { kPresent, kForgotten, kLeftBehind };
  for (const Was was : {Was::kPresent, Was::kForgotten, Was::kLeftBehind}) {
    const auto body = [&](Estate& estate) -> Task<> {
      TestHost host(estate);
      give_disk(estate, host, estate.noise(kSize), Kind::kDevice);
      co_await host.protect();
      const Bytes earlier = host.primary->content();
      const std::string point = co_await present_position(estate);
      co_await host.scribble(20);
      co_await host.stop();
      TestHost second(estate);
      if (was == Was::kLeftBehind) {
        co_await change_disks(estate, second, Kind::kDevice);
        co_await second.scribble(20);
        co_await second.stop();
      }
      host.options.claims["g/v"] = point;
      co_await expect_refused(estate, host, was == Was::kLeftBehind ? second : host);
      if (was != Was::kPresent) host.state.wipe();
      host.primary->tamper(make_write(0, earlier), sim::SimPrimary::Trace::kNone);
      estate.network.set_latency(150ms, 150ms);
      co_await host.start();
      estate.network.set_latency(1ms, 1ms);
      co_await host.expect_mirrored();
      EXPECT_TRUE(host.primary->content() == earlier);
      if (was != Was::kPresent) EXPECT_THAT((co_await estate.state()).suspect, testing::IsEmpty());
    };
    simulate(body, {}, 1);
  }
}

TEST(Lineage, ItsOwnDiskIsNotReadBeforeItIsServedAndNeedsNoStore) {
  simulate([](Estate& estate) -> Task<> {
    constexpr uint64_t kLarge = 16 * kMiB;
    TestHost host(estate);
    give_disk(estate, host, estate.noise(kLarge));
    co_await work_and_stop(host);
    co_await estate.ship();
    estate.store.faults().down = true;
    for (int start = 0; start < 3; ++start) {
      host.primary->bytes_read = 0;
      co_await host.start();
      EXPECT_LT(host.primary->bytes_read, kLarge / 4);
      co_await host.scribble(10);
      start == 0 ? host.kill() : host.power_cut();
    }
  });
}

TEST(Lineage, ADiskThatLostItsStateDirectoryWaitsForTheStoreAndPassesIfItEqualsLatest) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await work_and_stop(host);
    co_await estate.ship();
    for (auto& [name, machine] : estate.machines) {
      machine.node.reset();
      machine.network.reset();
      machine.index.wipe();
      co_await estate.start_node(name);
    }
    host.state.wipe();
    flip_byte(host, 7);
    estate.store.faults().down = true;
    const Promise<> started;
    Scope starting;
    starting.spawn(deliver(host.start(), started));
    co_await sleep_for(3min);
    EXPECT_FALSE(started.settled());
    estate.store.faults().down = false;
    EXPECT_EQ(co_await failure_of(started.get()), ErrorCode::kUsage);
    host.kill();
    flip_byte(host, 7);
    co_await work_and_stop(host);
  });
}

// Its splitter was killed, so `latest` is the last moment that it has vouched for.
TEST(Lineage, ARestoreOfALatestThatLacksSavedWritesNeedsItsFrom) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost first(estate);
    co_await first.protect();
    for (int i = 0; i < 5; ++i) co_await first.scribble(5);
    first.kill();
    const Bytes latest = co_await estate.restore((co_await estate.state()).settled_until());
    EXPECT_FALSE(latest == first.primary->content());
    TestHost second(estate);
    give_disk(estate, second, latest);
    std::string refusal;
    try {
      co_await second.start();
    } catch (const Error& error) {
      refusal = error.what();
    }
    second.kill();
    EXPECT_THAT(refusal, testing::HasSubstr("`--from g/v@position:"));
    const size_t point = refusal.rfind('@') + 1;
    second.options.claims["g/v"] = refusal.substr(point, refusal.rfind('`') - point);
    co_await work_and_stop(second);
  };
  simulate(body, kGapPolicy);
}

TEST(Lineage, AnotherDiskDoesNotStartAlone) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await work_and_stop(host);
    host.primary = std::make_unique<sim::SimPrimary>(estate.world, kSize);
    host.cut_off();
    const Promise<> started;
    Scope starting;
    starting.spawn(deliver(host.start(), started));
    co_await sleep_for(1min);
    EXPECT_FALSE(started.settled());
    estate.network.heal();
    EXPECT_EQ(co_await failure_of(started.get()), ErrorCode::kUsage);
  };
  simulate(body, kGapPolicy);
}

TEST(Lineage, AWriteOfTheOldSplitterDuringTheComparisonVoidsIt) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    co_await first.protect();
    co_await first.scribble(20);
    first.kill();
    TestHost second(estate);
    give_disk(estate, second, first.primary->content());
    second.primary->slowest = 2s;
    const Promise<> started;
    Scope starting;
    starting.spawn(deliver(second.start(), started));
    const auto is_comparing = [&] { return second.primary->bytes_read > 0; };
    while (!is_comparing()) co_await sleep_for(1ms);
    const VolumeView view = co_await estate.admin.call_leader("g", DescribeVolumeRequest{.volume = "v"}, 5s);
    const auto network = estate.network.attach({Role::kHost, "host"});
    RpcClient rpc(*network);
    ClusterClient cluster(rpc, Estate::seeds());
    Attachment awoken(cluster, view);
    co_await awoken.wait_until_saved(awoken.append(make_write(kMiB, estate.noise(4 * kKiB))));
    EXPECT_EQ(co_await failure_of(started.get()), ErrorCode::kUsage);
  });
}

TEST(Lineage, DevicesWithoutNamesThatChangePlacesInARebootAreRefused) {
  for (const bool stops : {true, false}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      host.primary = std::make_unique<Device>(estate, kSize, false);
      host.primary->tamper(make_write(0, estate.noise(kSize)));
      for (int boot = 0; boot < 2; ++boot) {
        co_await host.protect();
        co_await host.scribble(20);
        if (stops) co_await host.stop();
        host.power_cut();
        host.primary->change_metadata();
      }
      EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
      const Bytes latest = co_await estate.restore(co_await Estate::moment());
      host.primary = std::make_unique<Device>(estate, kSize, false);
      host.primary->tamper(make_write(0, estate.noise(kSize)));
      host.primary->power_cut();
      for (int start = 0; start < 2; ++start) {
        EXPECT_EQ(co_await failure_of(host.start()), ErrorCode::kUsage);
        host.kill();
      }
      EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == latest);
    });
  }
}

void clone_host(TestHost& original, TestHost& clone) {
  clone.state.put_back(original.state.take_copy());
  clone.primary = std::make_unique<sim::SimPrimary>(*original.primary);
  clone.power_cut();
}

TEST(Lineage, AnOldCloneIsRefusedThoughItsOriginalIsSilent) {
  for (const bool restarts : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost original(estate);
      co_await original.protect();
      TestHost clone(estate);
      clone_host(original, clone);
      if (restarts) {
        co_await original.stop();
        co_await original.protect();
      }
      co_await original.scribble(20);
      co_await sleep_for(15s);
      original.kill();
      co_await expect_refused(estate, clone, original);
      co_await work_and_stop(original);
      EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
    });
  }
}

TEST(Lineage, ACloneIsRefusedAsSoonAsTheLogKnowsOfAnAcknowledgedWriteThatItLacks) {
  simulate([](Estate& estate) -> Task<> {
    TestHost original(estate);
    co_await original.protect();
    co_await sleep_for(1s);
    TestHost clone(estate);
    clone_host(original, clone);
    co_await original.volume().write(kMiB, estate.noise(4 * kKiB));
    while (!(co_await estate.state()).volumes.begin()->second.unacknowledged.writes.empty())
      co_await sleep_for(1ms);
    original.kill();
    co_await expect_refused(estate, clone, original);
    original.power_cut();
    co_await work_and_stop(original);
    EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
  });
}

// The one page that the log keeps is of the second write, which changes nothing.
TEST(Lineage, ACloneOfAHostThatCouldNoteNothingMakesNoMomentOfBothDisksWrites) {
  simulate([](Estate& estate) -> Task<> {
    TestHost original(estate);
    co_await original.protect();
    original.state.fail_syncs(true);
    TestHost clone(estate);
    clone_host(original, clone);
    co_await original.volume().write(kMiB, estate.noise(4 * kKiB));
    co_await original.volume().write(0, original.primary->peek({0, 4 * kKiB}));
    co_await sleep_for(1s);
    original.kill();
    clone.primary->slowest = 200ms;
    co_await clone.start();
    co_await clone.volume().write(kMiB, estate.noise(4 * kKiB));
    co_await sleep_for(1min);
    EXPECT_THAT((co_await estate.state()).gaps, testing::SizeIs(1));
    co_await clone.expect_mirrored();
  });
}

// The state directory has failed, so no note knows of the write. A power cut on a disk that lied about a
// sync leaves the same.
TEST(Lineage, ACloneThatLacksOnlyAnUnnotedWriteOpensAGapAndPinsTheMomentBefore) {
  simulate([](Estate& estate) -> Task<> {
    TestHost original(estate);
    give_disk(estate, original, estate.noise(kSize));
    co_await original.protect();
    original.state.fail_syncs(true);
    TestHost clone(estate);
    clone_host(original, clone);
    co_await original.volume().write(kMiB, estate.noise(4 * kKiB));
    co_await sleep_for(1s);
    original.kill();
    co_await clone.protect();
    co_await clone.expect_mirrored();
    const GroupState state = co_await estate.state();
    EXPECT_THAT(state.gaps, testing::SizeIs(1));
    const Timestamp pinned = state.volumes.begin()->second.divergences.at(0).moment_before;
    EXPECT_TRUE(co_await estate.restore(pinned) == original.primary->content());
    co_await clone.stop();
    original.state.fail_syncs(false);
    co_await expect_refused(estate, original, clone);
  });
}

// A power cut before the write had reached the primary leaves the same.
TEST(Lineage, ACloneThatLacksOnlyAWriteNotKnownAsAcknowledgedIsFollowedAsAfterACrash) {
  simulate([](Estate& estate) -> Task<> {
    TestHost original(estate);
    co_await original.protect();
    co_await sleep_for(1s);
    TestHost clone(estate);
    clone_host(original, clone);
    co_await original.volume().write(kMiB, estate.noise(4 * kKiB));
    original.kill();
    const Timestamp before = co_await Estate::moment();
    co_await clone.protect();
    co_await clone.expect_mirrored();
    EXPECT_FALSE(clone.primary->content() == original.primary->content());
    EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
    EXPECT_TRUE(co_await estate.restore(before) == original.primary->content());
    co_await clone.stop();
    co_await expect_refused(estate, original, clone);
  });
}

// It has the same disks as its original after a power cut, so it is served.
TEST(Lineage, TheSavedWritesThatARecentCloneLacksOutlastRetention) {
  const auto body = [&](Estate& estate) -> Task<> {
    TestHost original(estate);
    co_await original.protect();
    co_await sleep_for(1s);
    TestHost clone(estate);
    clone_host(original, clone);
    co_await original.volume().write(kMiB, estate.noise(4 * kKiB));
    original.kill();
    co_await clone.protect();
    co_await clone.scribble(5);
    co_await sleep_for(1min);
    co_await estate.ship();
    co_await thin(estate);
    const std::vector<WayBack> ways = (co_await estate.state()).pinned_ways_back();
    EXPECT_THAT(ways, testing::SizeIs(1));
    for (const WayBack& way : ways)
      EXPECT_TRUE((co_await ask_for(estate, way.divergence.moment_before)).content ==
                  original.primary->content());
  };
  simulate(body, kBriefPolicy, 1);
}

TEST(Lineage, ACloneThatHasStartedAloneIsRefusedOnceItReachesTheLog) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost original(estate);
    co_await work_and_stop(original);
    TestHost clone(estate);
    clone_host(original, clone);
    co_await work_and_stop(original);
    clone.cut_off();
    co_await clone.start();
    co_await clone.scribble(3);
    estate.network.heal();
    EXPECT_EQ(co_await failure_of(with_timeout(1min, "", clone.wait_for_failure())), ErrorCode::kFailed);
    clone.kill();
    co_await work_and_stop(original);
    EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
  };
  simulate(body, kGapPolicy);
}

TEST(Lineage, AFullCopyThatNoComparisonPrecededLeavesThePointsSinceTheLastOneSuspect) {
  for (const bool loses_state : {true, false}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      host.primary->tamper(make_write(768 * kKiB, estate.noise(10)), sim::SimPrimary::Trace::kNone);
      const Timestamp lacking = co_await Estate::moment();
      co_await sleep_for(2min);
      co_await host.stop();
      if (loses_state) {
        host.state.wipe();
        host.options.supersedes_until = co_await Estate::moment();
      } else {
        flip_byte(host, 0);
      }
      co_await work_and_stop(host);
      const GroupState state = co_await estate.state();
      EXPECT_NE(find_outage(state.suspect, lacking), nullptr);
      EXPECT_EQ(find_outage(state.suspect, state.time), nullptr);
    });
  }
}

TEST(Lineage, ADiskThatEqualsLatestNeedsNoConsentAndMakesNoPointSuspect) {
  for (const bool loses_state : {true, false}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await work_and_stop(host);
      const auto old_state = host.state.take_copy();
      const Timestamp earlier = co_await Estate::moment();
      co_await work_and_stop(host);
      loses_state ? host.state.wipe() : host.state.put_back(old_state);
      co_await work_and_stop(host);
      EXPECT_EQ(find_outage((co_await estate.state()).suspect, earlier), nullptr);
    });
  }
}

TEST(Lineage, AHostMayMoveWithItsDisksAndWhatItLeavesBehindIsRefused) {
  simulate([](Estate& estate) -> Task<> {
    TestHost original(estate);
    co_await work_and_stop(original);
    TestHost clone(estate);
    clone_host(original, clone);
    co_await work_and_stop(clone);
    EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
    co_await expect_refused(estate, original, clone);
  });
}

}  // namespace
}  // namespace varve::splitter
