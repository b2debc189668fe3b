#include "node/collect/trace.h"

#include <gtest/gtest.h>

#include "node/collect/taint.h"
#include "world/sim_store.h"

namespace varve {
namespace {

constexpr uint64_t kFrameLength = 64 * kKiB;

PackRange frame_of(PackId pack, uint64_t index) { return {pack, index * kFrameLength, kFrameLength}; }

// Only its directory is real.
void store_pack(sim::SimStore& store, PackId pack, const std::vector<std::vector<PackRange>>& bases) {
  std::vector<SealedFrame> frames;
  frames.reserve(bases.size());
  for (const auto& of_frame : bases)
    frames.push_back({frame_of(pack, frames.size()), of_frame, {Bytes(std::string(64, 'x'))}});
  std::string object;
  for (const Bytes& part : assemble_pack(Key{1}, frames)) object += part.text();
  store.objects()[pack_key(pack)] = Bytes(std::move(object));
}

TEST(Trace, FollowsAPackAgainAfterItsCellsWereDroppedForMemory) {
  const PackId top{1, 4};
  const PackId upper{1, 3};
  const PackId middle{1, 2};
  const PackId bottom{1, 1};
  sim::World world(1);
  sim::SimStore store(world);
  store_pack(store, bottom, {{}});
  store_pack(store, middle, {{}, {frame_of(bottom, 0)}});
  store_pack(store, upper, {{frame_of(middle, 1)}});
  store_pack(store, top, {{frame_of(upper, 0)}});
  Marks ample(kMiB, 0);
  ample.add(std::vector<Piece>{{top, 0, 4096}, {middle, 0, 4096}});
  world.run([&]() -> Task<> {
    const auto client = store.attach();
    const Bucket bucket{*client, Key{1}};
    FrameSource frames(bucket, 8 * kMiB, Urgency::kData);
    for (size_t memory = 0; memory < 2 * kKiB; memory += 8) {
      for (uint64_t seed = 0; seed < 8; ++seed) {
        Marks named(memory, seed);
        named.add(ample);
        EXPECT_TRUE((co_await trace_bases(bucket, frames, named, {})).needed.contains(bottom)) << memory;
      }
    }
  });
}

TEST(Trace, HelpersFindTheSameBasesInAFractionOfTheTimeAndReadEachDirectoryOnce) {
  constexpr uint32_t kPacks = 6000;
  sim::World world(1);
  sim::SimStore store(world);
  store.faults().least = store.faults().most = 175ms;
  ObjectSet upper;
  for (uint32_t serial = 1; serial <= kPacks; ++serial) {
    std::vector<PackRange> bases;
    if (serial > 100) bases = {frame_of({1, serial - 1}, 0), frame_of({1, serial - 100}, 0)};
    store_pack(store, {1, serial}, {bases});
    if (serial > 1000) upper.add({1, serial});
  }
  store.objects().erase(pack_key({1, 3000}));
  Marks named(kMiB, 0);
  named.add_whole(upper);
  world.run([&]() -> Task<> {
    const auto client = store.attach();
    const Bucket bucket{*client, Key{1}};
    const auto ask = [&](TraceRequest request, size_t) {
      return answer_trace(bucket, 8 * kMiB, std::move(request));
    };
    std::vector<ObjectSet::Encoded> needed;
    std::vector<Duration> took;
    for (const auto& options :
         {TraceOptions{}, TraceOptions{.ask = ask, .helpers = 12, .packs_in_share = 128}}) {
      FrameSource frames(bucket, 8 * kMiB, Urgency::kData);
      store.counters() = {};
      const Instant began = now();
      const Trace trace = co_await trace_bases(bucket, frames, named, options);
      took.push_back(now() - began);
      needed.push_back(trace.needed.packs().encode());
      EXPECT_EQ(trace.needed.packs().size(), upper.size() + (100 * kMaxDepth));
      EXPECT_EQ(trace.unreadable.size(), 1U);
      EXPECT_LT(store.counters().gets, kPacks);
    }
    EXPECT_TRUE(needed[0] == needed[1]);
    EXPECT_LT(3 * took[1], took[0]);
  });
}

// Each restart of a node adds a writer, whose packs are a share of their own.
TEST(Trace, TakesNoRoundTripsForEachWriter) {
  constexpr uint64_t kWriters = 96;
  constexpr Duration kRoundTrip = 300ms;
  sim::World world(1);
  sim::SimStore store(world);
  store.faults().least = store.faults().most = kRoundTrip;
  TraceScope scope;
  for (uint64_t writer = 1; writer <= kWriters; ++writer) {
    store_pack(store, {writer, 1}, {{}});
    store_pack(store, {writer, 2}, {{frame_of({writer, 1}, 0)}});
    scope.bases.add({writer, 1});
    scope.sources.add({writer, 2});
  }
  Marks named(kMiB, 0);
  named.add_whole(scope.sources);
  world.run([&]() -> Task<> {
    const auto client = store.attach();
    const Bucket bucket{*client, Key{1}};
    FrameSource frames(bucket, 8 * kMiB, Urgency::kData);
    const Instant began = now();
    const Trace trace = co_await trace_bases(bucket, frames, named, {.scope = scope});
    EXPECT_EQ(trace.needed.packs().size(), 2 * kWriters);
    EXPECT_LT(now() - began, kWriters / 4 * kRoundTrip);
  });
}

TEST(Taint, AsksForNoDirectoryAboutAFrameThatItHasJudged) {
  const PackId lost{1, 1};
  sim::World world(1);
  sim::SimStore store(world);
  for (uint32_t serial = 2; serial <= 4; ++serial)
    store_pack(store, {1, serial}, {{}, {frame_of(lost, 0)}, {}});
  world.run([&]() -> Task<> {
    const auto client = store.attach();
    FrameSource frames({*client, Key{1}}, kKiB, Urgency::kData);  // It keeps no directory.
    Taint taint(frames, {lost}, {});
    for (uint64_t offset = 0; offset < 3 * kFrameLength; offset += 4096) {
      for (uint32_t serial = 2; serial <= 4; ++serial)
        EXPECT_EQ(co_await taint.touches({{1, serial}, offset, 4096}), offset / kFrameLength == 1);
    }
    EXPECT_LE(store.counters().gets, 9U);
    EXPECT_TRUE(co_await taint.touches({{1, 2}, kFrameLength - 1, 2}));
  });
}

// Real frames, of which each cell is new, or a copy of any earlier cell of any pack.
class Tangle {
 public:
  static constexpr uint32_t kCell = 128;
  static constexpr uint32_t kCellsInFrame = 4096;
  static constexpr uint32_t kFrames = 48;
  static constexpr uint32_t kFramesInPack = 2;

