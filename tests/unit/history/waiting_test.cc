#include "host/nbd/served.h"
#include "reader.h"

namespace varve {
namespace {

TEST(Served, AReadWaitsOutAnOutageOfTheStore) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        co_await host.scribble(50);
        co_await estate.ship();
        TestReader reader(estate, false);
        const auto moment = co_await reader.open(Latest{});
        const nbd::Served served(*moment, moment->volumes(), 8 * kMiB,
                                 [](const VolumeShape&) { return nullptr; }, {.outlasts_outages = true});
        estate.store.faults().down = true;
        const Instant back = now() + 5min;
        const auto recovery = runtime().at(back, [&] { estate.store.faults().down = false; });
        EXPECT_TRUE(co_await served.exports().at("g/v")->read(0, splitter::kSize) == host.primary->content());
        EXPECT_TRUE(now() >= back);
      },
      {}, 1);
}

TEST(Served, AReadWaitsForARefusedObjectButNotForEver) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        co_await host.scribble(50);
        co_await estate.ship();
        TestReader reader(estate, false);
        const auto moment = co_await reader.open(Latest{});
        const nbd::Served served(*moment, moment->volumes(), 8 * kMiB,
                                 [](const VolumeShape&) { return nullptr; }, {.outlasts_outages = true});
        auto& refused = estate.store.faults().archived;
        for (const auto& [key, content] : estate.store.objects()) {
          if (key.find("packs/") != std::string::npos) refused.insert(key);
        }
        nbd::Export& volume = *served.exports().at("g/v");
        EXPECT_EQ(co_await failure_of(volume.read(0, splitter::kSize)), ErrorCode::kDamaged);
        const auto recovery = runtime().at(now() + 100s, [&] { refused.clear(); });
        EXPECT_TRUE(co_await volume.read(0, splitter::kSize) == host.primary->content());
      },
      {}, 1);
}

}  // namespace
}  // namespace varve
