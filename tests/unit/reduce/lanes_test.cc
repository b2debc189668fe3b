#include "base/runtime/event_loop.h"
#include "base/runtime/scope.h"
#include "estate.h"

namespace varve {
namespace {

constexpr size_t kPage = 8 * kKiB;
constexpr size_t kPages = 32;
constexpr size_t kVolume = kPages * kPage;
constexpr uint64_t kGroups = 6;

class LanesTest : public Estate {
 protected:
  using Writes = std::vector<HostWrite>;

  // The calls overlap, as those of a node that is behind do.
  Task<std::vector<Shipped>> ship_all(Reducer& node, std::vector<Writes> batches) {
    std::vector<Shipped> shipped(batches.size());
    co_await parallel_for(batches.size(), 5,
                          [&](size_t i) -> Task<> { shipped[i] = co_await ship(node, batches[i]); });
    for (const Shipped& one : shipped) co_await expect_exact_from_what_it_names(one);
    co_return shipped;
  }

  static Writes one_for_each_group(const std::function<Content(uint64_t group)>& content) {
    Writes writes;
    for (uint64_t group = 1; group <= kGroups; ++group) writes.push_back(write_at(0, content(group), group));
    return writes;
  }

  // Each group edits pages of its own, and now and then takes one from another group.
  static std::vector<Writes> edits(size_t batches) {
    std::mt19937_64 random(batches);
    Content volumes = noise(kGroups * kVolume, 1);
    const auto edit = [&] {
      const size_t page = random() % (kGroups * kPages);
      uint8_t* at = &volumes[page * kPage];
      if (random() % 64 == 0) std::memmove(at, &volumes[random() % (kGroups * kPages) * kPage], kPage);
      std::ranges::copy(noise(random() % 400, random()), at + (random() % (kPage - 400)));
      return write_at(page % kPages * kPage, Content(at, at + kPage), 1 + (page / kPages));
    };
    std::vector<Writes> all(batches, Writes(100));
    for (Writes& writes : all) std::ranges::generate(writes, edit);
    return all;
  }
};

TEST_F(LanesTest, OnlyANodeThatIsBehindPaysForMorePacks) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr, 16 * kMiB);
    uint64_t seed = 0;
    const auto fresh = [&] { return one_for_each_group([&](uint64_t) { return noise(kVolume, ++seed); }); };
    EXPECT_EQ((co_await ship(*node, fresh())).packs.size(), 1U);
    const std::vector batches{fresh(), fresh()};
    EXPECT_EQ((co_await ship_all(*node, batches))[0].packs.size(), kGroups);
  });
}

TEST_F(LanesTest, NewDataThatReachesAllGroupsAtOnceIsStoredOnce) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    const std::vector<Writes> batches{one_for_each_group([](uint64_t) { return noise(kMiB, 1); }),
                                      {write_at(0, noise(kMiB, 1), kGroups + 1)}};
    const auto shipped = co_await ship_all(*node, batches);
    EXPECT_GT(shipped[0].packs.size(), 1U);
    EXPECT_LT(shipped[0].uploaded + shipped[1].uploaded, kMiB + (kMiB / 20));
  });
}

// No anchor survives these changes, so only its address leads a page to its last version.
TEST_F(LanesTest, AGroupFindsWhatItWroteInABatchThatIsStillBeingMatched) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr, 16 * kMiB);
    const auto changed = [](uint64_t group) {
      Content content = noise(kVolume, group);
      for (size_t at = 0; at < kVolume; at += 120) ++content[at];
      return content;
    };
    const std::vector batches{one_for_each_group([](uint64_t group) { return noise(kVolume, group); }),
                              one_for_each_group(changed)};
    const auto shipped = co_await ship_all(*node, batches);
    EXPECT_LT(shipped[1].uploaded, shipped[0].uploaded / 10);
  });
}

TEST_F(LanesTest, ACallLeansOnlyOnEarlierOnesAndNamesThemHoweverLittleTheCacheHolds) {
  for (const size_t cache_size : {64 * kKiB, kMiB, 8 * kMiB}) {
    sim::SimDisk disk(world_);
    world_.run([&]() -> Task<> {
      const auto node = start_node(nullptr, cache_size, &disk, 16 * kMiB);
      std::set<PackId> earlier;
      size_t leaning = 0;
      for (const Shipped& one : co_await ship_all(*node, edits(30))) {
        EXPECT_TRUE(std::ranges::includes(earlier, one.leans_on));
        leaning += one.leans_on.size();
        for (const NewPack& pack : one.packs) earlier.insert(pack.id);
      }
      EXPECT_GT(leaning, 0U);
    });
  }
}

TEST_F(LanesTest, APackThatIsForgottenAtAnyMomentOfItsBuildingServesNoLaterCall) {
  world_.run([&]() -> Task<> {
    const std::vector writes{write_at(0, noise(kVolume, 1))};
    for (Duration delay = 1us; delay < 10ms; delay = delay * 3 / 2) {
      PackId last{1};
      Signal drawn;
      const auto draw = [&] {
        drawn.notify();
        return PackId{last.writer, ++last.serial};
      };
      Reducer node(*store_, key_, nullptr, {.next_pack = draw, .cache_size = 8 * kMiB});
      Scope scope;
      scope.spawn(deliver(node.reduce(writes), Promise<Reduced>()));
      co_await drawn.wait();
      co_await sleep_for(delay);
      node.forget(last);
      EXPECT_TRUE((co_await node.reduce(writes)).leans_on.empty());
    }
  });
}

// scripts/races runs this under ThreadSanitizer.
TEST_F(LanesTest, RealThreadsShareACacheThatKeepsDroppingFrames) {
  const std::vector<Writes> batches = edits(120);
  std::vector<Shipped> shipped(batches.size());
  EventLoop().run([&]() -> Task<> {
    const auto node = start_node(nullptr, 2 * kMiB);
    co_await parallel_for(batches.size(), 5, [&](size_t i) -> Task<> {
      shipped[i] = {co_await node->reduce(batches[i]), batches[i]};
      if (i % 10 == 0) node->forget(shipped[i].packs[0].id);
    });
  });
  world_.run([&]() -> Task<> {
    for (const Shipped& one : shipped) {
      for (const NewPack& pack : one.packs)
        co_await store_->put(pack_key(pack.id), pack.content, Urgency::kData);
      co_await expect_exact_from_what_it_names(one);
    }
  });
}

}  // namespace
}  // namespace varve
