// Whether etcd answers this node just now. A watch takes seconds to notice that it does not.
#pragma once

#include "base/runtime/scope.h"
#include "clients/etcd/kv.h"

namespace varve {

class EtcdPulse {
 public:
  explicit EtcdPulse(Kv& kv) : kv_(kv) {}

  // Call it again and again, for as long as the answer matters.
  void take();

  bool is_missing() const;

 private:
  Task<> ask();

  Kv& kv_;
  std::optional<Instant> unanswered_since_;
  Instant taken_at_;
  Scope asking_;
};

}  // namespace varve
