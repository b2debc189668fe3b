#include "node/admin/upgrade_desk.h"

#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "base/util/units.h"
#include "clients/net/protocol_version.h"
#include "node/access/credential_list.h"
#include "node/admin/membership.h"
#include "node/admin/upgrade_steps.h"
#include "protocol/health.h"
#include "protocol/log_messages.h"

namespace varve {
namespace {

constexpr Duration kLookEvery = 5ms;
constexpr Duration kCountEvery = 1s;
constexpr Duration kSplitterIsGone = 3 * kStandByLasts;
constexpr Duration kTimeToAnswer = 100ms;  // For the last replies to leave.

// An old splitter hears of a new policy with its next heartbeat, and then has to note it.
constexpr Duration kTimeToHearPolicy = 2s;

// Of those that answer.
Task<std::multiset<uint8_t>> ask_protocols(Network& network, std::vector<NodeInfo> nodes) {
  std::multiset<uint8_t> versions;
  co_await parallel_for(nodes.size(), nodes.size(), [&](size_t index) -> Task<> {
    if (const auto version = co_await ask_protocol(network, nodes[index].address, kCountEvery))
      versions.insert(*version);
  });
  co_return versions;
}

class Desk {
 public:
  Desk(Kv& kv, Network& network, NodeInfo self)
      : kv_(kv),
        network_(network),
        self_(std::move(self)),
        rpc_(network),
        directory_(kv),
        credentials_(
            kv, unused_server_, rpc_, directory_, [] { return runtime().wall_time(); },
            [] { return false; }) {
    serve<StandByRequest>({Role::kHost}, std::bind_front(&Desk::hear, this));
    serve<UpgradeRequest>({Role::kAdmin}, [this](auto, auto request) { return advance(std::move(request)); });
    serve<DescribeUpgradeRequest>(kViewersAndUp, [this](auto, auto) { return describe(); });
    turn_away<HealthRequest>();
    turn_away<LocateRequest>();
  }

  ~Desk() { server_.stop(); }

  Task<> run(Address listen, std::function<void()> on_waiting) {
    co_await credentials_.wait_until_loaded();
    server_.start(network_.listen(listen));
    on_waiting();
    Scope counting;
    counting.spawn(repeat("counting the old nodes", kCountEvery, [this] { return switch_if_none_runs(); }));
    co_await insist_on_etcd(
        [&]() -> Task<bool> { co_return order_.is_switched || (co_await load_protocol(kv_)).is_switched(); });
    give({.is_switched = true});
    co_await sleep_for(kTimeToAnswer);
  }

 private:
  struct Splitter {
    StandByRequest said;
    Instant heard;
  };

  template <class Request>
  void serve(Roles allowed, RpcServer::Handler<Request> handler) {
    server_.handle<Request>(std::move(allowed), [this, handler](Identity caller, Request request) {
      if (credentials_.is_shut_out(caller))
        throw Error(ErrorCode::kDenied, "the certificate of {} is revoked, or has expired", caller.name);
      return handler(std::move(caller), std::move(request));
    });
  }

  template <class Request>
  void turn_away() {
    serve<Request>(kEveryone, [this](auto, auto) -> Task<typename Request::Reply> {
      throw Error(ErrorCode::kUnavailable, "{} waits until the cluster runs {}: see `varve upgrade`",
                  self_.name, self_.release);
    });
  }

  void give(UpgradeOrder order) {
    order_ = order;
    ordered_.notify();
  }

  Task<UpgradeOrder> hear(Identity host, StandByRequest request) {
    if (request.splitter == 0) co_return order_;
    const uint64_t known = request.attempt;
    const auto key = std::pair(host.name, request.splitter);
    splitters_[key] = {std::move(request), now()};
    if (known == order_.attempt && !order_.is_switched) co_await ordered_.wait_for(kStandByLasts);
    co_return order_;
  }

  VolumesByHost volumes_of(const std::function<bool(const StandByRequest&)>& counts) {
    std::erase_if(splitters_, [](const auto& entry) { return now() - entry.second.heard > kSplitterIsGone; });
    VolumesByHost volumes;
    for (const auto& [key, splitter] : splitters_) {
      if (counts(splitter.said))
        volumes[key.first].insert(splitter.said.volumes.begin(), splitter.said.volumes.end());
    }
    return volumes;
  }

  Task<UpgradeSurvey> survey(std::set<std::string> without) {
    UpgradeSurvey found = co_await survey_upgrade(
        kv_, self_.release, volumes_of([](const StandByRequest&) { return true; }), std::move(without));
    for (ProcessRelease& node : found.report.nodes) {
      if (node.name == self_.name) node.release = self_.release;
    }
    co_return found;
  }

  Task<UpgradeReport> describe() { co_return (co_await survey({})).report; }

  Task<UpgradeReport> advance(UpgradeRequest request) {
    const auto turn = co_await turn_.acquire();
    if (request.cancels) {
      co_await release_gap_groups(kv_);
      co_return co_await describe();
    }
    while (co_await hold_gap_groups(kv_)) co_await sleep_for(kTimeToHearPolicy);
    UpgradeSurvey found = co_await survey(request.without);
    if (found.report.is_switched || found.report.steps_left() > 0) co_return found.report;
    found.report.called_off = co_await attempt(std::move(found.awaited), std::move(request.without));
    found.report.is_switched = found.report.called_off.empty();
    if (!found.report.is_switched) spdlog::warn("the switch is called off: {}", found.report.called_off);
    co_return found.report;
  }

