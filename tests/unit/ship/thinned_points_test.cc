// The list of a group's thinned points, when the bucket has lost it or does not answer.
#include "node/catalogue/records.h"
#include "stored/timeline/objects.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

Task<Catalogue> catalogue_of(Site& site) { return site.admin.call_any(CatalogueRequest{"g"}, kPatience); }

Task<Retention> retention_of(Site& site, sim::SimStore& store) {
  const auto direct = store.attach();
  co_return co_await load_retention({*direct, site.key}, (co_await catalogue_of(site)).timeline);
}

Task<> set_policy(Site& site, GroupPolicy policy) {
  const auto etcd = site.kv.attach();
  auto [group, revision] = co_await load<GroupInfo>(*etcd, group_key("g"));
  group.policy = std::move(policy);
  co_await replace(*etcd, group_key("g"), revision, group);
  co_await site.ship("g");
}

// Returns the point of the pinned bookmark "b", around which history has been thinned.
Task<KnownPoint> make_thinned_history(Site& site) {
  co_await site.create("g", {.keep_all = 2s, .keep = {{24h, 30 * 24h}}});
  co_await site.fill("g", 1);
  KnownPoint pinned = co_await site.fill("g", 2);
  const CreateBookmarkRequest request{.name = "b", .pinned = true};
  pinned.time = (co_await site.admin.call_leader("g", request, kPatience)).time;
  for (uint64_t seed = 3; seed <= 12; ++seed) {
    co_await sleep_for(2s);
    co_await site.fill("g", seed);
  }
  co_await sleep_for(3s);
  co_await site.ship("g");
  co_await site.collect();
  co_return pinned;
}

Task<> lose_the_list(Site& site, sim::SimStore& store) {
  store.objects().erase(timeline_key((co_await catalogue_of(site)).timeline.points.value()));
  EXPECT_EQ((co_await site.check()).damage.size(), 1);
}

Task<> lose_the_copy(Site& site) {
  const auto etcd = site.kv.attach();
  for (const KvEntry& copy : (co_await etcd->list("points/")).entries)
    co_await etcd->commit({.changes = {{copy.key, std::nullopt}}});
}

TEST(ThinnedPoints, AListThatIsLostWithItsCopyNamesNoMomentThatAnEarlierPolicyHasDropped) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const KnownPoint pinned = co_await make_thinned_history(site);
    co_await set_policy(site, {.keep_all = 2s, .keep = {{1s, 1h}}});
    for (uint64_t seed = 20; seed <= 24; ++seed) {
      co_await site.fill("g", seed);
      co_await sleep_for(2s);
      co_await site.collect();
    }
    co_await sleep_for(6s);
    const Retention before = co_await retention_of(site, store);
    co_await lose_the_copy(site);
    co_await lose_the_list(site, store);
    const Retention after = co_await retention_of(site, store);
    EXPECT_TRUE(std::ranges::includes(before.points, after.points));
    EXPECT_EQ(after.points.back(), before.points.back());
    EXPECT_TRUE((co_await site.check()).damage.empty());
    co_await site.expect_exact(pinned);
  });
}

TEST(ThinnedPoints, AListThatIsOnlyRefusedIsNotWorkedOutAnewUntilItIsDeleted) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const KnownPoint unpinned = co_await make_thinned_history(site);
    co_await site.admin.call_leader("g", PinBookmarkRequest{.name = "b", .pinned = false}, kPatience);
    co_await sleep_for(6s);
    co_await lose_the_copy(site);
    const std::string key = timeline_key((co_await catalogue_of(site)).timeline.points.value());
    store.faults().archived.insert(key);
    EXPECT_TRUE((co_await site.check()).damage.at(0).spoils.at(0).is_unhealed);
    co_await site.expect_exact(co_await site.fill("g", 30));
    store.faults().archived.clear();
    EXPECT_TRUE((co_await site.check()).damage.empty());
    co_await site.expect_exact(unpinned);

    co_await lose_the_list(site, store);
    EXPECT_TRUE((co_await site.check()).damage.empty());
  });
}

