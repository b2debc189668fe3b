// Spares a look its downloads, where the store can read packs back itself.
#pragma once

#include <map>
#include <set>

#include "base/runtime/sync.h"
#include "stored/catalogue/object_set.h"
#include "stored/format/bucket.h"
#include "stored/timeline/extent.h"

namespace varve {

class SoundPacks {
 public:
  struct Pack {
    uint64_t length = 0;  // Of its content.
    std::set<PackId> bases;
    bool is_intact = false;
  };

  // Groups share packs, so the looks of one collection share what they have found intact.
  using Shared = std::map<PackId, Pack>;

  // `entered` are the packs of the ledger. A base of one of those that is not among them is known to be dead.
  SoundPacks(Bucket bucket, ObjectSet entered, Shared& shared)
      : bucket_(bucket), entered_(std::move(entered)), shared_(shared) {}

  // Takes out each extent whose pack the store finds to be as it was uploaded, with all that it may copy
  // from.
  Task<> remove_sound(Extents& extents);

  // As far as remove_sound() has found.
  bool is_intact(PackId pack) const { return packs_.contains(pack) && packs_.at(pack).is_intact; }

  bool is_dead(PackId base, PackId of) const { return entered_.contains(of) && !entered_.contains(base); }

 private:
  Task<> verify(const std::set<PackId>& packs);

  Bucket bucket_;
  ObjectSet entered_;
  Shared& shared_;
  std::map<PackId, Pack> packs_;
  bool is_hopeless_ = false;
  Semaphore turn_{1};
};

}  // namespace varve
