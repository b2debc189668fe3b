// A node's answers to operations.h.
#pragma once

#include "node/control/context.h"
#include "node/control/delegates.h"
#include "node/control/job_board.h"

namespace varve::control {

class ControlService {
 public:
  struct Parts {
    NodeName self;
    Kv& kv;
    ClusterClient& cluster;
    Bucket bucket;  // As in Workplace.
    ScratchPlace scratch;
    AuditLog& audit;
    std::function<Timestamp()> cluster_time;
    RunningJob::IsRevoked is_revoked;
  };

  ControlService(const Parts& parts, RpcServer& server);

 private:
  template <class Op>
  void serve(RpcServer& server);

  template <class Value>
  Task<Answer<Value>> answer(Identity who, Right right, std::string group,
                             std::function<Task<Value>(Context&)> step);

  Task<> on_behalf_of(Identity who, std::function<Task<>(Context&)> step);

  Delegates delegates_;
  Workplace workplace_;
  JobBoard jobs_;
};

}  // namespace varve::control
