#include "estate.h"
#include "node/link/downlink.h"

namespace varve {
namespace {

using ReducerTest = Estate;

TEST_F(ReducerTest, WritesOfEverySizeComeBack) {
  world_.run([&]() -> Task<> {
    std::vector<HostWrite> writes;
    for (const size_t size : {0, 1, 11, 127, 128, 4096, 65535, 65537, 262144, 262145, 9'000'001}) {
      writes.push_back(write_at(size, noise(size, size), size % 3));
      writes.push_back(write_at(size, Content(size, 0)));
      writes.push_back(write_at(size, Content(size, 'x')));
    }
    const auto node = start_node(&index_);
    co_await expect_exact(co_await ship(*node, writes));
    co_await expect_exact(co_await ship(*node, {}));
  });
}

TEST_F(ReducerTest, ZerosNeedNoPack) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(&index_);
    const Shipped zeros = co_await ship(*node, {write_at(0, Content(kMiB))});
    EXPECT_TRUE(zeros.packs.empty());
    co_await expect_exact(zeros);
  });
}

TEST_F(ReducerTest, NoiseGrowsByUnderHalfAPercent) {
  world_.run([&]() -> Task<> {
    std::vector<HostWrite> writes;
    for (uint64_t i = 0; i < 2048; ++i) writes.push_back(write_at(i * 7919 * 4096, noise(4096, i)));
    const auto node = start_node(&index_);
    EXPECT_LT((co_await ship(*node, writes)).uploaded, 8 * kMiB * 1005 / 1000);
  });
}

TEST_F(ReducerTest, ShiftedDataIsFoundOnThisNodeAndOnOthers) {
  world_.run([&]() -> Task<> {
    Content content = noise(8 * kMiB, 1);
    const auto first = start_node(&index_);
    const auto second = start_node(&index_);
    const Shipped original = co_await ship(*first, {write_at(0, content)});
    for (Reducer* node : {first.get(), second.get()}) {
      content.insert(content.begin() + 1000, 17, 'x');
      const Shipped again = co_await ship(*node, {write_at(kGiB, content, 2)});
      EXPECT_LT(again.uploaded, content.size() / 20);
      EXPECT_TRUE(again.leans_on.contains(original.packs[0].id));
      co_await expect_exact(again);
    }
  });
}

TEST_F(ReducerTest, BorrowingWaitsForARestoreWhileLagIsShort) {
  world_.run([&]() -> Task<> {
    const std::vector writes{write_at(0, noise(16 * kMiB, 1))};
    co_await ship(*start_node(&index_), writes);
    const auto uploaded = [&](Duration lag, Duration restore_lasts) -> Task<size_t> {
      Downlink downlink(*store_);
      downlink.follow({.background_rate = 1e5, .yields = true});
      for_borrowing_ = &downlink.store(Purpose::kOptional);
      const auto end_restore = [&]() -> Task<> {
        co_await sleep_for(restore_lasts);
        downlink.follow({.background_rate = 200e6});
      };
      Scope restore;
      restore.spawn(end_restore());
      const auto node = start_node(&index_, 256 * kMiB);
      const Instant began = now();
      size_t bytes = 0;
      for (const NewPack& pack : (co_await node->reduce(writes, lag)).packs) bytes += size_of(pack.content);
      EXPECT_LT(now() - began, std::max<Duration>(10s - lag, 0s) + 1s);
      co_return bytes;
    };
    EXPECT_LT(co_await uploaded(1s, 6s), kMiB);
    EXPECT_GT(co_await uploaded(1s, 1h), 8 * kMiB);
    EXPECT_GT(co_await uploaded(20s, 6s), 8 * kMiB);
  });
}

TEST_F(ReducerTest, SingleRowsOfALongNewWriteAreFoundInAnotherOrder) {
  world_.run([&]() -> Task<> {
    constexpr size_t kRow = 200;
    const auto node = start_node(nullptr);
    const Content log = noise(kMiB, 1);
    Content rows;
    for (size_t at = 0; at + kRow < log.size(); at += 20 * kRow)
      rows.insert(rows.begin(), &log[at], &log[at + kRow]);
    const std::vector first{write_at(0, log)};
    const std::vector second{write_at(kGiB, rows)};
    co_await ship(*node, first);
    const Shipped shipped = co_await ship(*node, second);
    EXPECT_LT(shipped.uploaded, rows.size() / 4);
    co_await expect_exact(shipped);
  });
}

TEST_F(ReducerTest, AWrongIndexCostsBytesOnly) {
  world_.run([&]() -> Task<> {
    const auto first = start_node(&index_);
    const PackId other = (co_await ship(*first, {write_at(0, noise(kMiB, 1))})).packs[0].id;
    co_await ship(*first, {write_at(0, noise(kMiB, 2))});
    for (const FrameId lie : {FrameId{other, 0}, FrameId{other, 200}, FrameId{{77, 1}, 0}, FrameId{}}) {
      for (auto& entry : index_.entries) entry.second = lie;
      const auto node = start_node(&index_);
      const Shipped shipped = co_await ship(*node, {write_at(0, noise(kMiB, 2))});
      EXPECT_TRUE(shipped.leans_on.empty());
      co_await expect_exact(shipped);
    }
  });
}

TEST_F(ReducerTest, ADamagedOrUnreachablePackIsNotLeanedOn) {
  world_.run([&]() -> Task<> {
    const std::vector writes{write_at(0, noise(200 * kKiB, 1))};
    const auto first = start_node(&index_);
    const PackId pack = (co_await ship(*first, writes)).packs[0].id;

    bucket_.faults().down = true;
    const Instant began = now();
    const auto second = start_node(&index_);
    EXPECT_TRUE((co_await second->reduce(writes)).leans_on.empty());
    EXPECT_LT(now() - began, 4s);

    bucket_.faults().down = false;
    bucket_.damage(pack_key(pack), 1000);
    const auto third = start_node(&index_);
    co_await expect_exact(co_await ship(*third, writes));
  });
}

