// A new pack is read back with the reducer's cache in place of its bases, and the cache cannot vouch for
// itself. So now and then one new piece is read through the store, before the commit that releases its write.
#pragma once

#include "node/catalogue/condemned.h"
#include "node/ship/window.h"

namespace varve {

class SpotCheck {
 public:
  // The bucket's reads may throw kNoSpace.
  SpotCheck(Bucket bucket, Condemned& condemned, Reducer& reducer);

  // Does nothing unless one is due. The window's packs are stored. If its piece is wrong, they and their
  // bases are condemned.
  Task<> examine(std::shared_ptr<Window> window);

 private:
  Bucket bucket_;
  Condemned& condemned_;
  Reducer& reducer_;
  Instant due_;
};

}  // namespace varve
