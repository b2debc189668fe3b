// Catalogues and labels that the store has, and refuses to send.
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

}  // namespace
}  // namespace varve::rig
