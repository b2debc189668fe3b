#include "estate.h"

namespace varve::splitter {
namespace {

using testing::IsEmpty;

TEST(Restart, AfterAPowerCutThePrimaryHasEverySavedWriteAndLittleIsRead) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    sim::SimPrimary model(estate.world, kSize);
    for (int round = 0; round < 6; ++round) {
      std::deque<Record> unacknowledged;
      Scope writers;
      for (int i = 0; i < 6; ++i) {
        writers.spawn([&]() -> Task<> {
          while (true) {
            co_await host.make(unacknowledged.emplace_back(host.random_change()));
            model.tamper(unacknowledged.front());
            unacknowledged.pop_front();
            if (estate.world.chance(0.02)) co_await sleep_for(estate.world.between(0s, 9s));
          }
        });
      }
      co_await sleep_for(estate.world.between(0s, round % 2 == 0 ? 50ms : 12s));
      writers.cancel();
      estate.world.chance(0.7) ? host.power_cut() : host.kill();
      host.primary->bytes_read = 0;
      const Bytes left = host.primary->content();
      co_await host.start();
      EXPECT_LE(host.primary->bytes_read, kSize / 2);
      EXPECT_TRUE(host.primary->content() == left);
      for (const Record& change : unacknowledged)
        model.tamper(make_write(change.offset, left.slice(change.offset, change.length)));
      EXPECT_TRUE(model.content() == left);
    }
    co_await host.expect_mirrored();
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

TEST(Restart, NeedsNoStoreForWritesThatAreStillInTheJournals) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(100);
    co_await estate.ship();
    estate.store.faults().down = true;
    co_await sleep_for(11s);
    co_await host.scribble(100);
    const Bytes saved = host.primary->content();
    host.power_cut();
    // After a reboot it first asks whether it is a clone of a host that still runs.
    co_await with_timeout(kOrderPollLasts + 1s, "starting", host.start());
    EXPECT_TRUE(host.primary->content() == saved);
  });
}

TEST(Restart, ACleanStopLeavesNothingToDoAndNoGap) {
  for (const GroupPolicy& policy : {GroupPolicy{}, kGapPolicy}) {
    simulate(
        [&](Estate& estate) -> Task<> {
          TestHost host(estate);
          co_await host.protect();
          co_await host.scribble(30);
          const Timestamp stopping = co_await Estate::moment();
          co_await host.stop();
          host.power_cut();
          EXPECT_FALSE((co_await estate.state()).volumes.begin()->second.attached);
          if (policy.on_overload == OverloadPolicy::kSlow) co_await host.expect_mirrored();
          const Timestamp newest = (co_await estate.state()).settled_until();
          EXPECT_GE(newest, stopping);
          EXPECT_TRUE(co_await estate.restore(newest) == host.primary->content());
          co_await host.protect();
          co_await host.scribble(30);
          co_await host.expect_mirrored();
          EXPECT_EQ(host.primary->bytes_read, 0);
          EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
        },
        policy);
  }
}

// Whatever happened to the host, the primary is left as it is, and history follows it after a gap.
class Distrust : public testing::TestWithParam<Task<> (*)(Estate&, TestHost&)> {};

TEST_P(Distrust, ThePrimaryWins) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(30);
    const Bytes earlier = host.primary->content();
    const Timestamp then = co_await Estate::moment();
    co_await GetParam()(estate, host);
    const Bytes content = host.primary->content();
    co_await host.start();
    EXPECT_TRUE(host.primary->content() == content);
    co_await host.expect_mirrored();
    EXPECT_EQ((co_await estate.state()).gaps.size() > 0, true);
    EXPECT_TRUE(co_await estate.restore(then) == earlier);
  });
}

Task<> changed_while_stopped(Estate& estate, TestHost& host) {
  co_await host.stop();
  host.primary->tamper(make_zero(0, kMiB));
  host.primary->tamper(make_write(kMiB, estate.noise(10)));
}

Task<> changed_after_an_idle_crash(Estate& estate, TestHost& host) {
  co_await sleep_for(11s);
  host.kill();
  host.primary->tamper(make_write(0, estate.noise(kMiB)));
}

Task<> changed_long_after_a_busy_crash(Estate& estate, TestHost& host) {
  host.kill();
  co_await sleep_for(2min);
  host.primary->tamper(make_write(0, estate.noise(kMiB)));
}

// As on a block device, no time tells of it.
Task<> mounted_after_a_busy_crash(Estate& estate, TestHost& host) {
  co_await sleep_for(11s);
  co_await host.volume().write(8 * kKiB, estate.noise(kMiB));
  host.kill();
  host.primary->tamper(make_write(kKiB, estate.noise(4)), sim::SimPrimary::Trace::kNone);
  host.primary->tamper(make_write(kMiB, estate.noise(4)), sim::SimPrimary::Trace::kNone);
}

Task<> shrunk(Estate& /*estate*/, TestHost& host) {
  host.kill();
  host.primary->tamper(make_resize(kMiB));
  co_return;
}

