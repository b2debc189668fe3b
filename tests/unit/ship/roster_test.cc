// The bucket's list of groups, as groups are deleted and their names used again.
#include "node/catalogue/ownership.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

using Names = std::vector<std::string>;

Task<> expect_names(Site& site, sim::SimStore& store, Names names) {
  const auto etcd = site.kv.attach();
  const auto direct = store.attach();
  const Roster roster = (co_await load<Roster>(*etcd, std::string(kRosterKey))).value;
  EXPECT_EQ(roster.names, names);
  EXPECT_EQ(roster.begun, names);
  EXPECT_EQ(co_await find_group_names({*direct, site.key}), names);
}

Task<> delete_group(Site& site) {
  const Catalogue catalogue = co_await site.admin.call_any(CatalogueRequest{"g"}, kPatience);
  co_await site.admin.call_any(DeleteGroupRequest{catalogue.group}, kPatience);
}

TEST(Roster, HasNoDeletedGroupButEachThatTakesItsNameAgain) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("kept");
    co_await site.fill("kept", 1);
    for (uint64_t round = 0; round < 5; ++round) {
      co_await site.create("g");
      co_await site.expect_exact(co_await site.fill("g", 2 + round));
      co_await expect_names(site, store, {"g", "kept"});
      co_await delete_group(site);
      co_await site.collect();
      co_await expect_names(site, store, {"kept"});
    }
    EXPECT_TRUE((co_await site.check()).damage.empty());
  });
}

TEST(Roster, KeepsANameThatIsTakenAgainJustBeforeItWouldGo) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    co_await delete_group(site);
    site.hook = gate.before("commit bucket/roster");
    Scope collecting;
    collecting.spawn([&]() -> Task<> { co_await site.collect(); });
    co_await gate.reached();
    co_await site.create("g");
    co_await site.fill("g", 2);
    gate.open();
    co_await collecting.join();
    co_await expect_names(site, store, {"g"});
  });
}

}  // namespace
}  // namespace varve::rig
