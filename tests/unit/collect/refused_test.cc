// Objects that the store has, and refuses to send.
#include "clients/s3/forwarding_store.h"
#include "stored/catalogue/layout.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

TEST(Refused, ACatalogueOrALabelIsStoredAgain) {
  for (const std::string_view which : {"the catalogue", "its copy", "both", "the label"}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      SCOPED_TRACE(which);
      co_await site.create("g");
      const KnownPoint point = co_await site.fill("g", 1);
      const auto direct = store.attach();
      const Series series = catalogue_series({*direct, site.key}, "g");
      const uint64_t newest = (co_await series.survey()).highest;
      std::set<std::string>& refused = store.faults().archived;
      if (which == "the catalogue" || which == "both") refused.insert(series.key_of(newest));
      if (which == "its copy" || which == "both") refused.insert(series.copy_key_of(newest));
      if (which == "the label") refused.insert(label_key(0));
      store.observe([&](const std::string& key, const std::optional<Bytes>&) { refused.erase(key); });
      if (which != "both") co_await site.expect_exact(point);
      co_await site.check();
      store.observe({});
      EXPECT_TRUE(refused.empty());
      co_await site.expect_exact(point);
    });
  }
}

TEST(Refused, ASegmentCostsNoPointOnceItIsSentAgain) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    std::vector<KnownPoint> pinned;
    const auto fill_and_pin = [&](uint64_t seed) -> Task<KnownPoint> {
      co_await site.write("g", seed * 16 * kKiB, noise(32 * kKiB, seed));
      const CreateBookmarkRequest request{.name = fmt::format("b{}", seed), .pinned = true};
      KnownPoint point = co_await site.point("g");
      point.time = (co_await site.admin.call_leader("g", request, kPatience)).time;
      pinned.push_back(point);
      co_return co_await site.ship("g");
    };
    for (const auto& [key, content] : co_await added_by(fill_and_pin(0), store, "timelines/"))
      store.faults().archived.insert(key);
    for (uint64_t seed = 1; seed <= 16; ++seed) {
      co_await fill_and_pin(seed);
      if (seed % 4 != 0) continue;
      EXPECT_FALSE((co_await site.check()).damage.empty());
      co_await sleep_for(3s);
      co_await failure_of(site.collect());
    }
    store.faults().archived.clear();
    for (const KnownPoint& point : pinned) co_await site.expect_exact(point);
  });
}

// As the S3 client, which tries for 20 s before it believes a refusal.
class SlowToRefuse : public ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) override {
    if (key == refused) co_await sleep_for(20s);
    co_return co_await ForwardingStore::get_tail(key, length, urgency);
  }

  std::string refused;
};

TEST(Refused, AHealedPackDoesNotMakeReadersWaitForTheRefusal) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    const std::string key = (co_await added_by(site.fill("g", 1), store, "packs/")).begin()->first;
    store.faults().archived.insert(key);
    co_await site.check();
    const auto direct = store.attach();
    SlowToRefuse slow(*direct);
    slow.refused = key;
    const Instant began = now();
    EXPECT_EQ((co_await fetch_tail({slow, site.key}, parse_pack_key(key).value(), Urgency::kData)).version,
              1U);
    EXPECT_LT(now() - began, 5s);
  });
}

}  // namespace
}  // namespace varve::rig
