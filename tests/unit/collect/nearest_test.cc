// What a refusal advises while history is damaged.
#include <gmock/gmock.h>

#include "base/util/units.h"
#include "node/collect/damage.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

TEST(Nearest, PassesOverAPointThatIsKnownToBeSpoiled) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    std::vector<Timestamp> pins;
    for (const char* name : {"whole", "spoiled"}) {
      co_await site.fill("g", pins.size() + 1);
      const CreateBookmarkRequest pin{.name = name, .pinned = true};
      pins.push_back((co_await site.admin.call_leader("g", pin, kPatience)).time);
    }
    const KnownPoint thinned = co_await site.fill("g", 3);
    co_await sleep_for(5s);
    co_await site.fill("g", 4);
    co_await site.collect();
    const auto kv = site.kv.attach();
    const Damage damage{.spoils = {{.group = "g", .from = pins[1], .until = pins[1]}}};
    co_await save_damage(*kv, {1, 1}, damage, {});

    const auto direct = store.attach();
    Archive archive({*direct, site.key}, 8 * kMiB);
    Source source(archive, "g", &site.admin);
    std::string refusal;
    try {
      co_await resolve_point(source, thinned.time);
    } catch (const Error& error) {
      refusal = error.what();
    }
    EXPECT_THAT(refusal, testing::HasSubstr("The nearest points are " + format_time(pins[0])));
  });
}

}  // namespace
}  // namespace varve::rig