  // Returns why it was called off, or nothing. The hosts hear of neither outcome until it is certain.
  Task<std::string> attempt(VolumesByHost awaited, std::set<std::string> without) {
    const ClusterProtocol seen = co_await load_protocol(kv_);
    if (seen.is_switched()) co_return "";
    spdlog::info("telling the hosts to hold their clients");
    give({.attempt = runtime().random() | 1});
    const Defer call_off([this] { give({.is_switched = order_.is_switched}); });
    const Instant deadline = now() + kTimeToHold;
    std::string trouble;
    try {
      co_await require_holding(std::move(awaited), deadline);
      // Meanwhile a host may have started an old splitter, or a new one may have died and left the clients to
      // it.
      awaited = (co_await with_timeout(deadline - now(), "reading etcd", survey(std::move(without)))).awaited;
      for (auto& [key, splitter] : splitters_) splitter.said.holds = false;
      ordered_.notify();
      co_await require_holding(std::move(awaited), deadline);
      if (now() > deadline) co_return "it took too long";
      spdlog::info("switching the cluster to {}", self_.release);
      order_.is_switched = co_await try_to_switch(kv_, seen);
      trouble = "another node has begun to wait for the upgrade";
    } catch (const Error& error) {
      trouble = error.what();
    }
    if (!order_.is_switched) {
      co_await insist_on_etcd([&]() -> Task<bool> {
        if (co_await settle_switch(kv_)) order_.is_switched = true;
        co_return true;
      });
    }
    co_return order_.is_switched ? "" : trouble;
  }

  Task<> require_holding(VolumesByHost awaited, Instant deadline) {
    for (;; co_await sleep_for(kLookEvery)) {
      VolumesByHost held = volumes_of(
          [&](const StandByRequest& said) { return said.holds && said.attempt == order_.attempt; });
      std::erase_if(awaited,
                    [&](const auto& host) { return std::ranges::includes(held[host.first], host.second); });
      if (awaited.empty()) co_return;
      for (const auto& [key, splitter] : splitters_) {
        if (awaited.contains(key.first) && splitter.said.attempt == order_.attempt &&
            !splitter.said.trouble.empty())
          throw Error(ErrorCode::kFailed, "{}: {:?}", key.first, splitter.said.trouble);
      }
      if (now() >= deadline) {
        throw Error(ErrorCode::kFailed, "{} did not take the clients of its old splitter within {}",
                    awaited.begin()->first, format_duration(kTimeToHold));
      }
    }
  }

  // With no old node left nothing is served, so the switch takes nothing away. The majority keeps a node that
  // is only cut off, or is the first to boot, from deciding so.
  Task<> switch_if_none_runs() {
    const ClusterProtocol seen = co_await load_protocol(kv_);
    const auto versions = co_await ask_protocols(network_, seen.nodes);
    const size_t waiting = versions.count(kProtocolVersion);
    if (waiting < versions.size() || 2 * waiting <= seen.nodes.size()) co_return;
    spdlog::info("no node runs the old release any more: switching the cluster to {}", self_.release);
    co_await try_to_switch(kv_, seen);
  }

  Kv& kv_;
  Network& network_;
  const NodeInfo self_;
  RpcClient rpc_;
  Directory directory_;
  RpcServer unused_server_;  // The list of credentials only answers questions here, and takes no calls.
  CredentialList credentials_;
  std::map<std::pair<std::string, uint64_t>, Splitter> splitters_;  // By host, and their own number.
  UpgradeOrder order_;
  Signal ordered_;
  Semaphore turn_{1};
  RpcServer server_;
};

}  // namespace

Task<bool> does_another_node_wait(Kv& kv, Network& network, NodeName self) {
  std::vector<NodeInfo> nodes;
  co_await insist_on_etcd([&]() -> Task<bool> {
    nodes = (co_await load_protocol(kv)).nodes;
    co_return true;
  });
  std::erase_if(nodes, [&](const NodeInfo& node) { return node.name == self; });
  const auto versions = co_await ask_protocols(network, std::move(nodes));
  // One that answers so may also have started since a switch.
  co_return versions.contains(kProtocolVersion) && !(co_await load_protocol(kv)).is_switched();
}

Task<> wait_for_upgrade(Kv& kv, Network& network, NodeInfo self, Address listen,
                        std::function<void()> on_waiting) {
  bool must_wait = false;
  co_await insist_on_etcd([&]() -> Task<bool> {
    must_wait = !(co_await load_protocol(kv)).nodes.empty();
    if (!must_wait) co_return true;
    co_await require_not_removed(kv, self.name);
    co_await note_installed(kv, self.name, self.release);
    must_wait = !co_await settle_switch(kv);  // This node may have died in the midst of an attempt.
    co_return true;
  });
  if (!must_wait) co_return;
  spdlog::info("the cluster runs an older release, so {} waits for `varve upgrade`", self.name);
  co_await Desk(kv, network, std::move(self)).run(std::move(listen), std::move(on_waiting));
}

}  // namespace varve
