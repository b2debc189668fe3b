// Makes sure that a node's commits go to the bucket that has their groups' earlier ones, and that the other
// nodes use. See docs/design/shipping.md.
#pragma once

#include "node/catalogue/condemned.h"
#include "node/catalogue/continuity.h"
#include "node/ship/tenancy.h"

namespace varve {

// What a commit begins to refer to.
struct Referents {
  std::set<ObjectId> all;  // With those that background work has yet to store.
  NewObjects stored;       // For this commit.
  std::set<PackId> bases;
};

class BucketProof {
 public:
  BucketProof(Kv& kv, Bucket bucket, Tenancy& tenancy, Condemned& condemned, OtherNodes others)
      : kv_(kv), bucket_(bucket), tenancy_(tenancy), condemned_(condemned), others_(std::move(others)) {}

  // Call it just before the commit that follows `last`, unless that only moves the log on. Those of its
  // referents that the bucket lacks are condemned, so that the commit is refused. Throws if the bucket lacks
  // `last`, or is not the other nodes'.
  Task<> examine(const Catalogue& last, const Referents& referents);

  // Call it before a committed catalogue that the bucket lacks is published again. Throws kFailed if the
  // bucket has lost its label, or that commit's objects.
  Task<> require_objects(const CatalogueRecord& record);

  enum class Age : uint8_t {
    kNew,         // This node has just committed and published it.
    kUnreleased,  // The journals have its writes still.
    kReleased,
  };

  // Call it once the copy of the record's catalogue is published, and before that is called shipped.
  Task<> confirm(const CatalogueRecord& record, Age age);

  // Set while this node is outvoted.
  std::string refusal() const { return is_outvoted_ ? others_.disagreement().what() : ""; }

  // Another node has asked for an object that is not here, so one of the two may have the wrong bucket.
  void doubt() { agreed_until_ = {}; }

 private:
  Task<bool> has_beside_stamps(std::string key);
  Task<> require_clusters_history();
  Task<bool> has_beside(Promise<bool> has_last, std::string key);
  Task<> find_missing_bases(const std::set<PackId>& bases, Promise<bool> has_last, ObjectSet& missing);
  Task<bool> do_others_have(std::string key, bool is_new);

  Kv& kv_;
  Bucket bucket_;
  Tenancy& tenancy_;
  Condemned& condemned_;
  OtherNodes others_;
  std::optional<Instant> agreed_until_;
  bool is_outvoted_ = false;
  std::set<PackId> seen_bases_;
  std::string witness_;  // A catalogue that was published after those were seen.
  std::string history_;  // A committed object that the bucket has shown.
  Semaphore asking_{1};
  Semaphore seeing_{1};
};

}  // namespace varve
