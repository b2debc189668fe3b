#pragma once

#include "node/control/operations.h"

namespace varve::control {

struct Context;
class RunningJob;

Task<Plan<RollBackGroup>> plan(Context& context, RollBackGroup op);
Task<JobRecord> act(Context& context, RollBackGroup op, RollbackBasis basis);

Task<Done> act(Context& context, HoldMoment op, Timestamp time);

// As JobBoard::Parts has them. The second never throws.
Task<> run_rollback(Context& context, RunningJob& job);
Task<> clean_up_rollback(Context& context, JobRecord job, uint32_t attempt);

}  // namespace varve::control
