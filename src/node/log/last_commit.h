// A leader releases records only after it has committed and published their catalogue. So the journals may
// lose records that are shipped, though not released, and no gap may take those.
#pragma once

#include "node/catalogue/records.h"

namespace varve {

class LastCommit {
 public:
  static Task<LastCommit> load(Kv& kv, GroupInfo group);

  // Call it before a log is ended at `end`. If the commit has more, it releases that, and throws
  // kUnavailable: the next try begins from there.
  Task<> require_no_later_than(Position end, Kv& kv, const Versioned<GroupState>& released) const;

  // `swap` then fails if there has been another commit. If this node has been shipping, in `own_term`, it
  // commits nothing after that swap either.
  void fence(KvTransaction& swap, Epoch own_term, Epoch next) const;

 private:
  LastCommit(GroupInfo group, Versioned<CatalogueRecord> record)
      : group_(std::move(group)), record_(std::move(record)) {}

  bool is_of_group() const { return record_.value.catalogue.group.id == group_.id; }

  GroupInfo group_;
  Versioned<CatalogueRecord> record_;
};

}  // namespace varve
