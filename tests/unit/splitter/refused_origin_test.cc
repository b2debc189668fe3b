#include "origin_rig.h"

namespace varve::splitter {
namespace {

TEST(RefusedOrigin, AReadDuringAFillWaitsUntilThePackIsSentAgain) {
  const auto body = [](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate);
    const auto packs = co_await take_packs_away(estate);
    estate.store.objects().insert(packs.begin(), packs.end());
    for (const auto& [key, content] : packs) estate.store.faults().archived.insert(key);
    NewHost host(estate);
    host.is_held = false;
    co_await host.start();
    const Instant back = now() + 5min;
    const auto recovery = runtime().at(back, [&] { estate.store.faults().archived.clear(); });
    EXPECT_TRUE(co_await host.volume().read(0, 4 * kKiB) == then.slice(0, 4 * kKiB));
    EXPECT_TRUE(now() >= back);
    co_await wait_until_whole(estate);
    EXPECT_TRUE(host.primary->content() == then);
  };
  simulate(body, {}, 1);
}

}  // namespace
}  // namespace varve::splitter
