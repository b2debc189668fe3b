// Runs the passes over a bucket with Object Lock, and tells them what is needed. See docs/design/locks.md.
// One for each node. They take turns.
#pragma once

#include "node/collect/collector.h"
#include "node/lock/lock_pass.h"

namespace varve {

class Locker {
 public:
  // Runs its work while no collection does.
  using BetweenCollections = std::function<Task<>(std::function<Task<>()>)>;

  Locker(const Collector::Parts& parts, VersionedStore& store, BetweenCollections between_collections);

 private:
  Task<> ask_rule();
  Task<> note_own_locking(bool others_lock);
  Task<> pass_when_due();
  Task<bool> is_due(LockRule rule);
  Task<> pass(LockRule rule);
  Task<> name_roots(LockPass& pass);
  Task<> find_garbage(LockPass& pass);

  const Collector::Parts& parts_;
  VersionedStore& store_;
  BetweenCollections between_collections_;
  std::optional<LockRule> rule_;
  std::string trouble_;               // Why this node may write without a lock that it should have.
  Revision asked_for_;                // Of the status.
  bool has_compared_bucket_ = false;  // With that of the last pass. Only a restart changes a node's.
  Instant ask_rule_at_;
  Instant look_at_;
  Scope tasks_;
};

// For a bucket to which something other than a node has written.
Task<> bring_lock_pass_forward(Kv& kv);

// Nothing for a bucket without Object Lock. Its trouble may be that of a node that does not lock.
Task<std::optional<LockStatus>> load_lock_status(Kv& kv);

}  // namespace varve
