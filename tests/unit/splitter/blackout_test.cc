// The host loses power together with every node, whose disks may come back short.
#include "estate.h"
#include "host/splitter/overwritten.h"
#include "node/catalogue/records.h"
#include "node/log/placement.h"
#include "unit/splitter/unproven.h"

namespace varve::splitter {
namespace {

using testing::IsEmpty;

// Away from the sampled pages, which would give a change away by themselves.
constexpr Range kFirst{256 * kKiB, 128 * kKiB};
constexpr Range kSecond{512 * kKiB, 128 * kKiB};

struct Site {
  explicit Site(Estate& in) : estate(in), host(in) {}

  Task<> begin() {
    co_await host.protect();
    co_await sleep_for(1s);
  }

  Task<Bytes> write(Range range) {
    const Bytes content = estate.noise(range.length);
    co_await host.volume().write(range.offset, content);
    co_return content;
  }

  // From here on etcd learns nothing, so it cannot give the disks' age away.
  void copy_disks(bool hide_from_etcd = true) {
    for (auto& [name, machine] : estate.machines) disks[name] = machine.journal.take_copy();
    estate.etcd.faults().down = hide_from_etcd;
  }

  // Each node comes back with the disk in `disks`, or with its own.
  Task<> restart_nodes() {
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    estate.etcd.faults().down = false;
    for (auto& [name, machine] : estate.machines) {
      disks.contains(name) ? machine.journal.put_back(disks[name]) : machine.journal.power_cut();
      co_await estate.start_node(name);
    }
  }

  Task<> black_out() {
    host.power_cut();
    co_await restart_nodes();
    co_await host.start();
  }

  bool holds(Range range, const Bytes& content) const { return host.primary->peek(range) == content; }

  Task<> expect_gap_at(Timestamp lost) {
    co_await sleep_for(30s);
    co_await host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(estate.restore(lost)), ErrorCode::kInGap);
  }

