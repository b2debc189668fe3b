#include "history/diff.h"

#include "history/differences.h"
#include "node/collect/jobs.h"
#include "reader.h"

namespace varve {
namespace {

struct Snapshot {
  Timestamp time;
  Bytes content;
};

uint8_t byte_at(const Bytes& content, uint64_t offset) {
  return offset < content.size() ? content.view()[offset] : 0;
}

// Enough commits to close several spans, with resizes between them. The last few are not shipped.
Task<std::vector<Snapshot>> age(Estate& estate, TestHost& host) {
  std::vector<Snapshot> snapshots;
  for (int round = 1; round <= 168; ++round) {
    if (round % 37 == 0)
      co_await estate.order(
          {.kind = OrderKind::kResize, .size = (100 * kKiB) + estate.world.below(200 * kKiB)});
    co_await host.make(host.random_change(3 * kKiB));
    if (round < 160) co_await estate.ship();
    if (round % 28 == 0) snapshots.push_back({co_await Estate::moment(), host.primary->content()});
  }
  co_return snapshots;
}

// As when the changes are too many to list. Makes `image`, which is the older moment's, that of the newer.
Task<uint64_t> patch_by_layers(Moment& older, Moment& newer, std::vector<uint8_t>& image) {
  uint64_t patched = 0;
  for (Differences differences(older, newer, {}, {}); !differences.is_done();) {
    Extents cells = (co_await differences.next()).newer;
    for (const Extent& cell : cells) {
      std::fill_n(&image.at(cell.offset), cell.length, 0);
      patched += cell.length;
    }
    std::erase_if(cells, std::mem_fn(&Extent::is_zeros));
    for (const Filled& part : co_await newer.fetch(std::move(cells)))
      copy_bytes(part.content, &image.at(part.spot.offset));
  }
  co_return patched;
}

TEST(Diff, ListsARetiredVolumeAfterThinning) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate, 64 * kKiB);
    host.second_primary = std::make_unique<sim::SimPrimary>(estate.world, 64 * kKiB);
    host.second_primary->tamper(make_write(0, unique_bytes(estate.world, 64 * kKiB)));
    co_await host.protect();
    const auto pin_after = [&](int commits, std::string name) -> Task<> {
      for (; commits > 0; --commits) {
        co_await host.make(make_write(0, estate.noise(512)));
        co_await estate.ship();
      }
      const CreateBookmarkRequest request{.name = std::move(name), .pinned = true};
      co_await estate.admin.call_leader("g", request, 5s);
    };
    co_await pin_after(0, "first");
    co_await pin_after(3, "spare");
    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "w"}, 5s);
    co_await estate.admin.call_leader("g", PinBookmarkRequest{.name = "spare", .pinned = false}, 5s);
    co_await pin_after(200, "second");
    co_await await_job(estate.admin, CollectRequest{}, 15s);
    TestReader reader(estate);
    const auto first = co_await reader.open(std::string("first"));
    const auto second = co_await reader.open(std::string("second"));
    uint64_t retired_bytes = 0;
    co_await diff(*first, *second, {}, [&](VolumeId volume, Range range) {
      if (!second->volumes().contains(volume)) retired_bytes += range.length;
    });
    EXPECT_EQ(retired_bytes, 64 * kKiB);
  };
  simulate(body, {.keep_all = 1s, .keep = {}}, 1);
}

TEST(Diff, CoversAResizeAndSkipsWhatWasWrittenAgain) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, 64 * kKiB);
    co_await host.protect();
    const Bytes content = estate.noise(64 * kKiB);
    co_await host.make(make_write(0, content));
    TestReader reader(estate);
    const auto before = co_await reader.open(Latest{});
    co_await estate.ship();
    co_await host.make(make_write(0, content.slice(0, 32 * kKiB)));
    co_await host.make(make_zero(1030, 600));
    co_await estate.order({.kind = OrderKind::kResize, .size = 60 * kKiB});
    const auto after = co_await reader.open(Latest{});
    std::vector<Range> ranges;
    co_await diff(*before, *after, {}, [&](VolumeId, Range range) { ranges.push_back(range); });
    EXPECT_THAT(ranges, testing::ElementsAre(Range{1030, 600}, Range{60 * kKiB, 4 * kKiB}));
  });
}

