// Whether a bucket still has what was committed to it. Neither its address nor its label tells: it may have
// gone back to an earlier state, or be a copy.
#pragma once

#include "node/catalogue/records.h"
#include "protocol/directory.h"

namespace varve {

using KeysById = std::map<ObjectId, std::string>;

Task<bool> has_object(Bucket bucket, std::string key);
Task<KeysById> find_missing(NewObjects objects, std::function<Task<bool>(std::string key)> has);

// Those of the record's objects that are missing, though no collection has freed them and no check has given
// them up.
Task<KeysById> find_lost(Kv& kv, Bucket bucket, CatalogueRecord record);

// Throws kFailed, with the ways on, if any is lost. No catalogue may be published on top of that.
Task<> require_objects(Kv& kv, Bucket bucket, CatalogueRecord record);

// Whether the bucket lacks what etcd shows of the cluster's latest commits, as a copy does once any group has
// committed elsewhere. One lost object is not enough for that.
Task<bool> lacks_latest_commits(Kv& kv, Bucket bucket);

// What the bucket shows of the packs and timeline objects that etcd names.
struct Witness {
  std::string key;          // Of one that it has, if any.
  bool is_lacking = false;  // It has none, though some are neither freed nor given up.
};
Task<Witness> find_witness(Kv& kv, Bucket bucket);

// Draws some of the packs and timeline objects that etcd names, and returns whether the bucket has over half
// of them. With no history, that is false.
Task<bool> shows_most_history(Kv& kv, Bucket bucket);

// To any node, about the bucket that its own settings lead to.
struct HasObjectRequest {
  static constexpr std::string_view kMethod = "catalogue.has_object";
  using Reply = bool;
  std::string key;
};

struct OtherNodes {
  NodeName self;
  Directory& directory;
  RpcClient& rpc;

  // Nodes that are down, or whose store does not answer, have no say.
  struct Votes {
    size_t same = 0;
    size_t other = 0;

    // With this node's own.
    bool are_in_favour() const { return same >= other; }
  };

  // Whether they too have that object, or lack it. It returns once the rest cannot change the outcome.
  Task<Votes> compare(std::string key, bool is_present) const;

  // For a node that is outvoted.
  Error disagreement() const;
};

}  // namespace varve
