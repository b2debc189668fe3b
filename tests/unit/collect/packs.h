// Packs of known content, for the tests that take them away.
#pragma once

#include "unit/ship/rig.h"

namespace varve::rig {

inline const GroupPolicy kShort{.keep_all = 2s, .keep = {}};

// Runs `work`, and returns the objects that it added under `prefix`.
inline Task<std::map<std::string, Bytes>> added_by(Task<KnownPoint> work, sim::SimStore& store,
                                                   std::string prefix) {
  const auto before = store.objects();
  co_await work;
  auto added = store.objects();
  std::erase_if(added, [&](const auto& object) {
    return !object.first.starts_with(prefix) || before.contains(object.first);
  });
  co_return added;
}

// Its pack holds little but copies from the pack before.
inline Task<KnownPoint> write_delta(Site& site) {
  std::string image = (co_await site.point("g")).image;
  for (size_t at = 0; at < image.size(); at += 512) image[at] ^= 1;
  co_await site.write("g", 0, image);
  co_return co_await site.ship("g");
}

}  // namespace varve::rig
