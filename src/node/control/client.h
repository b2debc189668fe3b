// How a command or the HTTP API plans and carries out the operations of operations.h.
#pragma once

#include "node/control/operations.h"

namespace varve::control {

// For reaching a node. One that answers is waited for, however long an operation takes.
constexpr Duration kControlPatience = 15s;

// Throws kUnavailable once no node has answered for that long, and never returns.
Task<> watch_nodes(ClusterClient& cluster);

// Returns the job once it has succeeded, and otherwise throws what it failed with.
Task<JobRecord> await_end(ClusterClient& cluster, uint64_t id, std::function<void(const JobRecord&)> on_news);

class Client {
 public:
  using Warn = std::function<void(const std::string&)>;

  Client(ClusterClient& cluster, Warn warn) : cluster_(cluster), warn_(std::move(warn)) {}

  ClusterClient& cluster() { return cluster_; }

  template <class Op>
  Task<Plan<Op>> plan(Op op) {
    return ask<Plan<Op>>(PlanRequest<Op>{std::move(op)});
  }

  // Takes the warrant or dates the ticket, if it has one.
  template <class Op>
  Task<typename Op::Result> act(Op op, typename Op::Basis basis = {}) {
    if constexpr (requires { op.ticket; })
      op.ticket.issued = co_await cluster_.call_any(ClusterTimeRequest{}, kControlPatience);
    typename Op::Result result;
    if constexpr (requires { op.warrant; }) {
      co_await with_warrant(cluster_, op.subject(), kControlPatience, [&](Warrant warrant) -> Task<> {
        op.warrant = warrant;
        result = co_await act_as_it_is(op, basis);
      });
    } else {
      result = co_await act_as_it_is(op, basis);
    }
    co_return result;
  }

  // For a caller that shares one warrant among many.
  template <class Op>
  Task<typename Op::Result> act_as_it_is(Op op, typename Op::Basis basis = {}) {
    return ask<typename Op::Result>(ActRequest<Op>{std::move(op), std::move(basis)});
  }

  // Makes the bookmark while the group's hosts are frozen. The caller leads that itself, so that no node goes
  // on to freeze them for a caller that has gone.
  Task<Bookmark> create_frozen(CreateBookmark op);

 private:
  template <class Value, class Request>
  Task<Value> ask(Request request) {
    Answer<Value> answer;
    const auto call = [&]() -> Task<> { answer = co_await cluster_.call_any(request, 24h); };
    co_await race(call(), watch_nodes(cluster_));
    for (const std::string& warning : answer.warnings) warn_(warning);
    if (!answer.value) throw Error(ErrorCode::kUnavailable, "{}", answer.unreachable);
    co_return *std::move(answer.value);
  }

  ClusterClient& cluster_;
  Warn warn_;
};

}  // namespace varve::control
