#include "base/runtime/scope.h"
#include "encoders.h"
#include "estate.h"
#include "node/collect/hollow.h"
#include "node/collect/trace.h"
#include "node/reduce/block_search.h"
#include "node/reduce/unfolder.h"

namespace varve {
namespace {

using namespace encoders;

std::vector<HostWrite> writes_of(ByteView file, uint64_t address, size_t size) {
  std::vector<HostWrite> writes;
  for (size_t at = 0; at < file.size(); at += size) {
    const ByteView part = file.subspan(at, std::min(size, file.size() - at));
    writes.push_back(write_at(address + at, {part.begin(), part.end()}));
  }
  return writes;
}

class EachKind : public Estate, public testing::WithParamInterface<Kind> {
 protected:
  const Content text_ = rows(700 * kKiB, 1);
  const Content file_ = table_of(text_, GetParam().block_size, GetParam().encode);
};

INSTANTIATE_TEST_SUITE_P(Folds, EachKind, testing::ValuesIn(kKinds),
                         [](const auto& info) { return info.param.name; });

TEST_P(EachKind, CostsLittleOnceItsTextIsStoredThoughItComesInShuffledPages) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(&index_);
    co_await ship(*node, writes_of(text_, 0, kMiB));
    std::vector<HostWrite> writes = writes_of(file_, kGiB, 4 * kKiB);
    std::ranges::shuffle(writes, std::mt19937(1));
    const Shipped shipped = co_await ship(*node, writes);
    EXPECT_LT(shipped.uploaded, file_.size() / 15);
    co_await expect_exact_from_what_it_names(shipped);
  });
}

TEST_P(EachKind, CostsLittleBesideItsTextInOneBatch) {
  world_.run([&]() -> Task<> {
    std::vector<HostWrite> writes = writes_of(text_, 0, 20 * kKiB);
    const size_t alone = (co_await ship(*start_node(nullptr), writes)).uploaded;
    std::ranges::move(writes_of(file_, kGiB, kMiB), std::back_inserter(writes));
    const Shipped shipped = co_await ship(*start_node(nullptr), writes);
    EXPECT_LT(shipped.uploaded, alone + (file_.size() / 15));
    co_await expect_exact_from_what_it_names(shipped);
  });
}

TEST_P(EachKind, ServesAsABaseForItsTextOnAnotherNode) {
  world_.run([&]() -> Task<> {
    const auto first = start_node(&index_);
    co_await expect_exact(co_await ship(*first, writes_of(file_, 0, kMiB)));
    co_await sleep_for(1s);
    const Shipped shipped = co_await ship(*start_node(&index_), writes_of(text_, kGiB, kMiB));
    EXPECT_LT(shipped.uploaded, file_.size() / 15);
    co_await expect_exact_from_what_it_names(shipped);
  });
}

TEST_P(EachKind, ComesBackExactlyHoweverItIsDamagedAndRewritten) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    std::mt19937 random(2);
    Content file(file_.begin(), file_.begin() + (100 * kKiB));
    for (int round = 0; round < 6; ++round) {
      std::vector<HostWrite> writes = writes_of(file, 0, 1 + (random() % 50'000));
      for (int flip = 0; flip < 3; ++flip) file[random() % file.size()] ^= 1 << (random() % 8);
      std::ranges::move(writes_of(file, 0, kMiB), std::back_inserter(writes));
      writes.back().is_refresh = round == 3;
      co_await expect_exact_from_what_it_names(co_await ship(*node, writes));
    }
  });
}

TEST_P(EachKind, StandsInForRefoldingOnlyAsItWasMade) {
  world_.run([&]() -> Task<> {
    const std::vector<HostWrite> writes = writes_of(file_, 0, kMiB);
    const std::vector<FoundFold> found = co_await Unfolder(64 * kMiB).unfold(writes, {});
    const fold::Unfolded& made = found.at(0).unfolded;
    fold::ProvedFolds proved;
    proved.add(made);
    fold::Predictors predictors;
    EXPECT_TRUE(std::ranges::equal(proved.refold(made.content, made.text_length, made.length),
                                   refold(made.content, made.text_length, made.length, predictors)));
    Content changed(made.content.view().begin(), made.content.view().end());
    changed.back() ^= 1;
    EXPECT_THROW(proved.refold(changed, made.text_length, made.length), Error);
    EXPECT_THROW(proved.refold(made.content, made.text_length - 1, made.length), Error);
    EXPECT_THROW(proved.refold(made.content, made.text_length, made.length + 1), Error);
  });
}

