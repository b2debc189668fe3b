// Renews the locks of a mirror whose bucket has Object Lock, as a cluster does its own. It never reads the
// first bucket. See docs/design/locks.md.
#pragma once

#include "node/lock/own_keys.h"
#include "node/mirror/claim.h"
#include "node/mirror/copier.h"

namespace varve::mirror {

class Locks {
 public:
  // Without a `store` it does nothing.
  Locks(VersionedStore* store, Route& route, Claim& claim) : store_(store), route_(route), claim_(claim) {}

  // Call it before anything is deleted: once the store has found its rule, a deletion only hides.
  Task<bool> is_due();
  Task<> renew();
  // Throws if the bucket keeps versions, and so may have a lock, but the keys may not learn of it.
  void require_known_rule() const;
  Duration pause_between_looks() const;

  // Until an audit has walked every catalogue, no pack is known to be garbage.
  bool knows_needs() const { return needs_.has_value(); }
  void before_walk();
  void after_walk(const Copier& copier);

 private:
  struct Needs {
    ObjectSet present;  // At the last whole walk.
    std::map<PackId, uint32_t> hollowed;
    ObjectSet wanted_before;  // By that walk and since, if the route has forgotten it.
  };

  bool is_garbage(const OwnKey& own) const;

  VersionedStore* store_;
  Route& route_;
  Claim& claim_;
  std::optional<LockRule> rule_;
  Instant ask_rule_at_ = Instant::min();
  bool has_warned_ = false;
  std::optional<Error> denial_;
  std::optional<Needs> needs_;
};

}  // namespace varve::mirror
