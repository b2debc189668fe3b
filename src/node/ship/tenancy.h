// A node's right to commit to the bucket, checked now and then for all its groups, and after each commit.
#pragma once

#include "node/catalogue/ownership.h"

namespace varve {

class Tenancy {
 public:
  Tenancy(Kv& kv, Directory& directory, Bucket bucket);

  // Returns the cluster's era, usually at once. Throws if the bucket is not, or is no longer, this cluster's.
  Task<uint32_t> confirm();

  // Call it once `catalogue` is published, and before anything is called shipped on the strength of it.
  // When it returns, whoever adopts the bucket will find that catalogue. Otherwise it throws as confirm().
  Task<> vouch_for(const Catalogue& catalogue);

  // For an answer that someone will act on: as confirm(), from what the bucket says after the call.
  Task<uint32_t> confirm_now();

  // Throws if the bucket is empty at this moment. As a rule that takes two GETs.
  Task<> require_stamps();

  // Throws kFailed if the bucket has been adopted or is ahead of etcd. A store that is down is no obstacle.
  Task<> refuse_if_superseded();

  // Throws kFailed if the bucket's roster is ahead of etcd. Only the first call asks.
  Task<> check_roster();

  // Why the bucket may not be used, if that is known.
  const std::string& refusal() const { return refusal_; }

 private:
  Task<uint32_t> confirm_since(Instant since);
  Task<> keep_up();
  Task<> enrol(std::string group);

  Kv& kv_;
  Directory& directory_;
  Bucket bucket_;
  uint32_t era_ = 0;
  Stamps stamps_;
  std::optional<Instant> confirmed_at_;  // When the question was asked.
  std::string refusal_;
  bool has_checked_roster_ = false;
  std::vector<std::string> enrolled_;
  std::vector<std::string> to_enrol_;
  Semaphore confirming_{1};
  Semaphore enrolling_{1};
  Scope tasks_;
};

}  // namespace varve