TEST_P(EachKind, ReadsBackOnANodeThatIsBehind) {
  world_.run([&]() -> Task<> {
    const auto node = start_node(nullptr);
    std::array<Shipped, 3> batches;
    co_await parallel_for(batches.size(), batches.size(), [&](size_t i) -> Task<> {
      batches.at(i) = co_await ship(*node, writes_of(file_, i * kGiB, 64 * kKiB));
    });
    for (const Shipped& shipped : batches) EXPECT_FALSE(shipped.is_wrong);
    co_await expect_exact(batches.back());
  });
}

class Folds : public Estate {};

TEST_F(Folds, AGzipFileIsFollowedAcrossExtentsAndBatches) {
  world_.run([&]() -> Task<> {
    const Content text = rows(2 * kMiB, 3);
    const Content file = deflated(kGzip, 6)(text);
    const auto node = start_node(nullptr);
    co_await ship(*node, writes_of(text, 0, kMiB));
    const auto extent = [&](size_t from, size_t until, uint64_t address) {
      return write_at(address, {&file[from], file.data() + until});
    };
    const size_t fifth = file.size() / 5 / 4096 * 4096;
    HostWrite half_full = extent(2 * fifth, (3 * fifth) + 100, 3 * kGiB);
    Content padded(half_full.content.view().begin(), half_full.content.view().end());
    padded.resize(fifth + 4096);
    const std::vector first{extent(0, fifth, 5 * kGiB), write_at((5 * kGiB) + fifth, noise(200 * kKiB, 1)),
                            write_at(3 * kGiB, padded), extent(fifth, 2 * fifth, 2 * kGiB),
                            write_at((2 * kGiB) - 4096, rows(4096, 4))};
    const std::vector second{extent(3 * fifth, 4 * fifth, (3 * kGiB) + fifth),
                             extent(4 * fifth, file.size(), kGiB)};
    const Shipped one = co_await ship(*node, first);
    const Shipped two = co_await ship(*node, second);
    EXPECT_LT(one.uploaded, (200 * kKiB) + (fifth / 2));
    EXPECT_LT(two.uploaded, fifth / 10);
    co_await expect_exact(one);
    co_await expect_exact_from_what_it_names(two);
  });
}

TEST_F(Folds, AGzipFileIsFollowedThroughAPartThatCameABatchEarly) {
  world_.run([&]() -> Task<> {
    const Content text = rows(3 * kMiB, 3);
    const Content file = deflated(kGzip, 6)(text);
    const auto node = start_node(nullptr);
    co_await ship(*node, writes_of(text, 0, kMiB));
    std::vector<HostWrite> parts = writes_of(file, kGiB, 128 * kKiB);
    std::swap(parts[1], parts[2]);
    const Shipped one = co_await ship(*node, {parts.begin(), parts.begin() + 2});
    const Shipped two = co_await ship(*node, {parts.begin() + 2, parts.end()});
    EXPECT_LT(two.uploaded, file.size() / 30);
    co_await expect_exact(one);
    co_await expect_exact_from_what_it_names(two);
  });
}

TEST_F(Folds, AGzipFileIsFollowedPastWhateverLiesBehindItsFirstExtent) {
  world_.run([&]() -> Task<> {
    const Content text = rows(kMiB, 3);
    const Content file = deflated(kGzip, 6)(text);
    for (size_t split = 16 * kKiB; split < 200 * kKiB; split += 20 * kKiB) {
      for (const Content& neighbour : {text, file}) {
        const auto node = start_node(nullptr);
        co_await ship(*node, writes_of(text, 0, kMiB));
        const std::vector writes{write_at(3 * kGiB, {&file[split], file.data() + file.size()}),
                                 write_at(kGiB, {file.data(), &file[split]}),
                                 write_at(kGiB + split, neighbour)};
        EXPECT_LT((co_await ship(*node, writes)).uploaded, file.size() / 20) << split;
      }
    }
  });
}

