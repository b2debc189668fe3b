// `varve adopt` on the cluster's own bucket, once that has lost its label.
#include "estate.h"
#include "node/collect/jobs.h"
#include "world/rescued.h"

namespace varve::splitter {
namespace {

using Found = AdoptReport::Found;
constexpr Duration kPatience = 60s;

Task<AdoptReport> adopt(Estate& estate, bool dry_run = false) {
  return await_job(estate.admin, AdoptRequest{.dry_run = dry_run}, kPatience);
}

// Some history, of which the caches still hold every byte.
Task<Timestamp> live_a_while(Estate& estate, TestHost& host) {
  host.primary->tamper(make_write(0, estate.noise(kSize)));
  co_await host.protect();
  const Timestamp early = co_await Estate::moment();
  for (int round = 0; round < 4; ++round) {
    co_await host.scribble(10);
    co_await estate.ship();
    co_await sleep_for(30s);
  }
  co_return early;
}

Task<> expect_sound(Estate& estate, TestHost& host) {
  co_await host.scribble(10);
  co_await host.expect_mirrored();
  co_await estate.ship();
  co_await await_job(estate.admin, CollectRequest{}, kPatience);
  EXPECT_THAT((co_await await_job(estate.admin, CheckRequest{.read_data = true}, kPatience)).damage,
              testing::IsEmpty());
  const Catalogue stored = co_await find_catalogue(
      {*estate.admin_store, co_await estate.admin.call_any(BucketKeyRequest{}, kPatience)}, "g");
  EXPECT_FALSE(stored.later_is_damaged);
  EXPECT_TRUE(co_await estate.restore(newest_point(stored.state).value()) == host.primary->content());
}

TEST(StartOver, ARunningHostIsCopiedAgainAndOldMomentsAreRefused) {
  for (const GroupPolicy& policy : {GroupPolicy{}, kGapPolicy}) {
    for (const Duration noticed : {0s, 10s, 40s}) {
      simulate(
          [&](Estate& estate) -> Task<> {
            TestHost host(estate);
            const Timestamp early = co_await live_a_while(estate, host);
            estate.store.objects().clear();
            for (const Instant end = now() + noticed; now() < end; co_await sleep_for(2s))
              co_await host.scribble(3);
            const Timestamp unshipped = co_await Estate::moment();

            EXPECT_EQ((co_await adopt(estate, true)).found, Found::kEmpty);
            EXPECT_EQ((co_await adopt(estate)).found, Found::kEmpty);
            EXPECT_TRUE((co_await adopt(estate)).was_ours);
            co_await expect_sound(estate, host);
            for (const Timestamp lost : {early, unshipped})
              EXPECT_EQ(co_await failure_of(estate.restore(lost)), ErrorCode::kNotRetained);
          },
          policy, 1);
    }
  }
}

TEST(StartOver, KeepsTheUnshippedWritesForARescue) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await live_a_while(estate, host);
    const std::string standby(host.primary->content().text());
    estate.store.objects().clear();
    co_await sleep_for(40s);
    co_await host.scribble(10);
    const Timestamp moment = co_await Estate::moment();
    const Bytes saved = host.primary->content();
    co_await host.scribble(10);
    co_await adopt(estate);
    co_await expect_sound(estate, host);
    Archive archive({*estate.admin_store, {}}, 8 * kMiB);
    Source source(archive, "g", &estate.admin);
    EXPECT_TRUE((co_await sim::lay_rescued_over(standby, source, "v", moment)).image == saved.text());
  });
}

TEST(StartOver, NeverRollsTheEmptyHistoryOverAPrimary) {
  for (const bool loses_power : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await live_a_while(estate, host);
      co_await host.scribble(10);
      loses_power ? host.power_cut() : host.kill();
      const Bytes before = host.primary->content();
      estate.store.objects().clear();
      const AdoptRequest request{.accepted_losses = {"g"}};
      EXPECT_TRUE((co_await await_job(estate.admin, request, kPatience)).losses.contains("g"));
      EXPECT_FALSE((co_await estate.state()).is_protected());
      co_await host.protect();
      EXPECT_TRUE(host.primary->content() == before);
      co_await expect_sound(estate, host);
    });
  }
}

TEST(StartOver, WaitsForAHostThatMayNeedWhatOnlyTheJournalsHave) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await live_a_while(estate, host);
    estate.store.objects().clear();
    co_await sleep_for(40s);
    co_await host.scribble(10);
    const Bytes saved = host.primary->content();
    host.power_cut();
    for (const bool dry_run : {true, false})
      EXPECT_EQ(co_await failure_of(adopt(estate, dry_run)), ErrorCode::kFailed);
    co_await host.protect();
    EXPECT_EQ((co_await adopt(estate)).found, Found::kEmpty);
    EXPECT_TRUE(host.primary->content() == saved);
    co_await expect_sound(estate, host);
  });
}

TEST(StartOver, WaitsUntilABookmarkOfUnshippedWritesIsRestoredOrGivenUp) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await live_a_while(estate, host);
    co_await estate.admin.call_leader("g", CreateBookmarkRequest{.name = "shipped"}, kPatience);
    co_await estate.ship();
    estate.store.objects().clear();
    co_await sleep_for(40s);
    EXPECT_THAT((co_await adopt(estate, true)).losses, testing::IsEmpty());
    co_await host.scribble(10);
    co_await estate.admin.call_leader("g", CreateBookmarkRequest{.name = "kept"}, kPatience);
    EXPECT_EQ(co_await failure_of(adopt(estate)), ErrorCode::kFailed);
    EXPECT_EQ((co_await estate.admin.call_leader("g", ListBookmarksRequest{}, kPatience)).size(), 2U);

    AdoptReport report = co_await await_job(estate.admin, AdoptRequest{.accepted_losses = {"g"}}, kPatience);
    EXPECT_THAT(report.losses["g"], testing::EndsWith("before g@kept"));
    co_await expect_sound(estate, host);
  });
}

TEST(StartOver, IsFinishedByAskingAgain) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await live_a_while(estate, host);
    estate.store.objects().clear();
    co_await sleep_for(30s);
    estate.store.observe(
        [&](const std::string&, const std::optional<Bytes>&) { estate.store.faults().down = true; });
    EXPECT_TRUE(co_await failure_of(adopt(estate)));
    estate.store.observe({});
    estate.store.faults().down = false;
    co_await host.scribble(10);
    EXPECT_EQ((co_await adopt(estate)).found, Found::kEmpty);
    co_await expect_sound(estate, host);
  });
}

TEST(StartOver, KeepsHistoryThatHasOnlyLostItsLabelsAndCatalogues) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const Timestamp early = co_await live_a_while(estate, host);
    const Bytes before = co_await estate.restore(early);
    std::erase_if(estate.store.objects(), [](const auto& object) {
      return object.first.starts_with("owners/") || object.first.starts_with("catalogues/");
    });
    co_await sleep_for(30s);
    EXPECT_EQ((co_await adopt(estate)).found, Found::kUnlabelled);
    co_await expect_sound(estate, host);
    EXPECT_TRUE(co_await estate.restore(early) == before);
  });
}

}  // namespace
}  // namespace varve::splitter
