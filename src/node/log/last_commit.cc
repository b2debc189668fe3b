#include "node/log/last_commit.h"

#include "node/log/placement.h"

namespace varve {

Task<LastCommit> LastCommit::load(Kv& kv, GroupInfo group) {
  auto record = co_await varve::load<CatalogueRecord>(kv, catalogue_key(group.name));
  co_return LastCommit(std::move(group), std::move(record));
}

Task<> LastCommit::require_no_later_than(Position end, Kv& kv, const Versioned<GroupState>& released) const {
  const GroupState& shipped = record_.value.catalogue.state;
  if (!is_of_group() || shipped.position <= std::max(end, released.value.position)) co_return;
  co_await replace(kv, released_key(group_.id), released.revision, shipped);
  throw Error(ErrorCode::kUnavailable, "the journals of {} have lost records that were shipped", group_.name);
}

// Readers take a write of the record to show that it was compared with the bucket, as our shipper has.
void LastCommit::fence(KvTransaction& swap, Epoch own_term, Epoch next) const {
  swap.expect.emplace_back(catalogue_key(group_.name), record_.revision);
  if (!is_of_group() || own_term == Epoch{} || record_.value.term != own_term) return;
  CatalogueRecord fenced = record_.value;
  fenced.term = next;
  swap.changes.push_back({catalogue_key(group_.name), encode(fenced)});
}

}  // namespace varve
