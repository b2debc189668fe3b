// What must not go ahead while another program may have written the primary, or may yet.
#include "estate.h"

namespace varve::splitter {
namespace {

class SharedPrimary : public sim::SimPrimary {
 public:
  using SimPrimary::SimPrimary;

  Task<Traces> traces() override {
    Traces read = co_await SimPrimary::traces();
    read.writer = writer;
    read.closes = closes;
    co_return read;
  }

  uint32_t writer = 0;
  uint64_t closes = 0;
};

TEST(OtherWriter, KeepsDoubtFromBeingSettledUntilItHasGoneAndItsWriteIsInHistory) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary = std::make_unique<SharedPrimary>(estate.world, kSize);
    auto& primary = dynamic_cast<SharedPrimary&>(*host.primary);
    co_await host.protect();
    primary.writer = 77;
    co_await sleep_for(30s);
    primary.tamper(make_write(700 * kKiB, estate.noise(10)), sim::SimPrimary::Trace::kNone);
    EXPECT_EQ(co_await failure_of(estate.order({.kind = OrderKind::kSettle})), ErrorCode::kFailed);

    primary.writer = 0;
    ++primary.closes;
    co_await estate.order({.kind = OrderKind::kSettle});
    EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == primary.content());
    EXPECT_THAT((co_await estate.state()).suspect, testing::SizeIs(1));
  });
}

TEST(OtherWriter, ThatWritesBeforeAStopAndClosesAfterItIsFoundOut) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary = std::make_unique<SharedPrimary>(estate.world, kSize);
    auto& primary = dynamic_cast<SharedPrimary&>(*host.primary);
    co_await host.protect();
    primary.writer = 77;
    co_await sleep_for(30s);
    primary.tamper(make_write(700 * kKiB, estate.noise(10)), sim::SimPrimary::Trace::kNone);
    co_await host.stop();

    primary.writer = 0;
    co_await host.protect();
    co_await estate.order({.kind = OrderKind::kSettle});
    EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == primary.content());
  });
}

}  // namespace
}  // namespace varve::splitter
