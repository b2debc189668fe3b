#include "log/haste.h"

#include <gtest/gtest.h>

#include "base/sync.h"
#include "world/world.h"

namespace varve {
namespace {

// How many of 100 calls are in haste.
int hasty_calls(Duration round_trip, Duration pause, bool alone) {
  sim::World world(1);
  int hasty = 0;
  world.run([&]() -> Task<> {
    HasteMeter meter;
    for (int call = 0; call < 100; ++call) {
      hasty += meter.call_begins(alone) ? 1 : 0;
      co_await sleep_for(round_trip);
      meter.call_ends();
      co_await sleep_for(pause);
    }
  });
  return hasty;
}

TEST(Haste, IsForAHostThatWaitsForEachWrite) { EXPECT_GE(hasty_calls(500us, 100us, true), 90); }
TEST(Haste, IsNotForAHostThatPauses) { EXPECT_EQ(hasty_calls(500us, 1ms, true), 0); }
TEST(Haste, IsNotForManyWritesAtOnce) { EXPECT_EQ(hasty_calls(500us, 100us, false), 0); }
TEST(Haste, IsNotForASlowNetwork) { EXPECT_EQ(hasty_calls(3ms, 100us, true), 0); }

}  // namespace
}  // namespace varve
