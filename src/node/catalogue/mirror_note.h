// What a bucket that `varve mirror` keeps says of itself. See docs/format/mirror.md.
#pragma once

#include "base/util/codec.h"
#include "stored/catalogue/object_set.h"
#include "stored/catalogue/series.h"

namespace varve {

struct UnneededObjects {
  Timestamp since;
  std::vector<ObjectSet::Encoded> by_kind;  // Each version of packs, timeline objects, notes of hollowing.
};

struct MirrorNote {
  uint64_t id = 0;                      // Tells this bucket from any other.
  uint64_t keeper = 0;                  // The process that may change it. Zero after a clean stop.
  std::map<uint32_t, uint64_t> owners;  // By era, the clusters whose labels it copies.
  std::map<GroupId, Timestamp> deleted_since;
  Duration delete_after = 72h;
  Timestamp audited;
  std::vector<UnneededObjects> unneeded;
  PackId last_scrubbed;
  Duration lock_period{};   // Of the last whole pass over its locks,
  Timestamp locked;         // and when that began.
  UnneededObjects deleted;  // Of late, and none after its time. A request to delete them may still land.
};

inline Series mirror_series(const Bucket& bucket) { return {bucket, "mirror/notes/"}; }

// The cluster has moved onto its mirror, which has ceased to be one.
constexpr std::string_view kMovedKey = "mirror/moved";

inline Task<std::optional<MirrorNote>> read_mirror_note(Bucket bucket) {
  const Series series = mirror_series(bucket);
  const auto newest = co_await series.newest();
  if (!newest) co_return std::nullopt;
  co_return decode<MirrorNote>(newest->content);
}

}  // namespace varve