TEST_F(Folds, HollowingKeepsAllOfAFoldThatAPageNeedsAndNoOther) {
  world_.run([&]() -> Task<> {
    const Content file = table_of(rows(2 * kMiB, 4), 4100, encoders::snappy);
    Shipped shipped = co_await ship(*start_node(nullptr), writes_of(file, 0, 4 * kKiB));
    shipped.writes = {shipped.writes[100]};
    shipped.recipes = {shipped.recipes[100]};
    Marks needed(kMiB, 0);
    needed.add(shipped.recipes[0]);
    const PackId pack = shipped.packs.at(0).id;
    const auto fetched = co_await HollowPack::fetch({*store_, key_}, pack, 0);
    const Chain hollowed = co_await fetched.value().hollow(*needed.cells(pack));
    EXPECT_LT(size_of(hollowed), shipped.uploaded / 5);
    co_await store_->put(pack_key(pack), hollowed, Urgency::kData);
    co_await expect_exact(shipped);
  });
}

TEST_F(Folds, ATraceReachesTheBasesOfAFoldsText) {
  world_.run([&]() -> Task<> {
    const Content text = rows(kMiB, 5);
    const auto node = start_node(nullptr);
    const PackId base = (co_await ship(*node, writes_of(text, 0, kMiB))).packs.at(0).id;
    Shipped shipped = co_await ship(*node, writes_of(table_of(text, 4100, counted_lz4), kGiB, 4 * kKiB));
    shipped.writes = {shipped.writes[50]};
    shipped.recipes = {shipped.recipes[50]};
    Marks named(kMiB, 0);
    named.add(shipped.recipes[0]);
    const Bucket bucket{*store_, key_};
    FrameSource frames(bucket, 64 * kMiB, Urgency::kData);
    const Trace trace = co_await trace_bases(bucket, frames, named, {.max_opened_bytes = kGiB});
    EXPECT_LT(trace.needed.cells(base)->bytes(), text.size() / 4);
    const auto fetched = co_await HollowPack::fetch(bucket, base, 0);
    co_await store_->put(pack_key(base), co_await fetched.value().hollow(*trace.needed.cells(base)),
                         Urgency::kData);
    co_await expect_exact(shipped);
  });
}

// A batch with a fold is compared with the cache before its first frame is begun, and its frames then push
// the oldest out. Each size of cache has that happen at another moment.
TEST_F(Folds, ABatchNamesTheBaseOfItsBaseThoughThatLeavesTheCacheMeanwhile) {
  world_.run([&]() -> Task<> {
    const Content first = noise(256 * kKiB, 1);
    Content second = first;
    for (size_t at = 1000; at < second.size(); at += 4 * kKiB) ++second[at];
    const std::vector last{write_at(0, noise(5 * kMiB, 2), 2),
                           write_at(kGiB, deflated(kGzip, 6)(rows(64 * kKiB, 3)), 2),
                           write_at(2 * kGiB, second, 2)};
    size_t leaning = 0;
    for (size_t cache = 5 * kMiB; cache <= 9 * kMiB; cache += 512 * kKiB) {
      const auto node = start_node(nullptr, cache);
      co_await ship(*node, {write_at(0, first), write_at(kGiB, noise(2 * kMiB, 4))});
      co_await ship(*node, {write_at(0, second)});
      const Shipped shipped = co_await ship(*node, last);
      leaning += shipped.leans_on.empty() ? 0 : 1;
      co_await expect_exact_from_what_it_names(shipped);
    }
    EXPECT_GT(leaning, 0);
  });
}

size_t content_of(const std::vector<FoundFold>& folds) {
  size_t size = 0;
  for (const FoundFold& fold : folds) size += fold.unfolded.content.size();
  return size;
}

size_t covered_by(const std::vector<FoundFold>& folds) {
  size_t size = 0;
  for (const FoundFold& fold : folds) {
    for (const Cover& cover : fold.covers) size += cover.length;
  }
  return size;
}

// Behind each cluster lies another of the same files, with nearly the same codes.
TEST_F(Folds, GzipFilesAreFollowedThroughClustersThatLieAndComeInAnyOrder) {
  world_.run([&]() -> Task<> {
    for (const size_t cluster : {16 * kKiB, 64 * kKiB}) {
      std::vector<HostWrite> writes;
      size_t size = 0;
      for (const uint64_t seed : {1, 2}) {
        const Content file = deflated(kGzip, 6)(rows(24 * cluster, seed));
        size += file.size();
        std::ranges::move(writes_of(file, 0, cluster), std::back_inserter(writes));
      }
      std::mt19937 random(1);
      std::ranges::shuffle(writes, random);
      for (size_t i = 0; i < writes.size(); ++i) writes[i].offset = i * cluster;
      std::ranges::shuffle(writes, random);
      EXPECT_GT(covered_by(co_await Unfolder(kGiB).unfold(writes, {})), size * 95 / 100) << cluster;
      co_await expect_exact(co_await ship(*start_node(nullptr), writes));
    }
  });
}

