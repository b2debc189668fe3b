// The gaps of a group whose leader does not answer as one. Whatever was committed once is still true, so they
// come from etcd's note and from the nodes' memories. A reader may reach any node and nothing else, so
// leaders tell all nodes of the gaps that are not shipped.
#pragma once

#include "node/log/supervisor.h"
#include "protocol/noted_refusals.h"

namespace varve {

struct TellRefusalsRequest {
  static constexpr std::string_view kMethod = "log.tell_refusals";
  using Reply = Done;
  GroupId group;
  uint32_t era = 0;  // Positions of different eras cannot be compared.
  GroupState committed;
};

class Refusals {
 public:
  Refusals(LogContext& context, const Supervisor& supervisor);

  void hear(TellRefusalsRequest news);
  std::optional<GroupState> recall(GroupId group) const;
  Task<std::optional<GroupState>> gather(NotedRefusalsRequest request);

 private:
  struct Heard {
    TellRefusalsRequest news;
    Instant at;
  };

  const Heard* heard(GroupId group, uint32_t era) const;
  Task<> load_notes();
  Task<> keep_telling();
  bool must_tell(const Leader& leader) const;
  Task<> tell(NodeName node, TellRefusalsRequest news);

  LogContext& context_;
  const Supervisor& supervisor_;
  std::map<GroupId, Heard> heard_;
  Scope tasks_;
};

}  // namespace varve
