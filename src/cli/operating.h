// For the commands that change the estate. The nodes have the rules: a command only shows what they plan,
// asks, and follows the job.
#pragma once

#include "cli/command.h"
#include "node/control/client.h"

namespace varve::cli {

// It logs the nodes' warnings.
control::Client client_of(ClusterClient& cluster);

// A POINT that means the same on a node, whose time zone may differ. Throws kUsage.
std::string with_zone(std::string_view point);

// Plans it, and returns once the user has agreed to each loss.
template <class Op>
Task<typename Op::Basis> agree_to(Invocation& invocation, Op op, bool yes) {
  const control::Plan<Op> plan = co_await client_of(invocation.cluster()).plan(std::move(op));
  for (const std::string& loss : plan.losses) confirm(loss, yes);
  co_return plan.basis;
}

template <class Op>
Task<typename Op::Result> perform(Invocation& invocation, Op op, bool yes) {
  const typename Op::Basis basis = co_await agree_to(invocation, op, yes);
  co_return co_await client_of(invocation.cluster()).act(op, basis);
}

// Shows its progress, and returns it once it has succeeded. Unless it `is_patient`, it throws kUnavailable
// when the job is held up by something that does not answer.
Task<control::JobRecord> follow_job(Invocation& invocation, uint64_t id, bool is_patient);

// The same for the job that `start` starts. A signal cancels it, unless it has begun to change volumes.
Task<control::JobRecord> start_and_follow(Invocation& invocation, Task<control::JobRecord> start);

template <class Op>
Task<control::JobRecord> run_as_job(Invocation& invocation, Op op, typename Op::Basis basis) {
  op.ticket.id = runtime().random();
  control::Client client = client_of(invocation.cluster());
  co_return co_await start_and_follow(invocation, client.act(op, basis));
}

}  // namespace varve::cli