  Estate& estate;
  TestHost host;
  std::map<NodeName, sim::SimDisk::Image> disks;
};

void at_site(const std::function<Task<>(Site&)>& body) {
  simulate([&](Estate& estate) -> Task<> {
    Site site(estate);
    co_await site.begin();
    co_await body(site);
  });
}

TEST(Blackout, WithEveryDiskIntactIsNoGapAndServingWaitsForNoComparison) {
  at_site([](Site& site) -> Task<> {
    co_await site.host.scribble(100);
    const Bytes saved = site.host.primary->content();
    co_await sleep_for(300ms);
    co_await site.black_out();
    EXPECT_EQ(site.host.primary->bytes_read, 0);
    EXPECT_TRUE(site.host.primary->content() == saved);
    EXPECT_TRUE((co_await site.estate.state()).volumes.begin()->second.rechecked_since);
    for (int i = 0; i < 20; ++i) co_await site.host.scribble(10);
    co_await sleep_for(30s);
    const GroupState state = co_await site.estate.state();
    EXPECT_THAT(state.gaps, IsEmpty());
    EXPECT_FALSE(state.volumes.begin()->second.rechecked_since);
    co_await site.host.expect_mirrored();
  });
}

// The power fails before the state directory knows of that write, so only the primary has it.
TEST(Blackout, AWriteThatEveryCopyLostIsKeptAndIsAGapThoughItWasNotFlushed) {
  for (const Range last : {kFirst, kSecond, Range{0, 4 * kKiB}, Range{kKiB, 512}}) {
    at_site([&](Site& site) -> Task<> {
      co_await site.write(kFirst);
      co_await sleep_for(300ms);
      site.copy_disks();
      co_await site.write(last);
      const Timestamp lost = runtime().wall_time();
      const Bytes saved = site.host.primary->content();
      co_await site.black_out();
      EXPECT_TRUE(site.host.primary->content() == saved);
      co_await site.expect_gap_at(lost);
    });
  }
}

// Only the lost write's intent says that the one before it had reached the primary.
TEST(Blackout, ALostWriteIsAGapThoughItLiesInsideTheLastThatTheLogKept) {
  at_site([](Site& site) -> Task<> {
    co_await site.write(kFirst);
    co_await sleep_for(1ms);
    site.copy_disks();
    co_await site.write({kFirst.offset + 5000, 40});
    const Timestamp lost = runtime().wall_time();
    co_await site.black_out();
    co_await site.expect_gap_at(lost);
  });
}

TEST(Blackout, ACopyThatEveryJournalLostIsMadeAgainBeforeTheGapEnds) {
  simulate(
      [](Estate& estate) -> Task<> {
        Site site(estate);
        site.host.options.copy_rate = 20'000'000;
        co_await site.begin();
        const auto phase = [&]() -> Task<VolumePhase> {
          co_return (co_await estate.state()).volumes.begin()->second.phase;
        };
        site.host.cut_off();
        co_await site.write({0, 512});
        co_await site.write({kFirst.offset, kMiB});
        co_await sleep_for(20s);
        estate.network.heal();
        while (co_await phase() != VolumePhase::kResync) co_await sleep_for(1ms);
        co_await sleep_for(20ms);
        site.copy_disks();
        while (co_await phase() != VolumePhase::kProtected) co_await sleep_for(1ms);
        co_await site.black_out();
        while (co_await phase() != VolumePhase::kProtected) co_await sleep_for(1ms);
        const Timestamp end = (co_await estate.state()).gaps.back().to.value();
        EXPECT_TRUE(co_await estate.restore(end) == site.host.primary->content());
      },
      kGapPolicy);
}

// Returns a moment at which history has the second write without the first. The store is down, so the
// comparison has got nowhere.
Task<Timestamp> write_after_a_lost_write(Site& site, bool is_lost) {
  co_await site.write(kFirst);
  // The splitter remembers a random page of a long write, and its start would find a loss there at once.
  co_await site.write({kFirst.offset + (4 * kKiB), 100});
  co_await site.estate.ship();
  co_await site.write(kSecond);
  const auto state = site.host.state.take_copy();
  if (is_lost) site.copy_disks();
  co_await site.write({kFirst.offset + 5000, 3});
  site.estate.store.faults().down = true;
  site.host.power_cut();
  site.host.state.put_back(state);
  co_await site.restart_nodes();
  co_await site.host.start();
  co_await site.write(kSecond);
  co_return co_await Estate::moment();
}

TEST(Blackout, ALostWriteIsAGapThoughItIsOverwrittenBeforeItIsCompared) {
  for (const bool is_lost : {false, true}) {
    for (const bool crashes_again : {false, true}) {
      at_site([&](Site& site) -> Task<> {
        const Timestamp moment = co_await write_after_a_lost_write(site, is_lost);
        const Bytes held = site.host.primary->content();
        co_await site.write({kFirst.offset + 100, 8 * kKiB});
        co_await site.host.volume().zero(kFirst.offset, kFirst.length, false);
        if (crashes_again) {
          site.host.power_cut();
          co_await site.host.start();
          co_await site.write(kFirst);
        }
        site.estate.store.faults().down = false;
        co_await sleep_for(3min);
        co_await site.host.expect_mirrored();
        const GroupState state = co_await site.estate.state();
        EXPECT_FALSE(state.volumes.begin()->second.rechecked_since);
        EXPECT_EQ(find_outage(state.gaps, moment) != nullptr, is_lost);
        if (is_lost) co_return;
        EXPECT_THAT(state.gaps_and_withheld(), IsEmpty());
        EXPECT_TRUE(co_await site.estate.restore(moment) == held);
      });
    }
  }
}

TEST(Blackout, HonestMomentsStayUnprovenPointsIfBytesAreCopiedOrOverwrittenUnseen) {
  for (const bool is_copied : {false, true}) {
    at_site([&](Site& site) -> Task<> {
      const Timestamp moment = co_await write_after_a_lost_write(site, false);
      const Bytes held = site.host.primary->content();
      co_await site.write(kSecond);
      if (is_copied) {
        site.host.primary->failing_edits = true;
        EXPECT_TRUE(co_await failure_of(site.write({kFirst.offset + 6000, 100})));
        site.host.primary->failing_edits = false;
      } else {
        site.host.state.fail_syncs(true);
        co_await site.write(kFirst);
        site.host.state.fail_syncs(false);
      }
      co_await sleep_for(10s);
      site.estate.store.faults().down = false;
      co_await sleep_for(3min);
      co_await site.host.expect_mirrored();
      const GroupState state = co_await site.estate.state();
      EXPECT_EQ(state.gaps.size(), is_copied ? 1 : 0);
      EXPECT_THAT(state.withheld, IsEmpty());
      EXPECT_NE(find_outage(state.unproven, moment), nullptr);
      EXPECT_TRUE(co_await site.estate.restore(moment) == held);
    });
  }
}

// A start takes a sum, and a second blackout takes its position before the host has a saved write to miss.
TEST(Blackout, AComparisonEndsThoughTheLogHasLostThePositionOfASum) {
  for (const bool is_lost : {false, true}) {
    at_site([&](Site& site) -> Task<> {
      const Position skipped = (co_await site.estate.state()).position + 1'000'000;
      co_await write_after_a_lost_write(site, false);
      const Position last = (co_await site.estate.state()).position;
      EXPECT_GT(last, skipped);
      site.host.kill();
      Overwritten sums(site.host.state, "g@v.note.overwritten");
      const std::vector<Overwritten::Sum> wanted{{is_lost ? skipped : last, kFirst}};
      co_await sums.add(*site.host.primary, wanted);
      co_await site.host.start();
      site.estate.store.faults().down = false;
      co_await sleep_for(3min);
      EXPECT_FALSE((co_await site.estate.state()).volumes.begin()->second.rechecked_since);
    });
  }
}

TEST(Blackout, AComparisonOutwaitsObjectsThatAreAwayButNotThoseThatAreLost) {
  for (const bool come_back : {true, false}) {
    at_site([&](Site& site) -> Task<> {
      const Timestamp moment = co_await write_after_a_lost_write(site, false);
      co_await site.write(kFirst);
      std::map<std::string, Bytes>& objects = site.estate.store.objects();
      const std::map<std::string, Bytes> all = objects;
      std::erase_if(objects,
                    [](const auto& object) { return object.first.find("packs/") != std::string::npos; });
      for (auto& [name, machine] : site.estate.machines) {
        machine.node.reset();
        machine.index.wipe();  // With its cache of uploads.
      }
      co_await site.restart_nodes();
      site.estate.store.faults().down = false;
      co_await sleep_for(90s);
      if (come_back) objects.insert(all.begin(), all.end());
      co_await sleep_for(5min);
      const GroupState state = co_await site.estate.state();
      EXPECT_FALSE(state.volumes.begin()->second.rechecked_since);
      EXPECT_EQ(find_outage(state.unproven, moment) == nullptr, come_back);
    });
  }
}

Task<bool> is_rechecked(Estate& estate, std::string_view volume = "v") {
  const GroupState state = co_await estate.state();
  co_return state.volumes.at(state.find_volume(volume).value()).rechecked_since.has_value();
}

TEST(Blackout, AComparisonMakesNoRoundTripForEachWriteAndEndsWhileTheHostWrites) {
  const auto body = [](Estate& estate) -> Task<> {
    constexpr uint64_t kLargeSize = 16 * kGiB;
    Site site(estate);
    site.host.primary = std::make_unique<sim::SimPrimary>(estate.world, kLargeSize);
    co_await site.begin();
    co_await site.write({0, kSize});
    const Timestamp moment = co_await write_after_a_lost_write(site, false);
    const auto write_small = [&](size_t) -> Task<> {
      co_await site.write({site.estate.world.below(kLargeSize - 300), 300});
    };
    co_await parallel_for(2000, 32, write_small);
    site.estate.store.faults().down = false;
    site.estate.network.set_latency(10ms, 10ms);
    site.estate.store.counters() = {};
    for (const Instant began = now(); co_await is_rechecked(site.estate) && now() < began + 1min;)
      co_await parallel_for(32, 8, write_small);
    EXPECT_FALSE(co_await is_rechecked(site.estate));
    EXPECT_LT(site.estate.store.counters().gets, 200);
    EXPECT_EQ(find_outage((co_await site.estate.state()).unproven_stretches(), moment), nullptr);
    EXPECT_THAT((co_await site.estate.state()).gaps, IsEmpty());
  };
  simulate(body, {}, 2);
}

TEST(Blackout, AComparisonThatHasFailedOnceIsSoonTriedAgain) {
  at_site([](Site& site) -> Task<> {
    co_await write_after_a_lost_write(site, false);
    site.host.primary->bad_sector = {kFirst.offset + 70 * kKiB, 512};
    site.estate.store.faults().down = false;
    while (site.host.primary->failed_reads == 0) co_await sleep_for(100ms);
    co_await sleep_for(2s);
    EXPECT_TRUE(co_await is_rechecked(site.estate));
    site.host.primary->bad_sector = {};
    co_await sleep_for(15s);
    EXPECT_FALSE(co_await is_rechecked(site.estate));
  });
}

TEST(Blackout, AVolumeIsComparedWhileAnotherOfItsHostIsSlow) {
  for (const bool is_first_slow : {true, false}) {
    const auto body = [&](Estate& estate) -> Task<> {
      Site site(estate);
      site.host.second_primary = std::make_unique<sim::SimPrimary>(estate.world, kSize);
      co_await site.begin();
      co_await site.host.volume("g/w").write(0, estate.noise(kSize));
      co_await site.write({0, kSize});
      co_await write_after_a_lost_write(site, false);
      co_await site.host.volume("g/w").wait_until_started();
      (is_first_slow ? site.host.primary : site.host.second_primary)->slowest = 10h;
      estate.store.faults().down = false;
      co_await sleep_for(2min);
      EXPECT_FALSE(co_await is_rechecked(estate, is_first_slow ? "w" : "v"));
    };
    simulate(body, {}, 1);
  }
}

enum class Sequel : uint8_t { kNone, kOverwritten, kOverwrittenUnnoted, kCopied, kHostLost, kStateLost };

Task<> erase_the_trace(Site& site, Sequel sequel) {
  TestHost& host = site.host;
  host.state.fail_syncs(sequel == Sequel::kOverwrittenUnnoted);
  if (sequel == Sequel::kOverwritten || sequel == Sequel::kOverwrittenUnnoted) co_await site.write(kFirst);
  host.state.fail_syncs(false);
  if (sequel == Sequel::kCopied) {
    host.primary->failing_edits = true;
    EXPECT_TRUE(co_await failure_of(site.write({kFirst.offset + 6000, 100})));
    host.primary->failing_edits = false;
  }
  if (sequel == Sequel::kHostLost || sequel == Sequel::kStateLost) host.power_cut();
  if (sequel != Sequel::kStateLost) co_return;
  host.state.wipe();
  host.options.supersedes_until = co_await Estate::moment();
  co_await host.start();
}

Task<> expect_not_exact(Estate& estate, Timestamp moment) {
  const GroupState state = co_await estate.state();
  EXPECT_TRUE(find_outage(state.gaps_and_withheld(), moment) != nullptr ||
              find_outage(state.unproven_stretches(), moment) != nullptr);
}

TEST(Blackout, AMomentWithAHoleIsNeverExactWhateverBecomesOfTheLostWritesTrace) {
  for (const Sequel sequel : {Sequel::kHostLost, Sequel::kStateLost, Sequel::kCopied,
                              Sequel::kOverwrittenUnnoted, Sequel::kOverwritten, Sequel::kNone}) {
    SCOPED_TRACE(static_cast<int>(sequel));
    at_site([&](Site& site) -> Task<> {
      const Timestamp moment = co_await write_after_a_lost_write(site, true);
      co_await expect_not_exact(site.estate, moment);
      co_await erase_the_trace(site, sequel);
      co_await expect_not_exact(site.estate, moment);
      site.estate.store.faults().down = false;
      co_await sleep_for(3min);
      if (sequel != Sequel::kHostLost) co_await site.host.expect_mirrored();
      co_await expect_not_exact(site.estate, moment);
    });
  }
}

TEST(Blackout, AMomentWithAHoleIsNeverExactInAGapGroup) {
  const auto body = [](Estate& estate) -> Task<> {
    Site site(estate);
    co_await site.begin();
    const Timestamp moment = co_await write_after_a_lost_write(site, true);
    co_await sleep_for(1min);
    co_await expect_not_exact(estate, moment);
    estate.store.faults().down = false;
    co_await sleep_for(3min);
    co_await site.expect_gap_at(moment);
  };
  simulate(body, kGapPolicy);
}

TEST(Blackout, AMomentIsNotExactWhileAnotherVolumeHasYetToFindItsLoss) {
  simulate([](Estate& estate) -> Task<> {
    Site site(estate);
    site.host.second_primary = std::make_unique<sim::SimPrimary>(estate.world, kSize);
    co_await site.begin();
    co_await write_after_a_lost_write(site, true);
    site.host.primary->slowest = 1s;
    estate.store.faults().down = false;
    co_await site.host.volume("g/w").wait_until_started();
    co_await site.host.volume("g/w").write(0, estate.noise(4 * kKiB));
    const Timestamp moment = co_await Estate::moment();
    for (int i = 0; i < 600; ++i) {
      co_await expect_not_exact(estate, moment);
      co_await sleep_for(300ms);
    }
    EXPECT_THAT((co_await estate.state()).gaps, testing::SizeIs(1));
  });
}

// The journals lose the last one, two or many writes, which came one at a time or together, or after a run.
TEST(Blackout, ALostWriteLeavesNoHoleIfTheStateDirectoryKeptItsSyncs) {
  struct Shape {
    size_t lost = 1;
    size_t at_once = 1;
    size_t run = 0;
  };
  for (const Shape& shape : {Shape{}, Shape{2}, Shape{40, 40}, Shape{3, 1, 12}}) {
    for (const Sequel sequel : {Sequel::kHostLost, Sequel::kStateLost, Sequel::kOverwrittenUnnoted}) {
      SCOPED_TRACE(fmt::format("{} writes, sequel {}", shape.lost, static_cast<int>(sequel)));
      const auto body = [&](Estate& estate) -> Task<> {
        Site site(estate);
        co_await site.begin();
        co_await site.write(kFirst);
        co_await estate.ship();
        co_await site.write(kSecond);
        for (size_t i = 0; i < shape.run; ++i) co_await site.write({kFirst.offset + (100 * i), 100});
        site.copy_disks();
        co_await parallel_for(shape.lost, shape.at_once, [&](size_t i) -> Task<> {
          co_await site.write({kFirst.offset + 5000 + (10 * i), 3});
        });
        estate.store.faults().down = true;
        co_await site.black_out();
        co_await site.write(kSecond);
        const Timestamp moment = co_await Estate::moment();
        const Bytes held = site.host.primary->content();
        co_await sleep_for(5s);
        co_await erase_the_trace(site, sequel);
        estate.store.faults().down = false;
        co_await sleep_for(3min);
        if (co_await failure_of(estate.restore(moment)) == ErrorCode::kInGap) co_return;
        EXPECT_TRUE(co_await estate.restore(moment) == held) << "the disk never held that";
      };
      simulate(body, {}, 2);
    }
  }
}

// The state directory drops what it had synced, too.
TEST(Blackout, AMomentWhoseLostWriteHasLeftNoTraceIsRefused) {
  for (const Sequel sequel :
       {Sequel::kHostLost, Sequel::kStateLost, Sequel::kCopied, Sequel::kOverwrittenUnnoted}) {
    SCOPED_TRACE(static_cast<int>(sequel));
    for (const bool is_lost : {false, true}) {
      const auto body = [&](Estate& estate) -> Task<> {
        Site site(estate);
        co_await site.begin();
        const Timestamp moment = co_await write_after_a_lost_write(site, is_lost);
        const Bytes held = site.host.primary->content();
        co_await sleep_for(5s);
        co_await erase_the_trace(site, sequel);
        co_await sleep_for(10s);
        estate.store.faults().down = false;
        co_await sleep_for(3min);
        EXPECT_EQ(co_await failure_of(ask_for(estate, moment)), ErrorCode::kInGap);
        if (!is_lost) EXPECT_TRUE(co_await estate.restore(moment) == held);
      };
      simulate(body, {}, 1);
    }
  }
}

TEST(Blackout, DuringAStartPutsNoOlderBytesOverSavedOnes) {
  for (const Duration delay : {3ms, 6ms, 10ms, 1000ms}) {
    at_site([&](Site& site) -> Task<> {
      co_await site.write({768 * kKiB, 4 * kKiB});
      co_await site.estate.ship();
      site.estate.store.faults().down = true;
      for (auto& [name, machine] : site.estate.machines) machine.index.fail_reads(true);
      co_await site.host.stop();
      co_await site.restart_nodes();
      co_await site.host.start();
      co_await site.write(kFirst);
      site.copy_disks(false);
      const Bytes flushed = co_await site.write(kFirst);
      co_await site.host.volume().flush();
      co_await site.write(kSecond);
      site.host.kill();
      co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
        if (part == 0) co_return co_await site.host.start();
        co_await sleep_for(delay);
        co_await site.restart_nodes();
        co_await sleep_for(10s);
        site.estate.store.faults().down = false;
      });
      co_await site.host.volume().wait_until_started();
      EXPECT_TRUE(site.holds(kFirst, flushed)) << delay / 1ms;
    });
  }
}

