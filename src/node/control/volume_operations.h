#pragma once

#include "node/control/operations.h"
#include "protocol/order_messages.h"

namespace varve::control {

struct Context;
class RunningJob;

// Throws kNotFound.
Task<VolumeState> describe_volume(ClusterClient& cluster, std::string group, std::string volume);

// Nothing if it is silent.
Task<std::optional<OrderStatus>> ask_splitter(ClusterClient& cluster, std::string group, VolumeState volume);

Task<Done> act(Context& context, GrowVolume op, Done);

Task<Plan<ShrinkVolume>> plan(Context& context, ShrinkVolume op);
Task<JobRecord> act(Context& context, ShrinkVolume op, ShrinkBasis basis);
Task<> run_shrink(Context& context, RunningJob& job);

Task<Plan<ReassignVolume>> plan(Context& context, ReassignVolume op);
Task<Done> act(Context& context, ReassignVolume op, ReassignVolume::Basis basis);

Task<Plan<DismissAlert>> plan(Context& context, DismissAlert op);
Task<Done> act(Context& context, DismissAlert op, DismissAlert::Basis basis);

}  // namespace varve::control
