#include "node/log/intake.h"

#include "log_cluster.h"
#include "node/log/throttle.h"

namespace varve {
namespace {

TEST(FairLimit, WhatQuietGroupsLeaveGoesToTheLoudOnes) {
  EXPECT_DOUBLE_EQ(fair_limit({50, 1, 90, 3}, 24), 10);
  EXPECT_DOUBLE_EQ(fair_limit({10, 1, 10, 3}, 30), 13);
  EXPECT_DOUBLE_EQ(fair_limit({}, 30), 30);
  EXPECT_DOUBLE_EQ(fair_limit({5, 5}, 0), 0);
}

// A journal with groups that would write without end, which is freed in steps of a sixteenth.
struct Tank {
  uint64_t capacity;
  double drain;
  size_t groups;
  Intake intake;
  uint64_t used = 0;
  double owed = 0;
  double fullest = 0;

  // Returns what the groups wrote, over what drained.
  Task<double> run_for(Duration time) {
    constexpr Duration kStep = 50ms;
    const double offered = 3 * drain / static_cast<double>(groups);
    uint64_t written = 0;
    for (const Instant end = now() + time; now() < end; co_await sleep_for(kStep)) {
      const Pressure pressure = intake.pressure(used, capacity);
      fullest = std::max(fullest, pressure.fullness);
      for (uint64_t group = 1; group <= groups; ++group) {
        const auto bytes = static_cast<uint64_t>(std::min(offered, pressure.group_limit) * to_seconds(kStep));
        intake.add_new(GroupId{group}, bytes);
        store(bytes);
        written += bytes;
      }
      const uint64_t step = std::min(capacity / 16, 128 * kMiB);
      owed += drain * to_seconds(kStep);
      if (owed >= static_cast<double>(step)) {
        owed -= static_cast<double>(step);
        used -= std::min(used, step);
      }
    }
    co_return static_cast<double>(written) / (drain * to_seconds(time));
  }

  void store(uint64_t bytes) {
    intake.add_stored(bytes);
    used += bytes;
  }
};

TEST(Intake, SettlesAtTheDrainRateWhateverTheSizesAndRidesOutRestoredCopies) {
  for (const auto& [capacity, drain, groups] :
       {std::tuple(256 * kMiB, 4e6, 1), {kGiB, 20e6, 6}, {kGiB, 200e6, 3}, {100 * kGiB, 270e6, 40}}) {
    simulate([&](LogCluster&) -> Task<> {
      Tank tank{capacity, drain, static_cast<size_t>(groups)};
      co_await tank.run_for(from_seconds(static_cast<double>(capacity) / drain) + 2min);
      for (int look = 0; look < 30; ++look) EXPECT_NEAR(co_await tank.run_for(1s), 1, 0.15) << capacity;
      tank.store(capacity / 25);
      for (int look = 0; look < 30; ++look) EXPECT_NEAR(co_await tank.run_for(1s), 0.9, 0.3) << capacity;
      EXPECT_LT(tank.fullest, Intake::kTakesNothingAt) << capacity;
    });
  }
}

// Each of them writes too little to be stopped, and together they keep the journal over 92% full.
TEST(Throttle, ManyQuietGroupsDoNotStarveALoudOne) {
  for (const uint64_t write : {64 * kKiB, 8 * kMiB}) {
    simulate(
        [write](LogCluster&) -> Task<> {
          constexpr uint64_t kCapacity = kGiB;
          auto used = static_cast<uint64_t>(0.88 * kCapacity);
          std::vector<uint64_t> written(21);
          Scope writers;
          for (uint64_t& total : written) {
            writers.spawn([&, is_loud = &total == &written.front()]() -> Task<> {
              const uint64_t bytes = is_loud ? write : 64 * kKiB;
              for (Throttle throttle;;) {
                const double fullness = static_cast<double>(used) / kCapacity;
                const Pressure pressure{fullness, fullness < Intake::kTakesNothingAt ? 1e9 : 0};
                const Duration pause = throttle.admit(bytes, pressure, kCapacity, OverloadPolicy::kSlow);
                for (uint64_t* count : {&used, &total}) *count += pause == Duration{} ? bytes : 0;
                co_await sleep_for(pause > Duration{} ? pause : is_loud ? 1ms : 80ms);
              }
            });
          }
          co_await sleep_for(1s);
          std::ranges::fill(written, 0);
          for (int second = 0; second < 100; ++second) {
            co_await sleep_for(1s);
            used -= 4 * kMiB;
          }
          EXPECT_NEAR(static_cast<double>(written.front()) / static_cast<double>(written.back()), 1, 0.4);
        },
        1);
  }
}

// Nothing is freed for a minute. Each of the others writes less than the floor.
TEST(Throttle, ManyBusyGroupsDoNotStopAQuietOne) {
  simulate(
      [](LogCluster&) -> Task<> {
        constexpr uint64_t kCapacity = 128 * kMiB;
        Intake intake;
        uint64_t used = 0;
        Instant last_quiet_write = now();
        Scope writers;
        for (uint64_t group = 0; group <= 60; ++group) {
          writers.spawn([&, group]() -> Task<> {
            const uint64_t bytes = group == 0 ? 4 * kKiB : 64 * kKiB;
            for (Throttle throttle;;) {
              const Duration pause =
                  throttle.admit(bytes, intake.pressure(used, kCapacity), kCapacity, OverloadPolicy::kSlow);
              if (pause == Duration{}) {
                intake.add_new(GroupId{group}, bytes);
                intake.add_stored(bytes);
                used += bytes;
                if (group == 0) last_quiet_write = now();
              }
              co_await sleep_for(pause > Duration{} ? 5 * pause : group == 0 ? 200ms : 130ms);
            }
          });
        }
        Duration longest{};
        for (int second = 0; second < 60; ++second) {
          co_await sleep_for(1s);
          longest = std::max(longest, now() - last_quiet_write);
        }
        EXPECT_LT(to_seconds(longest), 5);
        EXPECT_GT(used, kCapacity * 9 / 10) << "the room is there to be used";
      },
      1);
}

TEST(Throttle, WhatAHighLimitLetThroughIsNotPaidForUnderALowOne) {
  simulate([](LogCluster&) -> Task<> {
    Throttle throttle;
    const auto admits = [&](Pressure pressure) {
      return throttle.admit(64 * kKiB, pressure, kGiB, OverloadPolicy::kSlow) == Duration{};
    };
    while (admits({0.7, 500e6})) {
    }
    const Instant began = now();
    while (!admits({0.91, 0})) co_await sleep_for(10ms);
    EXPECT_LT(now() - began, 200ms);
  });
}

}  // namespace
}  // namespace varve
