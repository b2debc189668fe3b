// One sector of a primary cannot be read.
#include "estate.h"

namespace varve::splitter {
namespace {

using testing::IsEmpty;

// One is among the sampled pages, and the other is known for having been written.
constexpr std::array kSectors{Range{8 * kKiB, 512}, Range{300 * kKiB, 512}};

TEST(BadSector, KeepsNoVolumeFromStartingAndIsNoOutsideWrite) {
  for (const Range sector : kSectors) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      co_await host.volume().write(sector.offset, estate.noise(sector.length));
      co_await sleep_for(12s);
      host.primary->bad_sector = sector;
      co_await sleep_for(12s);
      co_await host.stop();
      co_await host.start();
      co_await sleep_for(12s);
      host.primary->bad_sector = {};
      co_await sleep_for(12s);
      co_await host.expect_mirrored();
      EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
    });
  }
}

TEST(BadSector, DoesNotHideHowOldAnOutsideWriteIs) {
  simulate([](Estate& estate) -> Task<> {
    const Range sector = kSectors[1];
    TestHost host(estate);
    co_await host.protect();
    co_await host.volume().write(sector.offset, estate.noise(sector.length));
    co_await sleep_for(12s);
    host.primary->tamper(make_write(sector.offset, estate.noise(8)), sim::SimPrimary::Trace::kNone);
    host.primary->bad_sector = sector;
    const Timestamp changed = co_await Estate::moment();
    co_await sleep_for(2min);
    host.primary->bad_sector = {};
    co_await sleep_for(12s);
    co_await host.expect_mirrored();
    EXPECT_NE(find_outage((co_await estate.state()).suspect, changed), nullptr);
  });
}

TEST(BadSector, HoldsUpNoOtherPartOfAFirstCopy) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary->tamper(make_write(0, estate.noise(kSize)));
    host.primary->bad_sector = kSectors[1];
    co_await host.start();
    co_await sleep_for(10s);
    EXPECT_EQ((co_await estate.order({})).bytes, 256 * kKiB);
    co_await host.volume().write(kSectors[1].offset, estate.noise(512));
    co_await host.expect_mirrored();
  });
}

}  // namespace
}  // namespace varve::splitter
