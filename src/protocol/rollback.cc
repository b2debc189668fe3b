#include "protocol/rollback.h"

#include "protocol/report_messages.h"

namespace varve {
namespace {

Task<BeginRollbackRequest> draft(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                                 RollBack rollback) {
  const GroupState state = (co_await cluster.call_leader(group, LogStatusRequest{}, kOrderPatience)).state;
  for (const std::string& name : volumes) {
    const std::optional<VolumeId> id = state.find_volume(name);
    if (!id) throw Error(ErrorCode::kNotFound, "{} has no volume {}", group, name);
    rollback.volumes.push_back(*id);
  }
  co_return BeginRollbackRequest{.rollback = std::move(rollback),
                                 .deadline = state.time + kTimeToBeginRollback,
                                 .follows = state.last_rollback};
}

Order order_for(OrderKind kind, const BeginRollbackRequest& begin) {
  return {.kind = kind,
          .size = begin.rollback.volumes.size(),
          .position = begin.rollback.target,
          .token = begin.rollback.token,
          .deadline = begin.deadline};
}

uint64_t or_random(uint64_t token) { return token != 0 ? token : runtime().random() | 1; }
uint64_t for_rehearsal(uint64_t token) { return token ^ 2; }

Task<> withdraw(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                const BeginRollbackRequest& begin, const RollbackOptions& options) {
  if (options.terms.before_withdrawing) co_await options.terms.before_withdrawing();
  co_await order_all(cluster, group, volumes, order_for(OrderKind::kRelease, begin));
  if (options.on_refused) co_await options.on_refused();
}

}  // namespace

Task<> rehearse_rollback(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                         Position target, OrderProgress on_comparing, uint64_t token) {
  const auto begin = co_await draft(cluster, group, volumes, {for_rehearsal(or_random(token)), target});
  const auto report = [&](const OrderStatus& status) {
    if (on_comparing && status.total > 0) on_comparing(status);
  };
  const Promise<Round> settled;
  Scope beside;
  beside.spawn(deliver(order_all(cluster, group, volumes, {.kind = OrderKind::kSettle}, report), settled));
  const Round promised = co_await order_all(cluster, group, volumes, order_for(OrderKind::kReserve, begin));
  co_await order_all(cluster, group, volumes, order_for(OrderKind::kRelease, begin));
  promised.rethrow();
  (co_await settled.get()).rethrow();
}

Task<uint64_t> roll_volumes_back(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                                 Position target, RollbackOptions options) {
  const RollbackTerms& terms = options.terms;
  auto begin = co_await draft(cluster, group, volumes, {or_random(terms.token), target, options.target_time});
  begin.follows = terms.follows.value_or(begin.follows);
  std::exception_ptr refusal;
  try {
    (co_await order_all(cluster, group, volumes, order_for(OrderKind::kReserve, begin))).rethrow();
    if (options.on_promised) co_await options.on_promised();
    if (terms.before_beginning) co_await terms.before_beginning(begin);
  } catch (const Error&) {
    refusal = std::current_exception();
  }
  if (!refusal) co_return co_await begin_rollback(cluster, group, volumes, begin, options);
  co_await withdraw(cluster, group, volumes, begin, options);
  std::rethrow_exception(refusal);
}

Task<uint64_t> begin_rollback(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                              const BeginRollbackRequest& begin, RollbackOptions options) {
  const auto order = [&](OrderKind kind, OrderProgress on_progress = {}) {
    return order_all(cluster, group, volumes, order_for(kind, begin), std::move(on_progress));
  };
  std::exception_ptr refusal;
  try {
    co_await cluster.call_leader(group, begin, kOrderPatience);
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kUnavailable) {
      throw Error(error.code(), "{}\nThe rollback may have begun: `varve group show {}` says so.",
                  error.what(), group);
    }
    if (error.code() != ErrorCode::kFailed) throw;
    refusal = std::current_exception();
  }
  if (refusal) {
    co_await withdraw(cluster, group, volumes, begin, options);
    std::rethrow_exception(refusal);
  }
  try {
    const Round rolled = co_await order(OrderKind::kRollBack, options.on_progress);
    rolled.rethrow();
    (co_await order(OrderKind::kRelease)).rethrow();
    co_return rolled.sum.bytes;
  } catch (const Error& error) {
    throw Error(error.code(),
                "{}\nThe rollback had begun: `varve group show {}` says whether it is still under way.",
                error.what(), group);
  }
}

Task<> release_promises(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                        uint64_t token) {
  for (const uint64_t each : {token, for_rehearsal(token)})
    co_await order_all(cluster, group, volumes, {.kind = OrderKind::kRelease, .token = each});
}

}  // namespace varve
