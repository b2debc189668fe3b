#include "node/log/refusals.h"

namespace varve {
namespace {

// Twice this is within the patience of a reader that holds up a read.
constexpr Duration kPatience = 200ms;

void keep_newer(std::optional<GroupState>& kept, std::optional<GroupState> other) {
  if (other && (!kept || kept->position < other->position)) kept = std::move(other);
}

}  // namespace

std::optional<GroupState> recall(const LogContext& context, const Supervisor& supervisor, GroupId group) {
  std::optional<GroupState> state;
  // A later epoch that this node has opened may never be chosen.
  if (const Placement* placement = supervisor.placement(group))
    state = context.copies.committed({group, placement->open.epoch});
  for (const auto& leader : supervisor.leaders()) {
    if (leader->group().id == group) keep_newer(state, leader->committed());
  }
  return state;
}

Task<std::optional<GroupState>> gather_refusals(LogContext& context, const Supervisor& supervisor,
                                                GroupId group) {
  std::optional<GroupState> state = recall(context, supervisor, group);
  const Placement* placement = supervisor.placement(group);
  std::vector<NodeName> others = placement == nullptr ? std::vector<NodeName>{} : placement->open.nodes();
  std::erase(others, context.self);
  co_await parallel_for(others.size(), others.size() + 1, [&](size_t index) -> Task<> {
    try {
      keep_newer(state,
                 co_await context.call(others[index], RecallRequest{group}, kPatience, Lane::kControl));
    } catch (const Error&) {  // It is likely to be why there is no leader.
    }
  });
  Task<Versioned<Served>> note = load<Served>(context.kv, served_key(group));
  if (state) note = with_timeout(kPatience, "asking etcd", std::move(note));
  try {
    keep_newer(state, (co_await std::move(note)).value.refusals);
  } catch (const Error&) {
    if (!state) throw;
  }
  co_return state;
}

}  // namespace varve
