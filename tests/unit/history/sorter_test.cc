#include <gmock/gmock.h>

#include "history/extent_sorter.h"
#include "world/sim_disk.h"

namespace varve {
namespace {

TEST(ExtentSorter, MergesManyRunsThroughItsFile) {
  sim::World world;
  sim::SimDisk disk(world);
  world.run([&]() -> Task<> {
    const auto file = co_await disk.open("extents");
    ExtentSorter sorter(*file, 100);
    Extents all;
    while (all.size() < 3000) {
      Extents some(world.below(70));
      for (Extent& extent : some) {
        extent = {.offset = all.size(),
                  .piece = {{1, static_cast<uint32_t>(world.below(9))}, world.below(50)}};
        all.push_back(extent);
      }
      co_await sorter.add(some);
    }
    Extents sorted;
    for (Extents next; !(next = co_await sorter.next()).empty();) {
      EXPECT_LE(next.size(), 100);
      std::ranges::copy(next, std::back_inserter(sorted));
    }
    EXPECT_TRUE(std::ranges::is_sorted(sorted, {}, &Extent::piece));
    std::ranges::sort(sorted, {}, &Extent::offset);
    EXPECT_TRUE(sorted == all);
  });
}

}  // namespace
}  // namespace varve
