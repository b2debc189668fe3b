#include "log/gatherer.h"

#include <gtest/gtest.h>

#include "base/sync.h"
#include "world/world.h"

namespace varve {
namespace {

// A host has `answered` writes answered, and then sends `replaced`, 100 times. Returns how often the last of
// them was held, and counts in `batches` what was sent.
int holds_in_vain(size_t answered, size_t replaced, int& batches) {
  sim::World world;
  int in_vain = 0;
  world.run([&]() -> Task<> {
    Gatherer gatherer;
    for (int round = 0; round < 100; ++round) {
      co_await sleep_for(2ms);
      gatherer.answered(answered);
      for (size_t write = 1; write <= replaced; ++write) {
        gatherer.arrived();
        Duration hold = gatherer.hold(write);
        EXPECT_LE(hold, Gatherer::kLongestHold);
        if (hold > Duration{} && write < replaced) continue;
        if (hold > Duration{}) ++in_vain;
        for (; hold > Duration{}; hold = gatherer.hold(write)) co_await sleep_for(hold);
        gatherer.sent();
        ++batches;
      }
    }
  });
  return in_vain;
}

TEST(Gatherer, ADeepQueueGoesInOneBatchWithoutDelay) {
  int batches = 0;
  EXPECT_EQ(holds_in_vain(16, 16, batches), 0);
  EXPECT_EQ(batches, 100);
}

TEST(Gatherer, AShallowQueueIsNeverHeld) {
  int batches = 0;
  EXPECT_EQ(holds_in_vain(4, 4, batches), 0);
  EXPECT_EQ(batches, 400);
}

TEST(Gatherer, AHostThatDoesNotReplaceItsWritesIsSoonLeftAlone) {
  int batches = 0;
  EXPECT_LE(holds_in_vain(16, 1, batches), 6);
}

}  // namespace
}  // namespace varve