TEST_F(Folds, AGzipFileIsFollowedThroughBatchesThatAreUnfoldedAtOnce) {
  sim::SimDisk disk(world_);
  world_.run([&]() -> Task<> {
    const Content file = deflated(kGzip, 6)(rows(3 * kMiB, 3));
    const std::vector<HostWrite> parts = writes_of(file, 0, 128 * kKiB);
    Unfolder unfolder(kGiB, &disk);
    size_t followed = 0;
    co_await parallel_for(parts.size(), parts.size(), [&](size_t i) -> Task<> {
      const std::vector<FoundFold> folds = co_await unfolder.unfold({&parts[i], 1}, {});
      for (const FoundFold& fold : folds) followed += fold.unfolded.length;
    });
    EXPECT_GT(followed, file.size() - 20);
  });
}

TEST_F(Folds, ACopyKeepsItsGzipFilesWhileTheCoresAreTheLimit) {
  world_.run([&]() -> Task<> {
    std::vector<HostWrite> writes = writes_of(deflated(kGzip, 6)(rows(100 * kKiB, 3)), 0, kMiB);
    for (const bool is_copy : {false, true}) {
      for (const bool are_the_limit : {false, true}) {
        writes[0].is_copy = is_copy;
        EXPECT_EQ((co_await Unfolder(kGiB).unfold(writes, {}, are_the_limit)).empty(),
                  is_copy && are_the_limit);
      }
    }
  });
}

TEST_F(Folds, AGzipFileWaitsThroughSmallBatchesOfOtherWrites) {
  world_.run([&]() -> Task<> {
    const Content file = deflated(kGzip, 6)(rows(kMiB, 3));
    Unfolder unfolder(kGiB);
    size_t followed = 0;
    for (const HostWrite& part : writes_of(file, 0, 128 * kKiB)) {
      for (const FoundFold& fold : co_await unfolder.unfold({&part, 1}, {})) followed += fold.unfolded.length;
      co_await unfolder.unfold(writes_of(Content(64, 'x'), kGiB, kKiB), {});
    }
    EXPECT_GT(followed, file.size() - 20);
  });
}

TEST_F(Folds, BombsExpandOnlySoFar) {
  world_.run([&]() -> Task<> {
    const Content zeros(2'000'000);
    for (const Compressor& encode : {deflated(kGzip, 9), Compressor(counted_lz4)}) {
      Content file;
      for (const Content block = encode(zeros); file.size() < 256 * kKiB;) append(file, block);
      const auto folds = co_await Unfolder(kGiB).unfold(writes_of(file, 0, kMiB), {});
      EXPECT_LT(content_of(folds), (32 * file.size()) + fold::kMaxContent);
      co_await expect_exact(co_await ship(*start_node(nullptr), writes_of(file, 0, 4 * kKiB)));
    }
  });
}

TEST_F(Folds, SmallBombsExpandOnlySoFarThoughEachLiesApartOrInItsOwnVolume) {
  world_.run([&]() -> Task<> {
    Content tile(512 * kKiB, 0xff);
    for (size_t spot = 0; spot < 100; ++spot) std::ranges::copy(noise(4, spot), &tile[spot * 5003]);
    for (const Compressor& encode : {zstd(3), Compressor(counted_lz4), Compressor(sized_lz4)}) {
      Content file = encode(tile);
      EXPECT_LT(file.size(), 4 * kKiB);
      file.resize(4 * kKiB);
      for (const uint64_t groups : {1, 64}) {
        std::vector<HostWrite> writes;
        for (uint64_t i = 0; i < 64; ++i) writes.push_back(write_at(i * 8 * kKiB, file, 1 + (i % groups)));
        const auto folds = co_await Unfolder(kGiB).unfold(writes, {});
        EXPECT_LT(content_of(folds), 25 * writes.size() * file.size());
        EXPECT_EQ(folds.empty(), groups > 1);
        co_await expect_exact(co_await ship(*start_node(nullptr), writes));
      }
    }
  });
}