  Tangle(sim::World& world, sim::SimStore& store) {
    std::vector<SealedFrame> sealed;
    for (uint32_t frame = 0; frame < kFrames; ++frame) {
      sealed.push_back(make_frame(world, frame));
      if (sealed.size() == kFramesInPack)
        store.objects()[pack_key(place_of(frame).pack)] =
            flatten(assemble_pack(Key{1}, std::exchange(sealed, {})));
    }
  }

  static void mark(uint32_t cell, Marks& marks) {
    const PackRange frame = place_of(cell / kCellsInFrame);
    marks.add(
        std::vector<Piece>{{frame.pack, frame.offset + (uint64_t{cell % kCellsInFrame} * kCell), kCell}});
  }

  // Where it enters each frame. Hollowing adds what is copied inside one.
  void mark_as_a_read_goes(uint32_t cell, Marks& marks) const {
    mark(cell, marks);
    for (int depth = 0; depth < kMaxDepth && sources_[cell] != cell; cell = sources_[cell]) {
      if (sources_[cell] / kCellsInFrame == cell / kCellsInFrame) continue;
      mark(sources_[cell], marks);
      ++depth;
    }
  }

 private:
  static PackRange place_of(uint32_t frame) {
    constexpr uint64_t kLength = uint64_t{kCellsInFrame} * kCell;
    return {{1, 1 + (frame / kFramesInPack)}, frame % kFramesInPack * kLength, kLength};
  }

  SealedFrame make_frame(sim::World& world, uint32_t index) {
    Frame frame;
    std::vector<uint8_t> literals;
    for (uint32_t at = 0; at < kCellsInFrame;) {
      const uint32_t cell = (index * kCellsInFrame) + at;
      const uint32_t length = std::min<uint32_t>(1 + world.below(4), kCellsInFrame - at);
      const uint32_t base = index - world.below(std::min(index, 6U) + 1);
      const uint32_t room = base == index ? at : kCellsInFrame;
      Step step{
          .start = at * kCell, .length = length * kCell, .from = static_cast<uint32_t>(literals.size())};
      uint32_t source = cell;
      if (room >= length && world.chance(0.6)) {
        step.from = world.below(room - length + 1) * kCell;
        step.source = base == index ? uint32_t{Step::kSelf} : Step::kFirstBase + base;
        source = (base * kCellsInFrame) + (step.from / kCell);
      } else {
        std::generate_n(std::back_inserter(literals), step.length, std::mt19937(world.random()));
      }
      frame.add(step);
      for (const uint32_t end = at + length; at < end; ++at) sources_.push_back(source++);
    }
    frame.literals = literals;
    std::vector<PackRange> bases;
    for (uint32_t base = 0; base < index; ++base) bases.push_back(place_of(base));
    return {place_of(index), bases, {flatten(seal_frame(Key{1}, place_of(index), frame, 1))}};
  }

  std::vector<uint32_t> sources_;  // Of each cell.
};

TEST(Trace, FindsExactlyWhatAReadWouldAndFetchesEachFrameOnce) {
  sim::World world(1);
  sim::SimStore store(world);
  const Tangle tangle(world, store);
  Marks named(64 * kMiB, 0);
  Marks expected = named.fresh();
  for (uint32_t cell = 0; cell < Tangle::kFrames * Tangle::kCellsInFrame; ++cell) {
    if (cell / 64 % 8 != 0 && !world.chance(0.05)) continue;
    Tangle::mark(cell, named);
    tangle.mark_as_a_read_goes(cell, expected);
  }
  world.run([&]() -> Task<> {
    const auto client = store.attach();
    const Bucket bucket{*client, Key{1}};
    FrameSource frames(bucket, 16 * kMiB, Urgency::kData);
    const Trace trace = co_await trace_bases(bucket, frames, named, {.max_opened_bytes = kGiB});
    EXPECT_TRUE(trace.needed.encode().cells == expected.encode().cells);
    EXPECT_LT(store.counters().downloaded_bytes, store.stored_bytes() * 5 / 4);
  });
}

}  // namespace
}  // namespace varve
