// What a cluster that adopts a bucket learns of its owner.
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

Task<AdoptReport> adopt_if_dead(Site& site) {
  return await_job(site.admin, AdoptRequest{.spares_live_owner = true}, kPatience);
}

void power_off(Site& site) {
  for (const auto& [name, machine] : site.machines) site.kill(name);
}

TEST(RollCall, AnIdleOwnerKeepsItsBucketAlsoWhileItsEtcdIsDown) {
  for (const bool lacks_etcd : {false, true}) {
    simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await old.create("g");
      co_await old.fill("g", 1);
      co_await sleep_for(10min);
      old.kv.faults().down = lacks_etcd;
      Site site(world, store);
      EXPECT_EQ(co_await failure_of(adopt_if_dead(site)), ErrorCode::kFailed);
      old.kv.faults().down = false;
      co_await old.expect_exact(co_await old.fill("g", 2));

      power_off(old);
      EXPECT_EQ((co_await adopt_if_dead(site)).groups.size(), 1U);
    });
  }
}

TEST(RollCall, AnOwnerWhoseLabelIsLostAnswers) {
  simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await old.create("g");
    co_await old.fill("g", 1);
    std::erase_if(store.objects(), [](const auto& object) {
      const std::string folder = object.first.substr(0, object.first.find('/'));
      return folder != "catalogues" && folder != "packs" && folder != "timelines";
    });
    co_await sleep_for(2min);
    Site site(world, store);
    EXPECT_EQ(co_await failure_of(adopt_if_dead(site)), ErrorCode::kFailed);
    power_off(old);
    EXPECT_EQ((co_await adopt_if_dead(site)).groups.size(), 1U);
  });
}

TEST(SecondSite, LeavesAnEmptyBucketAloneWhenItIsCheckedOrCollected) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.check();
    co_await site.collect();
    EXPECT_TRUE(store.objects().empty());
  });
}

TEST(RollCall, ALateAnswerPassesForNoLaterOneAndIsRemovedWithIt) {
  simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await old.create("g");
    co_await old.fill("g", 1);
    Site site(world, store);
    Bytes question;
    store.observe([&](const std::string& key, const std::optional<Bytes>& content) {
      if (key == "roll-call/question" && content) question = *content;
    });
    EXPECT_EQ(co_await failure_of(adopt_if_dead(site)), ErrorCode::kFailed);
    power_off(old);
    EXPECT_FALSE(question.empty());
    store.objects()["roll-call/answer"] = question;

    EXPECT_EQ((co_await adopt_if_dead(site)).groups.size(), 1U);
    EXPECT_FALSE(store.objects().contains("roll-call/question"));
    EXPECT_FALSE(store.objects().contains("roll-call/answer"));
  });
}

TEST(RollCall, AClusterThatHasBeenFencedDoesNotAnswerForItsSuccessor) {
  simulate([&](Site& first, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await first.create("g");
    co_await first.fill("g", 1);
    first.kv.faults().down = true;  // So it does not learn of it.
    Site second(world, store);
    co_await await_job(second.admin, AdoptRequest{}, kPatience);
    Site third(world, store);
    EXPECT_EQ(co_await failure_of(adopt_if_dead(third)), ErrorCode::kFailed);
    power_off(second);
    EXPECT_EQ((co_await adopt_if_dead(third)).groups.size(), 1U);
  });
}

}  // namespace
}  // namespace varve::rig
