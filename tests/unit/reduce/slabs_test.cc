#include "node/reduce/slabs.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

// How many of so many slabs that fell empty together are used again. A fresh one holds zeros.
size_t count_reused(Slabs slabs, size_t count) {
  std::vector<Slabs::Room> rooms(count);
  for (Slabs::Room& room : rooms) *(room = slabs.take(1)).data = 1;
  rooms.assign(count, {});
  size_t reused = 0;
  for (Slabs::Room& room : rooms) reused += *(room = slabs.take(1)).data;
  return reused;
}

TEST(Slabs, ThoseThatFallEmptyTogetherAreKeptUpToTheBound) {
  EXPECT_EQ(count_reused(Slabs(4 * Slabs::kSize), 3), 3U);
  EXPECT_EQ(count_reused(Slabs(2 * Slabs::kSize), 3), 2U);
  EXPECT_EQ(count_reused(Slabs(0), 3), 1U);
}

}  // namespace
}  // namespace varve
