// What a splitter tells the audit log about `varve bypass`, once it reaches a node again.
#pragma once

#include "clients/net/rpc.h"

namespace varve {

struct BypassAct {
  Timestamp at;  // By the host's clock.
  std::string user;
  std::vector<std::string> groups;
};

struct AuditBypassRequest {
  static constexpr std::string_view kMethod = "hosts.audit_bypass";
  using Reply = Done;
  BypassAct act;
};

}  // namespace varve
