// The objects that a mirror copies and deletes, by their id and their kind, as its note has them.
#pragma once

#include "node/collect/hollow.h"
#include "node/mirror/copier.h"

namespace varve::mirror {

// The kinds before these are the versions of packs.
constexpr uint32_t kTimeline = kMaxPackVersion + 1;
constexpr uint32_t kHollowNote = kTimeline + 1;
constexpr uint32_t kKinds = kHollowNote + 1;

inline std::string key_of(PackId id, uint32_t kind) {
  if (kind == kTimeline) return timeline_key(id);
  return kind == kHollowNote ? hollow_note_key(id) : pack_key(id, kind);
}

struct ObjectOfKind {
  PackId id;
  uint32_t kind = 0;
};

inline std::optional<ObjectOfKind> parse_object_key(const std::string& key) {
  const auto named = parse_stored_pack(std::string(kPackPrefix) + key.substr(key.find('/') + 1));
  if (!named) return std::nullopt;
  for (const uint32_t kind : {named->version, kTimeline, kHollowNote}) {
    if (key == key_of(named->id, kind)) return ObjectOfKind{named->id, kind};
  }
  return std::nullopt;
}

}  // namespace varve::mirror
