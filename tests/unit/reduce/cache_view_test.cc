#include "node/reduce/cache_view.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

std::shared_ptr<CachedFrame> begin_frame(const CacheView& lane, FrameId id) {
  auto frame = std::make_shared<CachedFrame>();
  frame->name.id = id;
  lane.add(frame);
  return frame;
}

TEST(CacheView, AFrameIsSeenByItsLaneAtOnceByLaterLanesWhenWholeAndNeverByEarlierOnes) {
  FrameCache cache(kMiB);
  const CacheView earlier(cache);
  const CacheView own = earlier.for_next_lane();
  const CacheView later = earlier.for_next_lane();
  const auto frame = begin_frame(own, {{1, 1}, 0});
  EXPECT_EQ(own.find(frame->self), frame.get());
  EXPECT_EQ(later.find(frame->self), nullptr);
  own.finish(*frame);
  EXPECT_EQ(later.find(frame->self), frame.get());
  EXPECT_EQ(earlier.find(frame->self), nullptr);
}

TEST(CacheView, AForgottenPackStaysOnlyForEarlierViewsThoughItIsStillBeingBuilt) {
  constexpr PackId kPack{1, 1};
  FrameCache cache(kMiB);
  auto building = std::make_unique<CacheView>(cache);
  const auto first = begin_frame(*building, {kPack, 0});
  cache.forget({kPack});
  const CacheView later(cache);
  const auto second = begin_frame(*building, {kPack, 1});
  for (CachedFrame* frame : {first.get(), second.get()}) {
    building->finish(*frame);
    EXPECT_EQ(building->find(frame->self), frame);
    EXPECT_EQ(later.find(frame->self), nullptr);
    EXPECT_FALSE(cache.holds(frame->name.id));
  }
  EXPECT_EQ(first.use_count() + second.use_count(), 4);
  building.reset();
  EXPECT_EQ(first.use_count() + second.use_count(), 2);
}

}  // namespace
}  // namespace varve
