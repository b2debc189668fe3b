// Spares a look its downloads, where the store can read packs back itself.
#pragma once

#include "node/collect/verdicts.h"
#include "stored/pack/pack_range.h"
#include "stored/timeline/extent.h"

namespace varve {

class SoundPacks {
 public:
  using FindIntact = std::function<Task<IntactPacks>(ObjectSet)>;  // As Verdicts'.

  // `entered` are the packs of the ledger. A base of one of those that is not among them is known to be dead.
  SoundPacks(const ObjectSet& entered, FindIntact find_intact);

  // Takes out each extent whose pack the store finds to be as it was uploaded, with all that it may copy
  // from.
  Task<> remove_sound(Extents& extents);

  // As far as remove_sound() has found.
  bool is_intact(PackId pack) const { return lengths_.contains(pack); }

  bool is_dead(PackId base, PackId of) const { return entered_.contains(of) && !entered_.contains(base); }

 private:
  using Bases = std::map<PackId, ObjectSet>;  // Of intact packs, without the dead ones.

  Task<> verify(ObjectSet packs, Bases& bases);
  Task<> find_sound(ObjectSet packs, size_t most_in_level);

  const ObjectSet& entered_;
  FindIntact find_intact_;
  std::map<PackId, uint64_t> lengths_;          // Of the content of the intact packs.
  std::array<ObjectSet, kMaxDepth + 1> sound_;  // For a byte that is so many copies from its piece.
  bool is_hopeless_ = false;
  Semaphore room_;
};

}  // namespace varve
