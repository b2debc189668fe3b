// Stores a lost pack again, from writes that the journals have shipped and not yet written over.
//
// The new version has every byte that a point names. It lacks the text of folds, so the packs that copy from
// that are stored again too, as the hosts wrote them. No point is spoiled.
#pragma once

#include "base/runtime/scope.h"
#include "node/collect/collector.h"

namespace varve {

// Deletes the old versions of packs that were stored again. Each waits for a listing, which may be late, so
// the next rebuild goes on meanwhile.
class Replacements {
 public:
  explicit Replacements(Bucket bucket) : bucket_(bucket) {}

  void begin(PackId pack, uint32_t old, uint32_t made, uint64_t made_size);
  bool has_begun(PackId pack) const { return outcomes_.contains(pack); }

  // For all that have begun. Throws if an old version had to stay.
  Task<> wait();

 private:
  Task<> replace(PackId pack, uint32_t old, uint32_t made, uint64_t made_size);

  Bucket bucket_;
  std::map<PackId, Promise<>> outcomes_;
  Scope tasks_;
};

// What a check knows of the other objects that cannot be read.
struct OtherLosses {
  ObjectSet long_lost;    // An earlier check has found them lost, so they are not waited for.
  ObjectSet salvageable;  // The packs that may be rebuilt too.
};

// Returns the packs that it has stored. It stores only those that it can prove to serve every point that
// needs no other lost object, and no text of the lost pack that cannot be had any more. The old version of
// `pack` itself may still be there: see `replacements`.
Task<ObjectSet> rebuild_from_journals(const Collector::Parts& parts, PackId pack, OtherLosses others,
                                      Replacements& replacements);

}  // namespace varve