TEST(Blackout, AFlushDoesNotFailWithTheStateDirectory) {
  at_site([](Site& site) -> Task<> {
    site.host.state.fail_syncs(true);
    for (int i = 0; i < 3; ++i) {
      co_await site.write(kFirst);
      EXPECT_EQ(co_await failure_of(with_timeout(10ms, "", site.host.volume().flush())), std::nullopt);
    }
  });
}

TEST(Blackout, AWriteOlderThanAMomentThatEveryCopyLostIsAGapThoughEtcdWasDown) {
  at_site([](Site& site) -> Task<> {
    co_await site.write(kFirst);
    site.copy_disks();
    co_await site.write(kFirst);
    const Timestamp lost = runtime().wall_time();
    co_await sleep_for(210ms);
    co_await site.black_out();
    co_await site.expect_gap_at(lost);
  });
}

TEST(Blackout, AWriteThatOnlyThePrimaryRemembersIsFoundAndIsAGap) {
  for (const bool is_interrupted : {false, true}) {
    at_site([&](Site& site) -> Task<> {
      const Bytes earlier = co_await site.write(kFirst);
      const Timestamp before = co_await Estate::moment();
      co_await site.write(kFirst);
      site.copy_disks();
      const sim::SimDisk::Image state = site.host.state.take_copy();
      const Bytes written_back = co_await site.write(kSecond);
      const Timestamp lost = runtime().wall_time();
      co_await site.host.primary->sync();
      site.host.kill();
      site.host.state.put_back(state);
      co_await site.black_out();
      if (is_interrupted) {
        site.host.power_cut();
        co_await site.host.start();
      }
      co_await site.expect_gap_at(lost);
      EXPECT_TRUE(site.holds(kSecond, written_back));
      EXPECT_TRUE(co_await site.estate.restore(before, kFirst) == earlier);
    });
  }
}

