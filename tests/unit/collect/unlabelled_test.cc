// A bucket that has lost its labels and its roster, and still has history.
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

Task<AdoptReport> adopt(Site& site) { return await_job(site.admin, AdoptRequest{}, kPatience); }

void power_off(Site& site) {
  for (const auto& [name, machine] : site.machines) site.kill(name);
}

TEST(Ownership, ABucketWithoutLabelsOrRosterIsNoNewOneAndCanBeAdopted) {
  for (const bool has_catalogues : {true, false}) {
    simulate([&](Site& first, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await first.create("g");
      const KnownPoint early = co_await first.fill("g", 1);
      power_off(first);
      Site second(world, store);
      co_await adopt(second);
      co_await second.create("h");
      const KnownPoint late = co_await second.fill("h", 2);
      power_off(second);
      co_await sleep_for(1s);
      std::erase_if(store.objects(), [&](const auto& object) {
        return object.first.starts_with("owners/") ||
               object.first.starts_with(has_catalogues ? "catalogues/roster/" : "catalogues/");
      });
      const auto before = store.objects();
      Site site(world, store);
      EXPECT_EQ(co_await failure_of(site.collect()), ErrorCode::kFailed);
      EXPECT_TRUE(store.objects() == before);
      if (!has_catalogues) co_return;
      EXPECT_EQ((co_await adopt(site)).groups.size(), 2U);
      co_await site.collect();
      for (const KnownPoint& point : {early, late}) co_await site.expect_exact(point);
    });
  }
}

TEST(Ownership, AdoptMendsABucketWhoseLabelAndStampsHaveRotted) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    const KnownPoint before = co_await site.fill("g", 1);
    for (const auto& [key, content] : store.objects()) {
      if (key.starts_with("owners/") || key.starts_with("stamps/")) store.damage(key);
    }
    co_await sleep_for(1min);
    EXPECT_EQ((co_await adopt(site)).found, AdoptReport::Found::kUnlabelled);
    co_await site.expect_exact(co_await site.fill("g", 2));
    co_await site.expect_exact(before);
  });
}

TEST(StartOver, KeepsTheOldHistoryOfABusyGroupThatHasLostItsNewestObjects) {
  for (const size_t lost : {1, 2, 3, 4, 6}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      SCOPED_TRACE(lost);
      co_await site.create("g");
      co_await site.fill("g", 1);
      std::vector<std::string> stored;
      store.observe([&](const std::string& key, const std::optional<Bytes>& content) {
        if (content && key.starts_with("timelines/")) stored.push_back(key);
      });
      for (int commit = 0; commit < 12; ++commit) {
        if (commit == 6) co_await sleep_for(70s);
        co_await site.write("g", 0, noise(100, commit));
        co_await site.ship("g");
      }
      store.observe({});
      for (const std::string& key : std::span(stored).last(lost)) store.objects().erase(key);
      std::erase_if(store.objects(), [](const auto& object) {
        return object.first.starts_with("owners/") || object.first.starts_with("catalogues/roster/");
      });
      EXPECT_EQ((co_await adopt(site)).found, AdoptReport::Found::kUnlabelled);
    });
  }
}

}  // namespace
}  // namespace varve::rig
