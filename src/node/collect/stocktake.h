// Which objects the bucket holds that nothing needs. A listing only suggests candidates: one that is late or
// short leaves garbage for next time, and one that is stale costs a request.
#pragma once

#include "node/collect/messages.h"
#include "node/collect/pack_table.h"
#include "protocol/ship_messages.h"
#include "stored/format/bucket.h"

namespace varve {

struct StoredObject {
  PackId id;
  bool is_pack = false;
  uint64_t size = 0;
  uint32_t version = 0;  // Of a pack.

  std::string key() const;
};

class Stocktake {
 public:
  Stocktake(Bucket bucket, PackTable& table) : bucket_(bucket), table_(table) {}

  // Call one of these. They leave out keys that are not ours, and note the objects that are not `known`.
  Task<> list_all(const ObjectSet& known);
  Task<> list_around(const ObjectSet& ids, const ObjectSet& known);
  bool has_listed_all() const { return has_listed_all_; }

  // Whether it met more unknown objects than it has room for.
  bool has_more() const;

  // All that is neither known nor open, of the ids that have been listed or are known to have been drawn.
  ObjectSet unneeded(ObjectSet known, const std::vector<OpenObjects>& open) const;

  // Those of `ids` that may be in the store. A listing may be late for the `fresh` ones, which no collection
  // has swept yet, so it asks about those. The size is zero where it is not known that the object is there.
  Task<std::vector<StoredObject>> find(const ObjectSet& ids, const ObjectSet& fresh) const;

  // The keys of those versions of packs of which the store has a higher one that is sound, but for
  // those of the packs in `kept`.
  Task<std::vector<std::string>> find_superseded(ObjectSet kept, CollectReport& report) const;

  // After list_all(): some of `needed` that it did not show, and that the store does not have.
  Task<std::set<PackId>> find_missing(ObjectSet needed) const;

  const ObjectSet& listed() const { return listed_; }
  const ObjectSet& resized() const { return resized_; }      // Packs whose size is not the table's.
  const ObjectSet& rewritten() const { return rewritten_; }  // Those with a later version than the table's.
  uint64_t timeline_bytes() const { return timeline_bytes_; }

 private:
  Task<> list_prefix(std::string prefix, const ObjectSet& known);
  Task<std::optional<StoredObject>> probe(PackId id) const;

  Bucket bucket_;
  PackTable& table_;
  std::map<PackId, StoredObject> unmarked_;
  ObjectSet listed_;
  ObjectSet resized_;
  ObjectSet rewritten_;
  std::vector<std::pair<StoredObject, StoredObject>> superseded_;  // As listed, the lower first.
  std::map<uint64_t, bool> is_ours_;
  uint64_t timeline_bytes_ = 0;
  bool has_listed_all_ = false;
};

}  // namespace varve