TEST(Diff, GivesEverySectorThatDiffersAndNoOtherInAnyMemory) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate, 256 * kKiB);
    co_await host.protect();
    const std::vector<Snapshot> snapshots = co_await age(estate, host);
    TestReader reader(estate);
    for (const auto& [one, other] : {std::pair(0, 5), std::pair(4, 1), std::pair(2, 3), std::pair(3, 3)}) {
      const auto differs = [&](uint64_t at) {
        return byte_at(snapshots[one].content, at) != byte_at(snapshots[other].content, at);
      };
      const auto from = co_await reader.open(snapshots[one].time);
      const auto to = co_await reader.open(snapshots[other].time);
      for (const uint64_t memory : {kKiB, kGiB}) {
        std::vector<bool> is_given(300 * kKiB);
        co_await diff(*from, *to, {.memory = memory}, [&](VolumeId, Range range) {
          std::fill_n(is_given.begin() + static_cast<ptrdiff_t>(range.offset), range.length, true);
        });
        for (uint64_t sector = 0; sector < is_given.size(); sector += kDiffGrain) {
          bool any_differs = false;
          bool any_is_given = false;
          for (uint64_t at = sector; at < sector + kDiffGrain; ++at) {
            if (differs(at) && !is_given[at]) throw Error(ErrorCode::kFailed, "byte {} is left out", at);
            any_differs = any_differs || differs(at);
            any_is_given = any_is_given || is_given[at];
          }
          EXPECT_EQ(any_is_given, any_differs) << sector;
        }
      }
    }
  };
  simulate(body, {}, 2);
}

TEST(Differences, AreFoundFromTheLayersAlone) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate, 256 * kKiB);
    co_await host.protect();
    co_await host.make(make_write(0, unique_bytes(estate.world, 256 * kKiB)));
    const std::vector<Snapshot> snapshots = co_await age(estate, host);
    TestReader reader(estate);
    const auto padded = [](const Bytes& content) {
      std::vector<uint8_t> image(300 * kKiB);
      copy_bytes(content, image.data());
      return image;
    };
    for (size_t one = 0; one < snapshots.size(); ++one) {
      const auto older = co_await reader.open(snapshots[one].time);
      for (size_t other = one; other < snapshots.size(); ++other) {
        const auto newer = co_await reader.open(snapshots[other].time);
        std::vector<uint8_t> image = padded(snapshots[one].content);
        EXPECT_EQ(co_await patch_by_layers(*older, *newer, image) == 0, one == other);
        EXPECT_TRUE(image == padded(snapshots[other].content)) << one << " to " << other;
        if (one >= 2) EXPECT_TRUE(co_await newer->scan_since(older->position(), {})) << "it lacks layers";
      }
    }
  };
  simulate(body, {}, 2);
}

TEST(SectorSums, DoNotDependOnWhereTheBytesWereCut) {
  sim::World world;
  world.run([&]() -> Task<> {
    const Extent range{.volume = {1}, .offset = 1001, .length = 4 * kKiB};
    const Bytes one = unique_bytes(world, range.length);
    for (uint64_t flipped = 0; flipped < range.length; flipped += 97) {
      std::vector<uint8_t> other(one.view().begin(), one.view().end());
      other[flipped] ^= 0x80;
      SectorSums sums({range});
      for (const auto& [side, is_negative] : {std::pair(one, true), std::pair(Bytes(other), false)}) {
        const uint64_t cut = 1 + world.below(range.length - 1);
        sums.add({{range.volume, range.offset + cut}, side.slice(cut)}, is_negative);
        sums.add({range.first(), side.slice(0, cut)}, is_negative);
      }
      std::vector<Range> found;
      sums.for_each_difference([&](VolumeId, Range sector) { found.push_back(sector); });
      const Range sector{(range.offset + flipped) / kDiffGrain * kDiffGrain, kDiffGrain};
      EXPECT_THAT(found, testing::ElementsAre(sector.within({range.offset, range.length})));
    }
    co_return;
  });
}

}  // namespace
}  // namespace varve
