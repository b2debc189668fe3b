// A gap can reach back over shipped moments, and a reader may reach one node and nothing else. So a leader
// tells every node of the gaps that are not shipped, and any node answers for a group that has no leader.
#pragma once

#include "node/log/supervisor.h"

namespace varve {

struct TellRefusalsRequest {
  static constexpr std::string_view kMethod = "log.tell_refusals";
  using Reply = Done;
  std::map<StreamId, NewRefusals> refusals;
};

class UnshippedGaps {
 public:
  UnshippedGaps(LogContext& context, const Supervisor& supervisor);

  void serve(RpcServer& server);

 private:
  struct Heard {
    Epoch epoch;
    NewRefusals refusals;
  };

  void hear(StreamId stream, const NewRefusals& refusals);
  Task<> load_notes();
  Task<> keep_telling();
  bool is_news(GroupId group, const NewRefusals& refusals) const;
  Task<> tell(NodeName node, TellRefusalsRequest news);
  NewRefusals recall(GroupId group) const;
  Task<NewRefusals> answer(Identity caller, NewRefusalsRequest request) const;

  LogContext& context_;
  const Supervisor& supervisor_;
  std::map<GroupId, Heard> heard_;
  Scope tasks_;
};

}  // namespace varve