TEST(Blackout, AWriteThatOnlyTheFilesTimeGivesAwayIsAGapFromThatWrite) {
  at_site([](Site& site) -> Task<> {
    co_await sleep_for(20s);
    site.copy_disks();
    const sim::SimDisk::Image state = site.host.state.take_copy();
    const Bytes written_back = co_await site.write(kSecond);
    const Timestamp lost = runtime().wall_time();
    co_await site.host.primary->sync();
    site.host.kill();
    site.host.state.put_back(state);
    co_await site.black_out();
    EXPECT_TRUE((co_await site.estate.state()).gaps.at(0).contains(lost));
    EXPECT_TRUE(site.holds(kSecond, written_back));
    co_await site.expect_gap_at(lost);
  });
}

TEST(Blackout, AHostThatReturnsUnsureTakesBackNoPoint) {
  for (const bool has_lost_its_state : {false, true}) {
    at_site([&](Site& site) -> Task<> {
      const Bytes saved = co_await site.write(kFirst);
      site.host.power_cut();
      co_await site.restart_nodes();
      co_await sleep_for(30s);
      const Timestamp between = co_await Estate::moment();
      co_await site.estate.admin.call_leader("g", GiveUpRequest{.host = "host"}, 5s);
      EXPECT_TRUE(co_await site.estate.restore(between, kFirst) == saved);
      if (has_lost_its_state) {
        site.host.state.wipe();
        site.host.options.supersedes_until = between;
      } else {
        site.disks[(co_await site.estate.admin.call_leader("g", LogStatusRequest{}, 5s)).leader] = {};
        co_await site.restart_nodes();
      }
      co_await sleep_for(30s);
      co_await site.host.start();
      co_await site.host.expect_mirrored();
      EXPECT_EQ((co_await site.estate.state()).gaps.size(), 1);
      EXPECT_TRUE(co_await site.estate.restore(between, kFirst) == saved);
    });
  }
}

