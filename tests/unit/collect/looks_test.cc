// How the last looks of a collection are shared among the nodes.
#include <gmock/gmock.h>

#include "clients/s3/forwarding_store.h"
#include "node/collect/pace.h"
#include "node/collect/verdicts.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

constexpr Duration kPeriod = 2min;

// Notes what it is asked to verify, and fails while `fails` is set.
class CountingStore : public ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  Task<std::vector<ListedObject>> verify_in_place(std::vector<std::string> keys) override {
    co_await sleep_for(1s);
    if (std::exchange(fails, false)) throw Error(ErrorCode::kUnavailable, "the store is down");
    verified.insert(verified.end(), keys.begin(), keys.end());
    co_return co_await ForwardingStore::verify_in_place(std::move(keys));
  }

  std::vector<std::string> verified;
  bool fails = false;
};

TEST(Verdicts, EachPackIsVerifiedOnceHoweverManyAskAndWhicheverOfThemFails) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    store.faults().verifies_in_place = true;
    co_await site.create("g");
    ObjectSet packs;
    std::vector<std::string> keys;
    for (uint64_t round = 0; round < 4; ++round) {
      for (const auto& [key, content] : co_await added_by(site.fill("g", round), store, "packs/"))
        packs.add(parse_pack_key(keys.emplace_back(key)).value());
    }
    store.damage(keys.front(), 100);
    const auto direct = store.attach();
    CountingStore counting(*direct);
    counting.fails = true;
    Verdicts verdicts({counting, site.key});
    size_t failures = 0;
    co_await parallel_for(8, 8, [&](size_t) -> Task<> {
      try {
        const IntactPacks intact = co_await verdicts.find_intact(packs);
        EXPECT_EQ(intact.size(), keys.size() - 1);
        EXPECT_FALSE(intact.contains(parse_pack_key(keys.front()).value()));
      } catch (const Error&) {
        ++failures;
      }
    });
    EXPECT_EQ(failures, 1U);
    EXPECT_THAT(counting.verified, testing::UnorderedElementsAreArray(keys));
  });
}

// Each group's first point of a period needs a pack that rots, and the moment after it does not.
TEST(Looks, KeepAWholePointOfEveryGroupWhicheverNodeDiesAmidThem) {
  for (const int fatal : {0, 1, 2}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      SCOPED_TRACE(fatal);
      store.faults().verifies_in_place = true;
      const std::vector<std::string> groups = {"a", "b", "c"};
      std::map<std::string, Bytes> rotten;
      for (const std::string& group : groups) {
        co_await site.create(group, {.keep_all = 5min, .keep = {{kPeriod, 24h}}});
        rotten.merge(co_await added_by(site.fill(group, group[0]), store, "packs/"));
      }
      co_await site.collect();
      co_await site.forget_released_records();
      co_await sleep_for(2 * kPeriod - runtime().wall_time().time_since_epoch() % kPeriod + 1s);
      const Timestamp begun = runtime().wall_time() - 1s;
      std::vector<KnownPoint> points;
      for (const std::string& group : groups) points.push_back(co_await site.fill(group, 2 * group[0]));
      co_await sleep_for(kPeriod);
      for (const std::string& group : groups) co_await site.write(group, 0, noise(kKiB, 3));
      co_await sleep_for(6min);
      for (const std::string& group : groups) co_await site.ship(group);
      for (const auto& [key, content] : rotten) store.damage(key, 100);

      int verifyings = 0;
      const Promise<std::string> victim;
      site.hook = [&](Request request) -> Task<> {
        if (request.is_done || !request.what.starts_with("verify ") || ++verifyings != fatal) co_return;
        victim.set(request.node);
        co_await sleep_for(1s);
      };
      Scope killing;
      killing.spawn([&]() -> Task<> {
        const std::string node = co_await victim.get();
        site.kill(node);
        co_await sleep_for(20s);
        site.start(node);
      });
      co_await failure_of(site.collect());
      EXPECT_GE(verifyings, 2);
      co_await sleep_for(30s);
      site.hook = {};
      co_await site.check();
      co_await site.collect();

      const auto direct = store.attach();
      const Bucket bucket{*direct, site.key};
      for (KnownPoint& point : points) {
        const Retention kept =
            co_await load_retention(bucket, (co_await find_catalogue(bucket, point.group)).timeline);
        EXPECT_GT(kept.all_since, begun + kPeriod);
        const auto whole = std::ranges::upper_bound(kept.points, begun);
        EXPECT_TRUE(whole != kept.points.end() && *whole < begun + kPeriod);
        if (whole == kept.points.end()) continue;
        point.time = *whole;
        co_await site.expect_exact(point);
      }
    });
  }
}

TEST(Thinning, IsDueOnceADayAndAtOnceIfItIsBehindOrTheClockIsWrong) {
  const Timestamp midnight(20'000 * 24h);
  const Timestamp all_since = midnight - 72h + 10min;
  EXPECT_FALSE(is_thinning_due(72h, all_since, midnight + 23h));
  EXPECT_TRUE(is_thinning_due(72h, all_since, midnight + 24h));
  EXPECT_TRUE(is_thinning_due(72h, all_since - 1h, midnight + 1h));
  EXPECT_TRUE(is_thinning_due(72h, all_since, midnight - 1h));
  EXPECT_TRUE(is_thinning_due(1h, all_since, midnight + 1h)) << "keep_all was shortened";
  EXPECT_TRUE(is_thinning_due(0s, all_since, midnight));
}

TEST(Thinning, GathersRoutinelyForAThirdOfKeepAllButNotOnOrderOrWithoutTiers) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    constexpr Duration kKeepAll = 90s;
    store.faults().verifies_in_place = true;
    co_await site.collect_by_itself();
    co_await site.create("tiered", {.keep_all = kKeepAll, .keep = {{10s, 24h}}});
    co_await site.create("plain", {.keep_all = kKeepAll, .keep = {}});
    std::map<std::string, std::set<Timestamp>> thinnings;
    const auto note = [&](std::string group) -> Task<Duration> {
      const Catalogue catalogue = co_await site.admin.call_any(CatalogueRequest{group}, kPatience);
      thinnings[group].insert(catalogue.timeline.all_since);
      co_return runtime().wall_time() - kKeepAll - catalogue.timeline.all_since;
    };
    const Instant began = now();
    for (uint64_t round = 0; now() < began + (3 * kKeepAll); ++round, co_await sleep_for(2s)) {
      for (const std::string group : {"tiered", "plain"}) {
        co_await site.write(group, 0, noise(8 * kKiB, round));
        if (now() > began + kKeepAll) EXPECT_LT(co_await note(group), kKeepAll / 3 + 20s);
      }
    }
    EXPECT_THAT(thinnings["tiered"].size(), testing::AllOf(testing::Ge(6U), testing::Le(9U)));
    EXPECT_GE(thinnings["plain"].size(), 15U);
    for (int order = 0; order < 3; ++order, co_await sleep_for(7s)) {
      co_await site.collect();
      EXPECT_LT(co_await note("tiered"), 6s);
    }
  });
}

}  // namespace
}  // namespace varve::rig
