#include "host/service/standby.h"

#include <spdlog/spdlog.h>

#include "clients/net/protocol_version.h"
#include "protocol/health.h"

namespace varve::service {
namespace {

constexpr Duration kPatience = 2s;
constexpr Duration kShortPause = 250ms;

// Each question to an old node costs it a handshake.
constexpr Duration kLongPause = 5s;

// This long after its own limit, the node has switched the cluster, or no longer may.
constexpr Duration kTimeToCommit = 2s;

}  // namespace

Task<bool> runs_older_release(ClusterClient& cluster) {
  const std::vector<Address> nodes = cluster.nodes();
  const Promise<> switched;
  bool is_older = false;
  const auto ask = [&](size_t index) -> Task<> {
    try {
      if ((co_await cluster.rpc().call(nodes[index], StandByRequest{}, kPatience)).is_switched)
        switched.set();
      is_older = true;
      co_return;
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
    const auto version = co_await ask_protocol(cluster.rpc().network(), nodes[index], kPatience / 2);
    is_older = is_older || (version && *version < kProtocolVersion);
  };
  co_await race(switched.get(), parallel_for(nodes.size(), nodes.size(), ask));
  co_return is_older && !switched.settled();
}

Standby::Standby(ClusterClient& cluster, std::set<std::string> volumes, bool holds)
    : cluster_(cluster),
      report_{.splitter = runtime().random() | 1, .volumes = std::move(volumes), .holds = holds} {
  for (const Address& node : std::vector(cluster.nodes())) asking_.spawn(keep_asking(node));
}

Task<> Standby::keep_asking(Address node) {
  while (!is_switched_) {
    try {
      const UpgradeOrder order = co_await ask(node, attempts_.contains(node) ? attempts_[node] : 0);
      is_switched_ = is_switched_ || order.is_switched;
      attempts_[node] = order.attempt;
      hold_ = std::max(hold_, order.hold);
      heard_.notify();
      continue;
    } catch (const Error& error) {
      spdlog::debug("standing by: {}", error.what());
    }
    // If the node that gave an order has died, any other may be the first to know the outcome.
    const Instant failed = now();
    do {
      co_await sleep_for(kShortPause);
    } while (now() < failed + kLongPause && !attempts_.contains(node) &&
             now() < ordered_at_.value_or(now()) + 2 * kStandByLasts);
  }
}

// Asks again at once whenever there is more to report.
Task<UpgradeOrder> Standby::ask(Address node, uint64_t attempt) {
  const auto change = [](Signal& changed) -> Task<> { co_await changed.wait(); };
  while (true) {
    StandByRequest request = report_;
    if (std::exchange(request.attempt, attempt) != attempt && report_.attempt != 0) {
      request.holds = false;  // It holds for another attempt, whose end would have it let go.
      request.trouble.clear();
    }
    const Promise<UpgradeOrder> answer;
    co_await race(deliver(cluster_.rpc().call(node, request, kStandByLasts + kPatience), answer),
                  change(changed_));
    if (answer.settled()) co_return co_await answer.get();
  }
}

Task<> Standby::wait_for_order() {
  for (; !is_switched_; co_await heard_.wait()) {
    for (const auto& [node, attempt] : attempts_) {
      if (attempt == 0 || attempt == report_.attempt || report_.holds) continue;
      report_.attempt = attempt;
      report_.trouble.clear();
      ordered_by_ = node;
      ordered_at_ = now();
      due_ = now() + kTimeToHandOver + hold_ + kTimeToCommit;
      co_return;
    }
  }
}

void Standby::report_holding() {
  report_.holds = true;
  due_ = now() + hold_ + kTimeToCommit;
  heard_.notify();
  changed_.notify();
}

void Standby::report_trouble(std::string trouble) {
  report_.trouble = std::move(trouble);
  changed_.notify();
}

Task<bool> Standby::wait_for_outcome() {
  const auto is_called_off = [&] { return attempts_[ordered_by_] != report_.attempt; };
  while (!is_switched_ && !is_called_off() && now() < due_) co_await heard_.wait_for(due_ - now());
  // The switch ends every old node. If none answers, the old splitter could do nothing with the clients.
  const bool is_ours =
      is_switched_ || (report_.holds && !is_called_off() && !co_await runs_older_release(cluster_));
  ordered_at_.reset();
  report_.holds = false;
  changed_.notify();
  co_return is_ours || is_switched_;
}

Task<> report_holding_until_switched(ClusterClient& cluster, std::set<std::string> volumes) {
  try {
    co_await cluster.call_any(HealthRequest{}, kPatience);
    co_return;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable) co_return;
  }
  co_await Standby(cluster, std::move(volumes), true).wait_for_order();
}

}  // namespace varve::service
