// What a refusal advises while history is damaged.
#include <gmock/gmock.h>

#include "base/util/units.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

TEST(Nearest, PassesOverAPointThatIsKnownToBeSpoiledAlsoFromTheStoreAlone) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    std::vector<Timestamp> pins;
    std::map<std::string, Bytes> newest;
    for (const char* name : {"whole", "spoiled"}) {
      newest = co_await added_by(site.fill("g", pins.size() + 1), store, "packs/");
      const CreateBookmarkRequest pin{.name = name, .pinned = true};
      pins.push_back((co_await site.admin.call_leader("g", pin, kPatience)).time);
    }
    const KnownPoint thinned = co_await site.fill("g", 3);
    co_await sleep_for(5s);
    co_await site.fill("g", 4);
    co_await site.collect();
    co_await site.forget_released_records();
    for (const auto& [key, content] : newest) store.objects().erase(key);
    EXPECT_FALSE((co_await site.check()).damage.at(0).spoils.empty());

    const auto direct = store.attach();
    for (ClusterClient* cluster : {&site.admin, static_cast<ClusterClient*>(nullptr)}) {
      Archive archive({*direct, site.key}, 8 * kMiB);
      Source source(archive, "g", cluster);
      std::string refusal;
      try {
        co_await resolve_point(source, thinned.time);
      } catch (const Error& error) {
        refusal = error.what();
      }
      EXPECT_THAT(refusal, testing::HasSubstr("The nearest points are " + format_time(pins[0])));
    }
  });
}

}  // namespace
}  // namespace varve::rig