TEST_F(ReducerTest, NothingLeansOnAForgottenOrCondemnedPack) {
  world_.run([&]() -> Task<> {
    const std::vector writes{write_at(0, noise(kMiB, 1))};
    const auto first = start_node(&index_);
    const PackId pack = (co_await ship(*first, writes)).packs[0].id;
    co_await ship(*first, writes);  // A copy, which is useless once its base is gone.
    condemned_.insert(pack);
    first->forget(pack);
    const auto second = start_node(&index_);
    EXPECT_TRUE((co_await second->reduce(writes)).leans_on.empty());
    const Shipped again = co_await ship(*first, writes);
    bucket_.objects().erase(pack_key(pack));
    co_await expect_exact(again);
  });
}

// A node that has gone back with its memory fetches a pack of its other self, and then draws that name.
TEST_F(ReducerTest, ForgettingANameForgetsEveryPackThatHadIt) {
  world_.run([&]() -> Task<> {
    const Content content = noise(kMiB, 1);
    const std::vector whole{write_at(0, content)};
    const auto other_self = start_node(&index_);
    const PackId pack = (co_await ship(*other_self, whole)).packs[0].id;
    writers_ = 0;
    const auto node = start_node(&index_);
    const std::vector half{write_at(0, Content(content.begin(), content.begin() + (kMiB / 2)))};
    EXPECT_EQ((co_await node->reduce(half)).packs[0].id, pack);
    condemned_.insert(pack);
    node->forget(pack);
    EXPECT_FALSE((co_await node->reduce(whole)).leans_on.contains(pack));
  });
}

// By the time that the fetch ends, the sweep is over and the pack is no longer listed as condemned.
TEST_F(ReducerTest, APackForgottenWhileItIsFetchedIsNotKept) {
  world_.run([&]() -> Task<> {
    const std::vector writes{write_at(0, noise(kMiB, 1))};
    const auto first = start_node(&index_);
    const PackId pack = (co_await ship(*first, writes)).packs[0].id;
    bucket_.faults().least = bucket_.faults().most = 1s;
    const auto second = start_node(&index_);
    Scope scope;
    scope.spawn([&]() -> Task<> {
      co_await sleep_for(1500ms);
      second->forget(pack);
    });
    EXPECT_TRUE((co_await second->reduce(writes)).leans_on.empty());
  });
}

TEST_F(ReducerTest, NothingLeansOnACancelledCall) {
  world_.run([&]() -> Task<> {
    const std::vector writes{write_at(0, noise(kMiB, 1))};
    for (Duration delay = 1us; delay < 1s; delay = delay * 3 / 2) {
      const auto node = start_node(nullptr, 8 * kMiB);
      const Promise<Reduced> ended;
      Scope scope;
      scope.spawn(deliver(node->reduce(writes), ended));
      co_await sleep_for(delay);
      scope.cancel();
      if (!ended.settled()) co_await expect_exact(co_await ship(*node, writes));
    }
  });
}

// Pages are edited, moved and spliced, in overlapping calls, with caches that hold only some of them.
TEST_F(ReducerTest, AnyHistoryReadsBackFromThePacksThatItNames) {
  const std::vector<std::pair<size_t, uint64_t>> sizes{{64 * kKiB, 0},    {kMiB, 0},
                                                       {16 * kMiB, 0},    {256 * kKiB, 64 * kMiB},
                                                       {kMiB, 64 * kMiB}, {kMiB, 2 * kMiB}};
  for (const auto& size : sizes) {
    const size_t cache_size = size.first;
    std::array disks{sim::SimDisk(world_), sim::SimDisk(world_)};
    world_.run([&]() -> Task<> {
      constexpr size_t kPages = 96;
      constexpr size_t kPage = 8192;
      Content volume = noise(kPages * kPage, cache_size);
      const auto edit = [&] {
        const size_t page = world_.below(1 + world_.below(kPages - 1));
        const auto at = volume.begin() + static_cast<ptrdiff_t>(page * kPage + world_.below(kPage));
        const size_t size = world_.chance(0.8) ? world_.below(40) : world_.below(kPage);
        const auto from = volume.begin() + static_cast<ptrdiff_t>(world_.below((kPages - 1) * kPage));
        const std::array kinds{noise(size, world_.random()), Content(size),
                               Content(from, from + static_cast<ptrdiff_t>(size))};
        std::ranges::copy(kinds.at(world_.below(3)), at);
        const size_t begin = page * kPage + (world_.chance(0.2) ? world_.below(kPage) : 0);
        return write_at(begin, Content(&volume[begin], &volume[begin] + kPage));
      };
      const std::array nodes{start_node(&index_, cache_size, &disks.front(), size.second),
                             start_node(&index_, cache_size, &disks.back(), size.second)};
      std::vector<Shipped> history;
      co_await parallel_for(60, 3, [&](size_t round) -> Task<> {
        std::vector<HostWrite> writes(1 + world_.below(150));
        std::ranges::generate(writes, edit);
        Shipped shipped = co_await ship(*nodes.at(round / 20 % 2), writes);
        history.push_back(std::move(shipped));
      });
      for (const Shipped& shipped : history) co_await expect_exact_from_what_it_names(shipped, cache_size);
    });
  }
}

}  // namespace
}  // namespace varve
