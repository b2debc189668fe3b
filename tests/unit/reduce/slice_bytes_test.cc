#include <gtest/gtest.h>

#include <cstring>

#include "node/reduce/slice.h"

namespace varve {
namespace {

// The simulator runs a seed twice, and a compressed slice's size must not differ.
TEST(SliceBytes, DoNotDependOnWhatMemoryHeldBefore) {
  const std::vector<uint8_t> content(kUsualSlice, 7);
  const auto stored_with = [&](uint8_t stale) {
    const auto slice = std::make_shared<CachedFrame>();
    slice->frame.literals = content;
    slice->frame.add({.length = kUsualSlice});
    FrameName& name = slice->names.emplace_back();
    auto& run = slice->runs.emplace_back(kUsualSlice, 0, 0, 0);
    std::memset(reinterpret_cast<uint8_t*>(&name.id) + offsetof(FrameId, frame) + 1, stale, 1);
    std::memset(reinterpret_cast<uint8_t*>(&run) + sizeof run - 1, stale, 1);
    const MarkedSlice marked{OldFrame(slice), {1}};
    return wrap_again({&marked, 1}, SliceOrigin::kOwn, SlicePacking::kCompressed).at(0).stored;
  };
  EXPECT_TRUE(stored_with(0) == stored_with(0xa5));
}

}  // namespace
}  // namespace varve
