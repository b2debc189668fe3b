#include "host/splitter/intents.h"

#include "estate.h"

namespace varve::splitter {
namespace {

TEST(Intents, AStartFollowsTheSmallRangesBeyondTheLogAndNoHugeTrim) {
  const auto body = [](Estate& estate) -> Task<> {
    constexpr Range kSmall{2 * kGiB, 8 * kKiB};
    sim::SimDisk disk(estate.world);
    {
      Intents before;
      co_await before.open(disk, "intents", Session{});
      before.begin(Session{7});
      before.add(WriteId{1}, {3 * kGiB, kKiB});
      before.add(WriteId{2}, {0, kGiB});
      co_await before.wait_for(before.add(WriteId{3}, kSmall));
    }
    disk.power_cut();
    Intents after;
    co_await after.open(disk, "intents", Session{7});
    EXPECT_THAT(after.left_beyond(WriteId{1}), testing::ElementsAre(kSmall));
  };
  simulate(body, {}, 1);
}

}  // namespace
}  // namespace varve::splitter
