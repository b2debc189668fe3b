// One pass over a bucket with Object Lock: it renews the locks that are due, and deletes the garbage that has
// come out of lock. See docs/design/locks.md.
//
// It may die at any step, and several may run at once.
#pragma once

#include <set>

#include "node/lock/own_keys.h"
#include "stored/catalogue/object_set.h"

namespace varve {

struct LockPass {
  LockRule rule;
  Timestamp began;

  // Of the last whole pass under the same rule.
  std::optional<Timestamp> last_began;

  // Asked of hidden keys. Anyone with the store's keys can hide one, so that proves nothing.
  std::function<bool(const OwnKey& own, std::string_view key)> is_garbage;

  // What must be locked, whether listings show it or not.
  ObjectSet needed;
  ObjectSet may_be_gone;  // Those of them that are known to be lost, or that a collection may free.
  std::set<std::string> needed_keys;  // Labels and catalogues. The cluster stores again any that is absent.
};

struct LockTally {
  uint64_t renewed = 0;
  uint64_t deleted_bytes = 0;
  uint64_t locked_garbage_bytes = 0;  // Still billed.
};

// If the store refuses to renew a lock, or does not list all that is needed, it locks what it can and then
// throws.
Task<LockTally> run_lock_pass(VersionedStore& store, Key key, LockPass pass);

}  // namespace varve
