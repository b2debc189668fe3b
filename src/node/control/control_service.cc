#include "node/control/control_service.h"

#include "base/util/names.h"
#include "node/control/bookmark_operations.h"
#include "node/control/group_operations.h"
#include "node/control/rollback_operation.h"
#include "node/control/volume_operations.h"

namespace varve::control {
namespace {

template <class Op>
Right right_to_plan(const Op& op) {
  if constexpr (requires { op.right_to_plan(); }) return op.right_to_plan();
  return op.right();
}

Task<> run_job(Context& context, RunningJob& job) {
  if (job.record().rollback) return run_rollback(context, job);
  if (job.record().shrink) return run_shrink(context, job);
  throw Error(ErrorCode::kFailed, "this release does not know that kind of job");
}

Task<> clean_up_job(Context& context, JobRecord job, uint32_t attempt) {
  if (job.rollback) co_await clean_up_rollback(context, std::move(job), attempt);
}

}  // namespace

ControlService::ControlService(const Parts& parts, RpcServer& server)
    : delegates_(parts.cluster),
      workplace_{parts.cluster, parts.bucket, parts.scratch, parts.audit, jobs_},
      jobs_({parts.self, parts.kv, parts.audit, parts.cluster_time, parts.is_revoked,
             [this](RunningJob& job) {
               return on_behalf_of(job.record().who,
                                   [&job](Context& context) { return run_job(context, job); });
             },
             [this](const JobRecord& job, uint32_t attempt) {
               return on_behalf_of(job.who,
                                   [=](Context& context) { return clean_up_job(context, job, attempt); });
             }},
            server) {
  server.handle<ClusterTimeRequest>(
      kEveryone,
      [time = parts.cluster_time](Identity, ClusterTimeRequest) -> Task<Timestamp> { co_return time(); });
  server.open_to_limited(ClusterTimeRequest::kMethod);
  serve<CreateGroup>(server);
  serve<SetPolicy>(server);
  serve<DeleteGroup>(server);
  serve<CreateBookmark>(server);
  serve<SetPin>(server);
  serve<DeleteBookmark>(server);
  serve<RollBackGroup>(server);
  serve<HoldMoment>(server);
  serve<GrowVolume>(server);
  serve<ShrinkVolume>(server);
  serve<ReassignVolume>(server);
  serve<DismissAlert>(server);
}

// Hosts have no part in this, whatever their rights.
template <class Op>
void ControlService::serve(RpcServer& server) {
  server.handle<ActRequest<Op>>(kViewersAndUp, [this](const Identity& who, const ActRequest<Op>& request) {
    return answer<typename Op::Result>(
        who, request.op.right(), request.op.group,
        [request](Context& context) { return act(context, request.op, request.basis); });
  });
  server.open_to_limited(ActRequest<Op>::kMethod);
  if constexpr (requires(Context& context, Op op) { plan(context, op); }) {
    server.handle<PlanRequest<Op>>(
        kViewersAndUp, [this](const Identity& who, const PlanRequest<Op>& request) {
          return answer<Plan<Op>>(who, right_to_plan(request.op), request.op.group,
                                  [request](Context& context) { return plan(context, request.op); });
        });
    server.open_to_limited(PlanRequest<Op>::kMethod);
  }
}

template <class Value>
Task<Answer<Value>> ControlService::answer(Identity who, Right right, std::string group,
                                           std::function<Task<Value>(Context&)> step) {
  check_name("group", group);
  require_right(who, right, group);
  Answer<Value> answer;
  co_await on_behalf_of(who, [&](Context& context) -> Task<> {
    try {
      answer.value = co_await step(context);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kUnavailable) throw;
      answer.unreachable = error.what();
    }
    answer.warnings = std::move(context.warnings);
  });
  co_return answer;
}

Task<> ControlService::on_behalf_of(Identity who, std::function<Task<>(Context&)> step) {
  const std::shared_ptr<ClusterClient> cluster = delegates_.of(who);
  Context context{workplace_, std::move(who), *cluster};
  co_await step(context);
}

}  // namespace varve::control
