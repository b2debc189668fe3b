// The keys that Varve writes, among all that a bucket has versions of.
#pragma once

#include "base/util/ids.h"
#include "clients/s3/versioned_store.h"
#include "stored/format/cipher.h"

namespace varve {

struct OwnKey {
  enum class Kind : uint8_t {
    kLabel,
    kCatalogue,
    kPack,
    kTimeline,
    kHollowNote,
    kHint,
    kRevocations,
    kStrays
  };
  Kind kind = Kind::kHint;
  PackId id;             // Of a pack, a timeline's object or a note.
  uint32_t version = 0;  // Of a pack.
};

struct OwnHistory {
  OwnKey own;
  KeyHistory history;
};

// Lists many parts of the bucket side by side, so `take` runs several times at once.
Task<> list_own_versions(VersionedStore& store, Key key, std::function<Task<>(std::vector<OwnHistory>)> take);

}  // namespace varve