TEST_F(Folds, WritesThatWereBeingUnfoldedAtACrashAreStoredAsTheyCameAndNoOthers) {
  sim::SimDisk disk(world_);
  world_.run([&]() -> Task<> {
    const auto batch = [](uint64_t seed) {
      return writes_of(table_of(rows(64 * kKiB, seed), 4100, encoders::snappy), 0, 4 * kKiB);
    };
    EXPECT_FALSE((co_await Unfolder(kGiB, &disk).unfold(batch(1), {})).empty());
    for (const uint64_t seed : {2, 3}) {
      Suspects suspects(&disk);
      const std::vector<HostWrite> fatal = batch(seed);
      Scope process;
      process.spawn(suspects.watch(fatal, [](const auto&) { return sleep_for(1h); }));
      co_await suspects.watch(batch(4), [](const auto&) { return sleep_for(1s); });
    }

    Unfolder restarted(kGiB, &disk);
    for (const uint64_t seed : {1, 2, 3, 4, 2})
      EXPECT_EQ((co_await restarted.unfold(batch(seed), {})).empty(), seed == 2 || seed == 3) << seed;
  });
}

TEST(BlockSearch, WorksInProportionToTheBytesHoweverSmallOrFalseTheBlocksAre) {
  // Each frame claims 128 KiB of literals, and then is no frame.
  const Content false_frame{0x28, 0xb5, 0x2f, 0xfd, 0, 0, 0x25, 0, 0, 0x0d, 0, 0x20, 'x'};
  const Content small = rows(200, 1);
  for (const Content& block : {false_frame, zstd(19)(small), zstd(3)(Content(40, 'a')), counted_lz4(small),
                               counted_lz4(Content(128)), encoders::snappy(Content(60'000))}) {
    Content file;
    while (file.size() < 64 * kKiB) append(file, block);
    const std::vector<HostWrite> writes = writes_of(file, 0, kMiB);
    BlockSearch search(file.size());
    search.search(join_into_tracks(writes, {0}).at(0), {0, file.size()}, 0);
    EXPECT_GT(search.work(), 0);
    EXPECT_LT(search.work(), 1100 * file.size());
  }
}

TEST_F(Folds, WhatIsCompressedTwiceIsUnfoldedOnce) {
  world_.run([&]() -> Task<> {
    const Content inner = table_of(rows(200 * kKiB, 6), 4100, encoders::snappy);
    const auto writes = writes_of(deflated(kGzip, 6)(inner), 0, kMiB);
    EXPECT_LT(content_of(co_await Unfolder(kGiB).unfold(writes, {})), inner.size() * 11 / 10);
    co_await expect_exact(co_await ship(*start_node(nullptr), writes));
  });
}

TEST_F(Folds, UnderLoadTheVolumeThatSavesMostIsServedFirst) {
  world_.run([&]() -> Task<> {
    std::vector<HostWrite> writes;
    for (uint64_t group = 1; group <= 24; ++group)
      writes.push_back(write_at(0, table_of(rows(64 * kKiB, group), 4100, encoders::snappy), group));
    Unfolder unfolder(kGiB);
    EXPECT_GE((co_await unfolder.unfold(writes, 1)).size(), writes.size());
    unfolder.saved(volume_key(writes.back()), kMiB);
    const auto folds = co_await unfolder.unfold(writes, 1e-4);
    std::set<size_t> served;
    for (const FoundFold& fold : folds) served.insert(fold.covers.at(0).write);
    EXPECT_LE(served.size(), 2);  // One takes just over half of the allowance.
    EXPECT_EQ(folds.at(0).covers.at(0).write, writes.size() - 1);
  });
}

TEST(Habit, AVolumeThatSavesNothingIsSoonOnlySampledAndComesBack) {
  Habit habit;
  size_t searched = 0;
  uint64_t work = 0;
  for (int batch = 0; batch < 100'000; ++batch) {
    habit.wrote(kMiB);
    const size_t bytes = habit.may_search() ? kMiB : 0;
    const size_t spent = habit.may_work() ? 300 * kMiB : 0;
    habit.searched(bytes, 0);
    habit.worked(spent);
    searched += bytes;
    work += spent;
  }
  EXPECT_LT(searched, 100'000 * kMiB / 30);
  EXPECT_LT(work, 100'000 * kMiB * 2 / 3);
  habit.searched(0, kMiB);
  habit.saved(kMiB);
  EXPECT_TRUE(habit.may_search() && habit.may_work());
}

}  // namespace
}  // namespace varve
