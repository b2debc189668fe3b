// After a crash, a primary that was restored onto can hold just what a power cut might have left.
#include "estate.h"

namespace varve::splitter {
namespace {

using Kind = sim::SimPrimary::Kind;

class MarkedPrimary : public sim::SimPrimary {
 public:
  using SimPrimary::SimPrimary;
  bool is_as_restored() const override { return is_marked; }

  bool is_marked = false;
};

MarkedPrimary& give_primary(Estate& estate, TestHost& host, Kind kind) {
  auto primary = std::make_unique<MarkedPrimary>(estate.world, kSize, kind);
  MarkedPrimary& given = *primary;
  host.primary = std::move(primary);
  return given;
}

TEST(RestoredOnto, APrimaryIsKeptThoughItLacksOnlyWritesThatWereNotFlushed) {
  for (const Kind kind : {Kind::kFile, Kind::kDevice}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      MarkedPrimary& primary = give_primary(estate, host, kind);
      co_await host.protect();
      co_await host.scribble(20);
      co_await host.stop();
      co_await host.start();
      const Bytes good = primary.content();
      for (uint64_t page = 64; page < 80; ++page)
        co_await host.volume().write(page * 4 * kKiB, estate.noise(4 * kKiB));
      co_await sleep_for(300ms);
      host.kill();
      co_await sleep_for(10s);
      primary.tamper(make_write(0, good));
      primary.is_marked = kind == Kind::kFile;
      co_await host.start();
      EXPECT_TRUE(primary.content() == good);
      co_await host.expect_mirrored();
    });
  }
}

TEST(RestoredOnto, AFileThatAPowerCutTakesBackToItsRestoreIsRolledForward) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    MarkedPrimary& primary = give_primary(estate, host, Kind::kFile);
    primary.is_marked = true;
    co_await host.protect();
    const auto restored = primary.take_copy();
    co_await host.volume().write(300 * kKiB, estate.noise(4 * kKiB));
    const Bytes saved = primary.content();
    host.power_cut();
    primary.put_back(restored);
    co_await host.start();
    EXPECT_TRUE(primary.content() == saved);
    EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
  });
}

}  // namespace
}  // namespace varve::splitter