TEST(Blackout, AnUnsureHostThatNeedsTwoStartsTakesBackNoPoint) {
  at_site([](Site& site) -> Task<> {
    const Bytes saved = co_await site.write(kFirst);
    co_await sleep_for(3s);
    site.host.power_cut();
    const Timestamp down = co_await Estate::moment();
    site.disks[(co_await site.estate.admin.call_leader("g", LogStatusRequest{}, 5s)).leader] = {};
    co_await sleep_for(3s);
    co_await site.restart_nodes();
    const Session last = (co_await site.estate.state()).volumes.begin()->second.session;
    const auto until_it_has_drawn_a_session = [&]() -> Task<> {
      while (open_note((co_await site.host.state.load("g@v.note")).value()).sessions.back() == last)
        co_await sleep_for(10us);
    };
    site.estate.network.set_latency(20ms, 20ms);
    co_await race(site.host.start(), until_it_has_drawn_a_session());
    site.host.cut_off();
    site.host.kill();
    co_await sleep_for(1s);
    site.estate.network.reset_connections("host");
    site.estate.network.heal();
    co_await site.host.start();
    co_await site.host.expect_mirrored();
    EXPECT_TRUE(co_await site.estate.restore(down, kFirst) == saved);
  });
}

TEST(Blackout, AHostThatReturnsLateWithProofOfALossOpensTheGapAtThatLoss) {
  for (const bool has_another_primary : {false, true}) {
    at_site([&](Site& site) -> Task<> {
      site.copy_disks();
      co_await site.write(kFirst);
      const Timestamp lost = runtime().wall_time();
      co_await site.host.volume().flush();
      site.host.power_cut();
      co_await site.restart_nodes();
      co_await sleep_for(30s);
      site.disks.clear();
      co_await site.restart_nodes();
      if (has_another_primary)
        site.host.primary = std::make_unique<sim::SimPrimary>(site.estate.world, kSize);
      co_await site.host.start();
      co_await site.expect_gap_at(lost);
    });
  }
}

