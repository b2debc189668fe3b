#include "node/hosts/order_relay.h"

#include "base/util/defer.h"

namespace varve {
namespace {

constexpr Duration kAnswerLimit = 3 * kOrderPollLasts;
constexpr size_t kMaxPending = 64;

bool may_give(const Identity& caller, OrderKind kind, const VolumeState& volume) {
  switch (caller.role) {
    case Role::kNode:
    case Role::kAdmin:
      return true;
    case Role::kOperator:
      return kind != OrderKind::kResize && kind != OrderKind::kVouch;
    case Role::kHost:
      return volume.host == caller.name && (kind == OrderKind::kReport || kind == OrderKind::kVerify ||
                                            kind == OrderKind::kRepair || kind == OrderKind::kSettle);
    default:
      return kind == OrderKind::kReport;
  }
}

}  // namespace

OrderRelay::OrderRelay(LedLogs& logs, SplitterWatch& watch, RpcServer& server) : logs_(logs), watch_(watch) {
  server.handle<OrderRequest>(kEveryone, std::bind_front(&OrderRelay::pass_on, this));
  server.handle<PollOrdersRequest>({Role::kHost, Role::kAdmin}, std::bind_front(&OrderRelay::hand_out, this));
}

Task<OrderStatus> OrderRelay::pass_on(Identity caller, OrderRequest request) {
  const VolumeState volume = find_volume(request.group, request.volume).second;
  if (!may_give(caller, request.order.kind, volume))
    throw Error(ErrorCode::kDenied, "the credentials of {} do not allow that for {}", caller.name,
                volume.name);
  // Its caller holds up collections while it waits, and tries again later anyway.
  if (request.order.kind == OrderKind::kRecopy && !volume.attached)
    throw Error(ErrorCode::kFailed, "no splitter has attached {} on {}", volume.name, volume.host);
  const auto inbox = tray(request.group, request.volume);
  if (inbox->pending.size() >= kMaxPending)
    throw Error(ErrorCode::kUnavailable, "too many orders wait for {}", volume.name);
  const auto entry = inbox->pending.emplace(inbox->pending.end(), std::move(request.order), volume.session);
  const Defer withdraw([&] { inbox->pending.erase(entry); });
  inbox->filled.notify();
  const std::string what = fmt::format("waiting for the splitter of {} on {}", volume.name, volume.host);
  co_return co_await with_timeout(kAnswerLimit, what, entry->answer.get());
}

Task<std::vector<Order>> OrderRelay::hand_out(Identity caller, PollOrdersRequest request) {
  const auto [id, volume] = find_volume(request.group, request.volume);
  // One that has started alone has no session yet, and nor has a volume whose history was lost.
  if (volume.host != caller.name || volume.session != request.session || request.session == Session{})
    throw Error(ErrorCode::kFenced, "this splitter does not have {}", volume.name);
  watch_.hear(request.group, id, request.trouble);
  const auto inbox = tray(request.group, request.volume);
  for (const Pending& pending : inbox->pending) {
    // Its caller may have given up on the last splitter. One that has not asks again.
    if (pending.session != request.session)
      pending.answer.fail(
          std::make_exception_ptr(Error(ErrorCode::kUnavailable, "its splitter has restarted")));
    if (const auto found = request.answers.find(pending.order.id); found != request.answers.end())
      pending.answer.set(found->second);
  }
  const auto unanswered = [&] {
    std::vector<Order> orders;
    for (const Pending& pending : inbox->pending) {
      if (!pending.answer.settled()) orders.push_back(pending.order);
    }
    return orders;
  };
  // The polls of a group end together, so those of one host share their packets.
  const Duration phase = now().time_since_epoch() + Duration(request.group.value % kOrderPollLasts.count());
  if (unanswered().empty()) co_await inbox->filled.wait_for(kOrderPollLasts - (phase % kOrderPollLasts));
  co_return unanswered();
}

std::pair<VolumeId, VolumeState> OrderRelay::find_volume(GroupId group, const std::string& name) const {
  const std::shared_ptr<GroupLog> log = logs_.find(group);
  const std::optional<VolumeId> id = log->committed().find_volume(name);
  if (!id) throw Error(ErrorCode::kNotFound, "{} has no volume {:?}", log->group().name, name);
  return {*id, log->committed().volumes.at(*id)};
}

std::shared_ptr<OrderRelay::Tray> OrderRelay::tray(GroupId group, const std::string& volume) {
  const std::pair key(group, volume);
  std::shared_ptr<Tray> found = trays_[key].lock();
  if (!found) {
    found.reset(new Tray, [this, key](const Tray* unused) {
      trays_.erase(key);
      delete unused;
    });
    trays_[key] = found;
  }
  return found;
}

}  // namespace varve
