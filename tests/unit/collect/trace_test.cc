#include "collect/trace.h"

#include <gtest/gtest.h>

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
    frames.push_back({frame_of(pack, frames.size()), of_frame, Bytes(std::string(64, 'x'))});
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
    FrameSource frames({*client, Key{1}}, 8 * kMiB, Urgency::kData);
    for (size_t memory = 0; memory < 2 * kKiB; memory += 8) {
      for (uint64_t seed = 0; seed < 8; ++seed) {
        Marks named(memory, seed);
        named.add(ample);
        EXPECT_TRUE((co_await trace_bases(frames, named, {}, 0)).needed.contains(bottom)) << memory;
      }
    }
  });
}

}  // namespace
}  // namespace varve
