// Which packs the store finds to be as they were uploaded. Groups share packs, so one of these serves all the
// looks of a collection, and has each pack verified once.
#pragma once

#include "stored/catalogue/object_set.h"
#include "stored/format/bucket.h"
#include "stored/pack/shared_cache.h"

namespace varve {

struct IntactPack {
  uint32_t version = 0;
  uint64_t length = 0;  // Of its content.
  ObjectSet::Encoded bases;
};
using IntactPacks = std::map<PackId, IntactPack>;

class Verdicts {
 public:
  explicit Verdicts(Bucket bucket);

  // It leaves out those that are missing or damaged, or that the store cannot verify.
  Task<IntactPacks> find_intact(ObjectSet packs);

 private:
  Task<IntactPack> describe(PackId pack);
  Task<> verify_waiting();
  bool is_judged(PackId pack) const { return intact_.contains(pack) || doubted_.contains(pack); }

  Bucket bucket_;
  SharedCache<PackId, IntactPack> described_;
  ObjectSet asked_;
  std::map<std::string, PackId> waiting_;  // By key: those of them that no request to the store has.
  ObjectSet intact_;
  ObjectSet doubted_;
  Semaphore describing_;
  Semaphore verifying_;
  Signal judged_;
};

}  // namespace varve
