#include "history/restore.h"

#include "reader.h"
#include "unit/splitter/collision.h"

namespace varve {
namespace {

// Keeps only what a power cut would: the image as of the last reached().
class MemoryTarget : public RestoreTarget {
 public:
  explicit MemoryTarget(size_t size) : image(size, 0xee) {}

  void expect(uint64_t /*bytes*/) override {}

  Task<> write(std::vector<Filled> parts) override {
    co_await sleep_for(Duration(runtime().random() % 2'000'000'000));
    for (const Filled& part : parts) {
      std::ranges::copy(part.content.view(), &image[part.spot.offset]);
      written += part.content.size();
    }
  }

  Task<> zero(Extents holes) override {
    for (const Extent& hole : holes) std::fill_n(&image[hole.offset], hole.length, 0);
    co_return;
  }

  Task<std::vector<uint64_t>> checksums(Extents extents) override {
    std::vector<uint64_t> sums;
    for (const Extent& extent : extents)
      sums.push_back(checksum(ByteView(image).subspan(extent.offset, extent.length)));
    co_return sums;
  }

  Task<> reached(Piece piece) override {
    done = piece;
    if (cuts_power) throw Error(ErrorCode::kFailed, "power cut");
    co_return;
  }

  std::vector<uint8_t> image;
  uint64_t written = 0;
  std::optional<Piece> done;
  bool cuts_power = false;
};

Task<uint64_t> restore_in_small_steps(Estate& estate, Moment& moment, MemoryTarget& target) {
  sim::SimDisk disk(estate.world);
  const auto scratch = co_await disk.open("extents");
  RestoreOptions options{
      .resume_after = target.done, .batch_bytes = 32 * kKiB, .batches_in_flight = 4, .extents_in_memory = 16};
  for (const auto& [id, shape] : moment.volumes()) options.volumes.insert(id);
  co_return co_await restore(moment, target, *scratch, std::move(options));
}

TEST(Restore, GoesOnAfterAPowerCutWhileItsTailIsShipped) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    for (int round = 0; round < 4; ++round) {
      co_await estate.ship();
      co_await host.scribble(round < 3 ? 130
                                       : 20);  // A short tail, so that the cut comes well into the packs.
    }
    TestReader reader(estate);
    const auto moment = co_await reader.open(Latest{});
    MemoryTarget target(splitter::kSize);
    target.cuts_power = true;
    EXPECT_EQ(co_await failure_of(restore_in_small_steps(estate, *moment, target)), ErrorCode::kFailed);

    co_await estate.ship();
    target.cuts_power = false;
    target.written = 0;
    TestReader later(estate, false);
    const uint64_t total =
        co_await restore_in_small_steps(estate, *co_await later.open(moment->mark().time), target);
    EXPECT_TRUE(Bytes(target.image) == host.primary->content());
    EXPECT_LT(target.written, total);
  });
}

TEST(Restore, ThatGoesOnKeepsNoChanceMatch) {
  const auto [right, wrong] = colliding_pages();
  const auto body = [&](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.volume().write(0, right);
    co_await host.volume().write(kMiB, unique_bytes(estate.world, 8 * kKiB));
    co_await estate.ship();
    TestReader reader(estate);
    MemoryTarget target(splitter::kSize);
    std::ranges::copy(host.primary->content().view(), target.image.begin());
    std::ranges::copy(wrong.view(), target.image.begin());
    target.done = Piece{.pack = {UINT64_MAX, 0}};
    co_await restore_in_small_steps(estate, *co_await reader.open(Latest{}), target);
    EXPECT_TRUE(Bytes(target.image) == host.primary->content());
    EXPECT_EQ(target.written, right.size());
  };
  simulate(body, {}, 1);
}

// As when etcd stops answering in between, and the store's catalogue is behind.
TEST(Restore, GoesOnFromAnOlderCatalogueThanItBeganWith) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await estate.ship();
    co_await host.scribble(100);
    TestReader reader(estate);
    const auto moment = co_await reader.open(Latest{});
    MemoryTarget target(splitter::kSize);
    target.done = Piece{.pack = {0, 2}};  // After the journals, and before every pack.
    co_await restore_in_small_steps(estate, *moment, target);
    EXPECT_TRUE(Bytes(target.image) == host.primary->content());
  });
}

TEST(Restore, FetchesNothingTwice) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    for (int round = 0; round < 4; ++round) {
      co_await host.scribble(100);
      co_await estate.ship();
    }
    co_await host.stop();
    estate.machines.clear();
    const uint64_t before = estate.store.counters().downloaded_bytes;
    TestReader reader(estate, false);
    MemoryTarget target(splitter::kSize);
    co_await restore_in_small_steps(estate, *co_await reader.open(Latest{}), target);
    EXPECT_TRUE(Bytes(target.image) == host.primary->content());
    EXPECT_LT(estate.store.counters().downloaded_bytes - before, estate.store.stored_bytes() * 5 / 4);
  });
}

TEST(Restore, SkipsWhatIsDeadInFramesOfIncompressibleData) {
  const auto body = [](Estate& estate) -> Task<> {
    constexpr uint64_t kVolume = 4 * kMiB;
    constexpr uint64_t kPage = 8 * kKiB;
    TestHost host(estate, kVolume);
    co_await host.protect();
    // Each round leaves one page of the last alive, which is a part of a piece.
    for (uint64_t round = 0; round < 8; ++round) {
      const uint64_t kept = round * 40 * kPage;
      co_await host.make(make_write(kept + kPage, unique_bytes(estate.world, kMiB)));
      if (round > 0) co_await host.make(make_zero(kept - (38 * kPage), 39 * kPage));
      co_await estate.ship();
    }
    estate.machines.clear();
    const auto fetched_by_a_restore = [&]() -> Task<uint64_t> {
      const uint64_t before = estate.store.counters().downloaded_bytes;
      TestReader reader(estate, false);
      MemoryTarget target(kVolume);
      co_await restore_in_small_steps(estate, *co_await reader.open(Latest{}), target);
      EXPECT_TRUE(Bytes(target.image) == host.primary->content());
      co_return estate.store.counters().downloaded_bytes - before;
    };
    EXPECT_GT(estate.store.stored_bytes(), 8 * kMiB);
    EXPECT_LT(co_await fetched_by_a_restore(), 2 * kMiB);
  };
  simulate(body, {}, 2);
}

TEST(Restore, KeepsWhatItFetchedAheadOfASlowTarget) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate, 24 * kMiB);
    co_await host.protect();
    for (uint64_t at = 0; at < 24 * kMiB; at += 128 * kKiB) {
      co_await host.make(make_write(at, unique_bytes(estate.world, 128 * kKiB)));
      co_await estate.ship();
    }
    estate.machines.clear();
    const uint64_t before = estate.store.counters().downloaded_bytes;
    Archive archive({*estate.admin_store, {}}, 12 * kMiB);
    Source source(archive, "g");
    const auto moment = co_await Moment::open(source, {co_await resolve_point(source, Latest{})});
    MemoryTarget target(24 * kMiB);
    co_await restore_in_small_steps(estate, *moment, target);
    EXPECT_TRUE(Bytes(target.image) == host.primary->content());
    EXPECT_LT(estate.store.counters().downloaded_bytes - before,
              24 * kMiB * 13 / 10);  // With the packs' tails.
  };
  simulate(body, {}, 1);
}

}  // namespace
}  // namespace varve