TEST(ThinnedPoints, ALostListComesBackAsItWasThoughThePolicyHasChanged) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const KnownPoint pinned = co_await make_thinned_history(site);
    const Retention before = co_await retention_of(site, store);
    for (const GroupPolicy& policy : {GroupPolicy{.keep_all = 2s, .keep = {{1s, 1h}}}, {.keep_all = 72h}}) {
      co_await set_policy(site, policy);
      co_await lose_the_list(site, store);
      EXPECT_TRUE(co_await retention_of(site, store) == before);
    }
    EXPECT_TRUE((co_await site.collect()).problems.empty());
    EXPECT_TRUE((co_await site.check()).damage.empty());
    co_await site.expect_exact(pinned);
  });
}

TEST(ThinnedPoints, AListThatEtcdHasNoCopyOfKeepsThePinsThoughKeepAllHasGrown) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const KnownPoint pinned = co_await make_thinned_history(site);
    co_await set_policy(site, {.keep_all = 72h, .keep = {}});
    co_await lose_the_copy(site);
    co_await lose_the_list(site, store);
    co_await site.collect();
    co_await site.expect_exact(pinned);
  });
}

// As after an upgrade, an adoption, or a crash just after a thinning.
TEST(ThinnedPoints, ANewLeaderCopiesAListThatEtcdLacks) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await make_thinned_history(site);
    const Retention before = co_await retention_of(site, store);
    co_await set_policy(site, {.keep_all = 2s, .keep = {{1s, 1h}}});
    co_await lose_the_copy(site);
    co_await site.restart_each();
    co_await sleep_for(15s);
    co_await lose_the_list(site, store);
    EXPECT_TRUE(co_await retention_of(site, store) == before);
  });
}

TEST(ThinnedPoints, AListThatIsTooLongForEtcdComesBackAsItWas) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await make_thinned_history(site);
    Retention before = co_await retention_of(site, store);
    std::vector<Timestamp> early;
    for (Timestamp time; early.size() < 200'000;)
      early.push_back(time += Duration(1 + world.below(1ULL << 40)));
    before.points.insert(before.points.begin(), early.begin(), early.end());
    const auto direct = store.attach();
    co_await put_value({*direct, site.key}, (co_await catalogue_of(site)).timeline.points.value(),
                       before.points);
    co_await lose_the_copy(site);
    co_await site.restart_each();
    co_await sleep_for(15s);
    co_await lose_the_list(site, store);
    EXPECT_TRUE(co_await retention_of(site, store) == before);
  });
}

TEST(Policy, AChangeReachesTheStoreWithinSeconds) {
  for (const bool has_writes : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      co_await site.fill("g", 1);
      const auto etcd = site.kv.attach();
      const auto direct = store.attach();
      for (const int days : {10, 20, 30}) {
        co_await sleep_for(10min + 7s);
        if (has_writes) co_await site.write("g", 0, "x");
        auto [group, revision] = co_await load<GroupInfo>(*etcd, group_key("g"));
        group.policy.keep_all = days * 24h;
        co_await replace(*etcd, group_key("g"), revision, group);
        co_await sleep_for(3s);
        EXPECT_TRUE((co_await find_catalogue({*direct, site.key}, "g")).group.policy == group.policy);
      }
    });
  }
}

TEST(ThinnedPoints, PinningNeedsNoStore) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await make_thinned_history(site);
    store.faults().down = true;
    const auto ask = [&](auto request) { return site.admin.call_leader("g", request, 5s); };
    EXPECT_TRUE((co_await ask(CreateBookmarkRequest{.name = "now", .pinned = true})).pinned);
    for (const bool pinned : {false, true})
      EXPECT_EQ((co_await ask(PinBookmarkRequest{.name = "b", .pinned = pinned})).pinned, pinned);
  });
}

}  // namespace
}  // namespace varve::rig
