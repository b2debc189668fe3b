// What a cluster that adopts a bucket learns of its owner.
#include "node/catalogue/ownership.h"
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

TEST(SecondSite, AdoptsWhileNodesOfItsOwnAreDown) {
  simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    Site site(world, store);
    co_await sleep_for(15min);
    co_await old.create("g");
    co_await old.fill("g", 1);
    power_off(old);
    for (const char* name : {"n1", "n2"}) site.kill(name);
    const AdoptReport report =
        co_await await_job(site.admin, AdoptRequest{.nodes = {"n1:1", "n2:1", "n3:1"}}, 1min);
    EXPECT_EQ(report.groups.size(), 1U);
    EXPECT_TRUE(report.losses.empty());
  });
}

TEST(SecondSite, AdoptsAlthoughEtcdLeavesAnyOneChangeUnanswered) {
  for (uint64_t answered = 0; answered < 16; ++answered) {
    simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await old.create("g");
      const KnownPoint point = co_await old.fill("g", 1);
      power_off(old);
      Site site(world, store);
      co_await sleep_for(5s);
      Scope fault;
      fault.spawn([&]() -> Task<> {
        for (const uint64_t due = site.kv.commits() + answered; site.kv.commits() < due;)
          co_await sleep_for(1ms);
        site.kv.faults().answers_to_lose = 1;
      });
      const AdoptReport report = co_await await_job(site.admin, AdoptRequest{}, kPatience);
      fault.cancel();
      EXPECT_EQ(report.groups.size(), 1U) << answered;
      co_await site.expect_exact(point);
    });
  }
}

TEST(SecondSite, MakesNoGroupUntilItHasAdopted) {
  simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await old.create("g");
    const KnownPoint point = co_await old.fill("g", 1);
    power_off(old);
    Site site(world, store);
    EXPECT_EQ(co_await failure_of(site.create("g")), ErrorCode::kFailed);

    Gate gate;
    site.hook = gate.before("put owners/1");
    const Promise<AdoptReport> adopted;
    Scope adopting;
    adopting.spawn(deliver(adopt_if_dead(site), adopted));
    co_await race(gate.reached(), sleep_for(1min));
    EXPECT_EQ(co_await failure_of(site.create("g")), ErrorCode::kFailed);
    gate.open();
    EXPECT_EQ((co_await adopted.get()).groups.size(), 1U);
    co_await site.expect_exact(point);
    co_await site.create("new");
  });
}

// Its creation could not ask the store.
TEST(SecondSite, FencesNobodyIfAGroupIsMadeAsItBeginsToAdopt) {
  simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await old.create("g");
    co_await old.fill("g", 1);
    Site site(world, store);
    co_await failure_of(adopt_if_dead(site));
    Gate gate;
    site.hook = gate.before("commit " + std::string(kOwnerKey));
    const Promise<AdoptReport> adopted;
    Scope adopting;
    adopting.spawn(deliver(await_job(site.admin, AdoptRequest{}, kPatience), adopted));
    co_await gate.reached();
    store.faults().down = true;
    co_await site.create("g");
    store.faults().down = false;
    gate.open();
    EXPECT_EQ(co_await failure_of(adopted.get()), ErrorCode::kFailed);
    EXPECT_FALSE(store.objects().contains("owners/1"));
    EXPECT_FALSE((co_await load_owner(*site.kv.attach())).value.adopting);
  });
}

// The winner takes the next era, or the same one if its label was on its way.
TEST(SecondSite, ThatLosesToAnotherAdopterIsFenced) {
  for (const bool is_same_era : {false, true}) {
    simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await old.create("g");
      const KnownPoint point = co_await old.fill("g", 1);
      power_off(old);
      Site loser(world, store);
      Site winner(world, store);
      Gate late_loser;
      Gate late_winner;
      loser.hook = late_loser.before("commit catalogues/g");
      winner.hook = late_winner.before("put owners/");
      const Promise<AdoptReport> lost;
      const Promise<AdoptReport> won;
      Scope adopting;
      if (is_same_era) adopting.spawn(deliver(await_job(winner.admin, AdoptRequest{}, kPatience), won));
      if (is_same_era) co_await late_winner.reached();
      adopting.spawn(deliver(await_job(loser.admin, AdoptRequest{}, kPatience), lost));
      co_await late_loser.reached();
      if (!is_same_era) adopting.spawn(deliver(await_job(winner.admin, AdoptRequest{}, kPatience), won));
      late_winner.open();
      co_await won.get();
      late_loser.open();
      co_await failure_of(lost.get());

      co_await sleep_for(30s);
      EXPECT_TRUE((co_await load_owner(*loser.kv.attach())).value.is_fenced) << is_same_era;
      EXPECT_EQ(co_await failure_of(loser.admin.call_any(CatalogueRequest{"g"}, kPatience)),
                ErrorCode::kFailed);
      co_await winner.collect();
      co_await winner.expect_exact(point);
    });
  }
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