TEST(Blackout, OnceADiskIsSeenToBeOldNoLaterMomentIsRestoredUntilTheHostHasSpoken) {
  for (const bool is_one_current : {false, true}) {
    at_site([&](Site& site) -> Task<> {
      const NodeName leader = (co_await site.estate.admin.call_leader("g", LogStatusRequest{}, 5s)).leader;
      site.copy_disks();
      for (int i = 0; i < 2; ++i) co_await site.write(kFirst);
      site.disks[leader] = site.estate.machines.at(leader).journal.take_copy();
      if (is_one_current) site.disks.erase(leader);
      const Bytes last = co_await site.write(kFirst);
      site.host.kill();
      const Timestamp after = co_await Estate::moment();
      co_await site.restart_nodes();
      co_await sleep_for(1min);
      EXPECT_EQ(co_await failure_of(site.estate.restore(after)), ErrorCode::kInGap);
      co_await site.host.start();
      if (!is_one_current) co_return co_await site.expect_gap_at(after);
      EXPECT_TRUE(co_await site.estate.restore(after, kFirst) == last);
      EXPECT_THAT((co_await site.estate.state()).gaps, IsEmpty());
    });
  }
}

TEST(Blackout, AVerifyThatMeetsTheLossOfEveryCopyReportsNoDifference) {
  simulate(
      [](Estate& estate) -> Task<> {
        Site site(estate);
        co_await site.begin();
        co_await estate.ship();
        co_await site.write(kFirst);
        for (auto& [name, machine] : estate.machines) site.disks[name] = {};
        co_await site.restart_nodes();
        OrderStatus status;
        auto& volume = dynamic_cast<Volume&>(site.host.volume());
        co_await failure_of(volume.carry_out({.kind = OrderKind::kVerify}, status));
        EXPECT_EQ(status.bytes, 0);
        co_await site.host.expect_mirrored();
      },
      {}, 20);
}

