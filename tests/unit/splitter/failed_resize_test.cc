#include "estate.h"

namespace varve::splitter {
namespace {

TEST(Resize, ThatWaitsForAGapToEndFailsWithItsVolume) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        co_await sleep_for(1s);
        host.cut_off();
        co_await host.scribble(1);
        const Order order{.kind = OrderKind::kResize, .size = 2 * kSize};
        OrderStatus status;
        const Promise<> resized;
        Scope resizing;
        resizing.spawn(deliver(dynamic_cast<Volume&>(host.volume()).carry_out(order, status), resized));
        co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "v", .host = "other"}, 5s);
        estate.network.heal();
        EXPECT_EQ(co_await failure_of(resized.get()), ErrorCode::kDenied);
      },
      kGapPolicy);
}

}  // namespace
}  // namespace varve::splitter
