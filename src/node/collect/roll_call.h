// Tells a cluster that is about to adopt a bucket whether its owner is alive.
//
// The two may share nothing but the bucket, and an idle owner writes nothing. So the adopter leaves a
// question there, and the owner's nodes, which look for one every few seconds, store an answer. Silence
// proves nothing, so this only guards against a mistake: it is the new era that keeps an adoption safe.
#pragma once

#include "node/catalogue/ownership.h"

namespace varve {

constexpr const char* kQuestionKey = "roll-call/question";
constexpr const char* kAnswerKey = "roll-call/answer";

// Whether another cluster, of that era or a later one, answers. Takes some seconds if none does.
Task<bool> is_owner_alive(ObjectStore& store, uint64_t own_cluster, uint32_t era);

// One on each node.
class RollCallAnswerer {
 public:
  RollCallAnswerer(Kv& kv, ObjectStore& store);

 private:
  Task<> look();

  ObjectStore& store_;
  Mirror<Owner> owner_;  // A cluster that has lost etcd for a while is alive too.
  uint64_t answered_ = 0;
  Scope tasks_;
};

}  // namespace varve