TEST(Blackout, WithACopyWipedThePrimaryStillHasEverySavedWrite) {
  at_site([](Site& site) -> Task<> {
    site.disks[(co_await site.estate.admin.call_leader("g", LogStatusRequest{}, 5s)).leader] = {};
    co_await site.host.scribble(50);
    co_await site.host.volume().flush();
    co_await site.host.scribble(50);
    const Bytes saved = site.host.primary->content();
    co_await site.black_out();
    site.host.power_cut();
    co_await site.host.start();
    EXPECT_TRUE(site.host.primary->content() == saved);
    co_await site.host.expect_mirrored();
  });
}

TEST(Blackout, WithTheLogsEndLostThePrimaryKeepsEveryWrite) {
  for (const bool hide_from_etcd : {false, true}) {
    at_site([&](Site& site) -> Task<> {
      co_await site.write(kFirst);
      co_await site.host.volume().flush();
      const Bytes left = co_await site.write(kFirst);
      site.copy_disks(hide_from_etcd);
      co_await site.write(kSecond);
      const Timestamp lost = runtime().wall_time();
      co_await sleep_for(500ms);
      co_await site.black_out();
      EXPECT_TRUE(site.holds(kFirst, left));
      co_await site.expect_gap_at(lost);
    });
  }
}

TEST(Blackout, WithTheLogsEndLostAKilledSplitterKeepsItsNewerBytes) {
  at_site([](Site& site) -> Task<> {
    co_await site.write(kFirst);
    site.copy_disks(false);
    const Bytes newer = co_await site.write(kFirst);
    co_await sleep_for(500ms);
    site.host.kill();
    co_await site.restart_nodes();
    co_await site.host.start();
    EXPECT_TRUE(site.holds(kFirst, newer));
  });
}

