// The sample of pages that a splitter keeps reading.
#include "story.h"

namespace varve::splitter {
namespace {

TEST(KnownPages, OneThatLosesItsSlotWhileItIsReadIsNotCalledIntactIfItDiffers) {
  tell(
      [](Story& story) -> Task<> {
        KnownPages pages;
        sim::SimPrimary primary(story.estate.world, kSize);
        const auto write = [&](uint64_t offset) {
          const Edit edit{make_write(offset, story.estate.noise(100))};
          pages.before_edits({&edit, 1});
          primary.tamper(edit.record);
          pages.after_edits({&edit, 1}, true);
        };
        write(kCold);
        write(kHot);
        primary.tamper(make_write(kCold, story.estate.noise(10)));
        std::vector<Page> intact;
        Scope reading;
        reading.spawn([&]() -> Task<> { co_await pages.read_again(primary, intact); });
        co_await yield();
        for (uint64_t page = 0; page < 100; ++page) write(kElsewhere + page * kKiB);
        co_await reading.join();
        EXPECT_THAT(ranges_of(intact), testing::ElementsAre(Range{kHot, 100}));
      },
      {Kind::kFile});
}

}  // namespace
}  // namespace varve::splitter
