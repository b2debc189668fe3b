// What the cache says that the bases of a new frame hold, so that the frame can be read back without the
// store.
#pragma once

#include "node/reduce/cache_view.h"

namespace varve {

class CachedBases {
 public:
  // It keeps the view in which `built` was built.
  CachedBases(CacheView view, CachedFrame& built) : view_(std::move(view)), built_(&built) {}

  // A ReadBase for that frame. Throws kDamaged if the cache has those bytes elsewhere than the step says.
  void operator()(PackRange base, const Step& stored, uint8_t* out) const;

 private:
  CacheView view_;
  CachedFrame* built_;
};

}  // namespace varve
