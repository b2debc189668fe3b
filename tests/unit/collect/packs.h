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

// Each of eight packs keeps an eighth.
inline Task<KnownPoint> make_sparse_packs(Site& site) {
  co_await site.create("g", kShort);
  for (uint64_t at = 0; at < kVolumeSize; at += kVolumeSize / 8) {
    co_await site.write("g", at, noise(kVolumeSize - at, at));
    co_await site.ship("g");
  }
  co_await sleep_for(3s);
  KnownPoint point = co_await site.ship("g");
  const CreateBookmarkRequest pin{.name = "b", .pinned = true};  // Or it may expire meanwhile.
  point.time = (co_await site.admin.call_leader("g", pin, kPatience)).time;
  co_await site.ship("g");
  co_return point;
}

inline bool puts_a_version(const Request& request) {
  return request.what.starts_with("put packs/") && request.what.find('.') != std::string::npos;
}

}  // namespace varve::rig
