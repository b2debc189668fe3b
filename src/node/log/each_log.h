// A question for one group's leader, put to all the logs that a node leads in one call.
#pragma once

#include "clients/net/rpc.h"
#include "node/log/group_log.h"

namespace varve {

// A log that fails, or takes longer than this, is left out of the reply, so that it holds up no other.
constexpr Duration kEachLogPatience = 1s;

template <class Request>
struct ForEachLog {
  static inline const std::string kMethod = std::string(Request::kMethod) + ".each";
  using Reply = std::map<GroupId, typename Request::Reply>;
};

// Serves `Request`, and ForEachLog<Request>, whose requests have only their group set.
template <class Request>
void handle_for_each_log(RpcServer& server, const LedLogs& logs, const Roles& allowed,
                         RpcServer::Handler<Request> handler) {
  using Replies = ForEachLog<Request>::Reply;
  server.handle<Request>(allowed, handler);
  server.handle<ForEachLog<Request>>(allowed, [&logs, handler](Identity caller, auto) -> Task<Replies> {
    Replies replies;
    const auto ask = [&](GroupId group) -> Task<> {
      try {
        replies.emplace(group, co_await handler(caller, Request{.group = group}));
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the caller asks that group by itself.
      }
    };
    Scope asking;
    for (const auto& log : logs.all()) asking.spawn(ask(log->group().id));
    co_await race(asking.join(), sleep_for(kEachLogPatience));
    co_return replies;
  });
}

}  // namespace varve