Task<> grown(Estate& estate, TestHost& host) {
  host.kill();
  host.primary->tamper(make_resize(4 * kMiB));
  host.primary->tamper(make_write(3 * kMiB, estate.noise(10)));
  co_return;
}

Task<> another_file(Estate& estate, TestHost& host) {
  host.kill();
  host.primary = std::make_unique<sim::SimPrimary>(estate.world, kSize);
  host.options.supersedes_until = Timestamp::max();
  co_return;
}

Task<> state_lost(Estate& /*estate*/, TestHost& host) {
  host.power_cut();
  host.state.wipe();
  host.options.supersedes_until = Timestamp::max();
  co_return;
}

Task<> state_damaged(Estate& /*estate*/, TestHost& host) {
  host.power_cut();
  co_await sleep_for(1s);
  for (const char* copy : {"g@v.note", "g@v.note.spare"}) host.state.flip_bit(copy, 40);
  host.options.supersedes_until = Timestamp::max();
}

Task<> protected_elsewhere_meanwhile(Estate& estate, TestHost& host) {
  host.power_cut();
  TestHost other(estate);
  other.options.supersedes_until = Timestamp::max();
  co_await other.protect();
  co_await other.scribble(30);
  host.options.supersedes_until = Timestamp::max();
}

INSTANTIATE_TEST_SUITE_P(Restart, Distrust,
                         testing::Values(changed_while_stopped, changed_after_an_idle_crash,
                                         changed_long_after_a_busy_crash, mounted_after_a_busy_crash, shrunk,
                                         grown, another_file, state_lost, state_damaged,
                                         protected_elsewhere_meanwhile));

TEST(Restart, ACrashWhileTakingOverNeverRollsTheOtherPrimarysWritesOntoOurs) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    TestHost second(estate);
    second.primary->tamper(make_write(0, estate.noise(kMiB)));
    co_await second.primary->sync();
    const Bytes ours = second.primary->content();
    co_await first.protect();
    co_await first.scribble(30);
    co_await first.stop();
    second.options.supersedes_until = co_await Estate::moment();
    for (Duration life = 0ms; life < 25ms; life += 700us) {
      co_await race(second.start(), sleep_for(life));
      second.power_cut();
      EXPECT_TRUE(second.primary->content() == ours);
    }
    co_await second.start();
    co_await second.expect_mirrored();
    EXPECT_TRUE(second.primary->content() == ours);
  });
}

TEST(Fencing, ALiveSplitterIsKeptAndASilentOneIsFenced) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    TestHost second(estate);
    sim::Process& process = estate.world.add_process("first");
    const Promise<> started;
    Scope starting;
    process.enter([&] { starting.spawn(deliver(first.protect(), started)); });
    co_await started.get();
    co_await first.scribble(10);
    const Bytes content = first.primary->content();
    second.options.supersedes_until = Timestamp::max();
    EXPECT_EQ(co_await failure_of(second.start()), ErrorCode::kDenied);
    process.pause();
    co_await second.start();
    process.resume();
    EXPECT_EQ(co_await failure_of(first.make(first.random_change())), ErrorCode::kFenced);
    EXPECT_THROW(first.volume().on_connect(), Error);
    EXPECT_EQ(co_await failure_of(first.wait_for_failure()), ErrorCode::kFailed);
    EXPECT_TRUE(first.primary->content() == content);
    co_await second.expect_mirrored();
  });
}

TEST(Fencing, AnotherHostNeedsTheVolumeMovedToIt) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    TestHost second(estate, kMiB, "second");
    co_await first.protect();
    EXPECT_EQ(co_await failure_of(second.start()), ErrorCode::kDenied);
    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "v", .host = "second"}, 10s);
    second.options.supersedes_until = co_await Estate::moment();
    co_await second.start();
    co_await second.scribble(10);
    co_await second.expect_mirrored();
    EXPECT_EQ(co_await failure_of(first.wait_for_failure()), ErrorCode::kFailed);
  });
}

// Every node comes back with an old disk, so the log lacks writes that the primary has.
TEST(LostWrites, AreCopiedAgainFromThePrimary) {
  enum class Fate : uint8_t { kRuns, kStops, kIsKilled };
  for (const Fate fate : {Fate::kRuns, Fate::kStops, Fate::kIsKilled}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      co_await host.scribble(20);
      std::map<NodeName, sim::SimDisk::Image> old;
      for (auto& [name, machine] : estate.machines) old[name] = machine.journal.take_copy();
      co_await host.scribble(20);
      if (fate == Fate::kStops) co_await host.stop();
      if (fate == Fate::kIsKilled) host.kill();
      const Bytes content = host.primary->content();
      for (auto& [name, machine] : estate.machines) machine.node.reset();
      for (auto& [name, machine] : estate.machines) {
        machine.journal.put_back(old[name]);
        co_await estate.start_node(name);
      }
      if (fate != Fate::kRuns) co_await host.start();
      EXPECT_TRUE(host.primary->content() == content);
      co_await host.scribble(20);
      co_await host.expect_mirrored();
      EXPECT_FALSE((co_await estate.state()).gaps.empty());
    });
  }
}

}  // namespace
}  // namespace varve::splitter
