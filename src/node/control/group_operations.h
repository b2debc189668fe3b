#pragma once

#include "node/control/operations.h"

namespace varve::control {

struct Context;

bool keeps_less(const GroupPolicy& next, const GroupPolicy& before);

// Throws kUsage for a policy that makes no sense, or for a tier that ends before `keep_all` does, unless
// `before` has it too: raising `keep_all` over a tier is no mistake.
void check_policy_change(const GroupPolicy& next, const GroupPolicy& before);

Task<Plan<CreateGroup>> plan(Context& context, CreateGroup op);
Task<Done> act(Context& context, CreateGroup op, Done);

Task<Plan<SetPolicy>> plan(Context& context, SetPolicy op);
Task<Done> act(Context& context, SetPolicy op, Done);

Task<Plan<DeleteGroup>> plan(Context& context, DeleteGroup op);
Task<Done> act(Context& context, DeleteGroup op, DeleteGroup::Basis basis);

}  // namespace varve::control