TEST(Blackout, ASplitterThatIsKilledAtOnceRemembersItsLastWrite) {
  at_site([](Site& site) -> Task<> {
    co_await site.write(kFirst);
    site.copy_disks();
    const Bytes newer = co_await site.write(kFirst);
    const Timestamp lost = runtime().wall_time();
    site.host.kill();
    co_await site.restart_nodes();
    co_await site.host.start();
    EXPECT_TRUE(site.holds(kFirst, newer));
    co_await site.expect_gap_at(lost);
  });
}

TEST(Blackout, ALogThatGoesBackToAnEarlierSessionFencesNobody) {
  simulate(
      [](Estate& estate) -> Task<> {
        Site site(estate);
        co_await site.begin();
        site.host.kill();
        site.host.state.wipe();
        site.copy_disks();
        co_await site.host.protect();
        site.host.cut_off();
        co_await site.write(kFirst);
        co_await site.restart_nodes();
        estate.network.heal();
        co_await sleep_for(10s);
        co_await site.write(kSecond);
        co_await site.host.expect_mirrored();
      },
      kGapPolicy);
}

TEST(Blackout, WithTheLogsEndLostAPrimaryGetsNoneOfAnothersWrites) {
  at_site([](Site& site) -> Task<> {
    co_await site.write(kFirst);
    site.host.power_cut();
    const Bytes ours = site.host.primary->content();
    TestHost other(site.estate);  // A clone, so that its lineage does not give it away.
    other.primary = std::make_unique<sim::SimPrimary>(*site.host.primary);
    other.state.put_back(site.host.state.take_copy());
    co_await other.protect();
    co_await other.scribble(30);
    site.estate.store.faults().down = true;  // Or else what the disks forget would be shipped.
    site.copy_disks(false);
    co_await other.scribble(30);
    co_await sleep_for(500ms);
    other.kill();
    co_await site.restart_nodes();
    site.estate.store.faults().down = false;
    EXPECT_EQ((co_await site.estate.state()).volumes.begin()->second.session, Session{});
    EXPECT_EQ(co_await failure_of(site.host.start()), ErrorCode::kUsage);
    site.host.kill();
    site.host.options.supersedes_until = co_await Estate::moment();
    co_await site.host.start();
    co_await site.host.volume().wait_until_started();
    EXPECT_TRUE(site.host.primary->content() == ours);
  });
}

// The nodes lose writes whose commit and release are on their way, so the host uses their numbers again. Then
// those land and the nodes lose all that followed, so the log ends with the higher count once more.
TEST(Blackout, ALogThatIsBackAtItsOldCountRefusesOnlyAClone) {
  at_site([](Site& site) -> Task<> {
    Estate& estate = site.estate;
    const auto describe = [&] {
      return estate.admin.call_leader("g", DescribeVolumeRequest{.volume = "v"}, 30s);
    };
    const std::array keys = {released_key((co_await describe()).group.id), catalogue_key("g")};
    const auto etcd = estate.etcd.attach("admin");
    const auto as_now = [&]() -> Task<KvTransaction> {
      KvTransaction back;
      for (const std::string& key : keys)
        back.changes.push_back({key, (co_await etcd->get(key)).value().value});
      co_return back;
    };
    co_await estate.ship();
    co_await sleep_for(1s);
    const KvTransaction early = co_await as_now();
    site.copy_disks(false);
    co_await site.host.scribble(100);
    TestHost clone(estate);
    clone.primary = std::make_unique<sim::SimPrimary>(*site.host.primary);
    clone.state.put_back(site.host.state.take_copy());
    co_await site.host.scribble(100);
    co_await sleep_for(1s);
    co_await estate.ship();
    co_await sleep_for(1s);
    const KvTransaction late = co_await as_now();

    estate.store.faults().down = true;
    co_await etcd->commit(early);
    co_await site.restart_nodes();
    co_await site.write(kFirst);
    co_await sleep_for(1s);
    const WriteId recounted = (co_await describe()).state.last_write;

    site.host.power_cut();
    co_await etcd->commit(late);
    co_await site.restart_nodes();
    estate.store.faults().down = false;
    EXPECT_GT((co_await describe()).state.noted, recounted);
    EXPECT_EQ(co_await failure_of(clone.start()), ErrorCode::kUsage);
    clone.kill();
    co_await site.host.start();
    co_await site.host.expect_mirrored();
  });
}

}  // namespace
}  // namespace varve::splitter
