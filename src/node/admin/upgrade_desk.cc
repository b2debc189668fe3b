#include "node/admin/upgrade_desk.h"

#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "clients/net/protocol_version.h"
#include "clients/s3/fit_store.h"
#include "node/access/audit_log.h"
#include "node/access/credential_list.h"
#include "node/admin/membership.h"
#include "node/admin/upgrade_readiness.h"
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
struct Census {
  std::set<NodeName> waiting;  // They run this release.
  bool has_others = false;
};

Task<Census> ask_protocols(Network& network, std::vector<NodeInfo> nodes) {
  Census census;
  co_await parallel_for(nodes.size(), nodes.size(), [&](size_t index) -> Task<> {
    const auto version = co_await ask_protocol(network, nodes[index].address, kCountEvery);
    if (version == kProtocolVersion) {
      census.waiting.insert(nodes[index].name);
    } else if (version) {
      census.has_others = true;
    }
  });
  co_return census;
}

class Desk {
 public:
  Desk(Kv& kv, Network& network, ObjectStore& store, NodeInfo self)
      : kv_(kv),
        network_(network),
        store_(store),
        self_(std::move(self)),
        rpc_(network),
        directory_(kv),
        credentials_(
            kv, unused_server_, rpc_, directory_, [] { return runtime().wall_time(); },
            [] { return false; }) {
    serve<StandByRequest>({Role::kHost}, std::bind_front(&Desk::hear, this));
    serve<UpgradeRequest>({Role::kAdmin}, std::bind_front(&Desk::advance, this));
    serve<DescribeUpgradeRequest>(kViewersAndUp, [this](auto, auto) { return describe(); });
    turn_away<HealthRequest>();
    turn_away<LocateRequest>();
    for (const auto method : {StandByRequest::kMethod, HealthRequest::kMethod, LocateRequest::kMethod})
      server_.open_to_limited(method);
  }

  ~Desk() { server_.stop(); }

  Task<> run(Address listen, std::function<void()> on_waiting) {
    Scope witnessing;  // This process goes on as the new node, whatever is installed.
    witnessing.spawn(repeat("saying that this node is ready", kTimeToAnswer, [this] {
      return witness_install(kv_, self_.name, self_.release, [] { return true; });
    }));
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
    UpgradeSurvey found =
        co_await survey_upgrade(kv_, self_.release, volumes_of([](const StandByRequest&) { return true; }),
                                std::move(without), census_.waiting);
    for (ProcessRelease& node : found.report.nodes) {
      if (node.name == self_.name) node.release = self_.release;
    }
    co_return found;
  }

  Task<UpgradeReport> describe() { co_return (co_await survey({})).report; }

  Task<UpgradeReport> advance(Identity caller, UpgradeRequest request) {
    const auto turn = co_await turn_.acquire();
    if (request.cancels) {
      co_await finish_upgrade(kv_);
      co_return co_await describe();
    }
    co_await require_fit_store(store_);  // Afterwards there is no way back to a release that ships to it.
    while (co_await hold_gap_groups(kv_)) co_await sleep_for(kTimeToHearPolicy);
    UpgradeSurvey found = co_await survey(request.without);
    if (found.report.is_switched || found.report.steps_left() > 0) co_return found.report;
    co_await record_in_etcd(
        kv_, caller, "begin-upgrade",
        fmt::format("to {}{}{}", self_.release, request.without.empty() ? "" : ", without ",
                    fmt::join(request.without, ", ")));
    const std::optional<Error> trouble = co_await attempt(std::move(found.awaited), std::move(request));
    found.report.is_switched = !trouble;
    if (trouble) {
      found.report.called_off = trouble->what();
      found.report.was_too_slow = trouble->code() == ErrorCode::kUnavailable;
      spdlog::warn("the switch is called off: {}", trouble->what());
    }
    co_return found.report;
  }

  // Returns why it was called off, or nothing. The hosts hear of neither outcome until it is certain.
  Task<std::optional<Error>> attempt(VolumesByHost awaited, UpgradeRequest request) {
    const ClusterProtocol seen = co_await load_protocol(kv_);
    if (seen.is_switched()) co_return std::nullopt;
    spdlog::info("telling the hosts to hold their clients");
    give({.attempt = runtime().random() | 1, .hold = std::clamp(request.hold, kShortestHold, kLongestHold)});
    const Defer call_off([this] { give({.is_switched = order_.is_switched}); });
    std::optional<Error> trouble;
    try {
      co_await wait_for_first_answer(awaited);
      const Instant deadline = now() + order_.hold;
      co_await require_holding(std::move(awaited), deadline);
      // Meanwhile a host may have started an old splitter, or a new one may have died and left the clients to
      // it. A node may have got its old package back.
      UpgradeSurvey found =
          co_await with_timeout(deadline - now(), "reading etcd", survey(std::move(request.without)));
      for (const ProcessRelease& node : found.report.nodes) {
        if (!node.to_do.empty()) throw Error(ErrorCode::kUnavailable, "{} is no longer ready", node.name);
      }
      for (auto& [key, splitter] : splitters_) splitter.said.holds = false;
      ordered_.notify();
      co_await require_holding(std::move(found.awaited), deadline);
      if (now() > deadline) co_return Error(ErrorCode::kUnavailable, "it took too long");
      spdlog::info("switching the cluster to {}", self_.release);
      order_.is_switched = co_await try_to_switch(kv_, seen);
      trouble = Error(ErrorCode::kFailed, "another node has begun to wait for the upgrade");
    } catch (const Error& error) {
      trouble = error;
    }
    if (!order_.is_switched) {
      co_await insist_on_etcd([&]() -> Task<bool> {
        if (co_await settle_switch(kv_)) order_.is_switched = true;
        co_return true;
      });
    }
    co_return order_.is_switched ? std::nullopt : trouble;
  }

  void drop_holders(VolumesByHost& awaited) {
    VolumesByHost held =
        volumes_of([&](const StandByRequest& said) { return said.holds && said.attempt == order_.attempt; });
    std::erase_if(awaited,
                  [&](const auto& host) { return std::ranges::includes(held[host.first], host.second); });
  }

  // Until a host holds its clients no write waits for the switch, so there is no hurry.
  Task<> wait_for_first_answer(VolumesByHost awaited) {
    const auto has_answered = [this](const auto& entry) {
      const StandByRequest& said = entry.second.said;
      return said.attempt == order_.attempt && (said.holds || !said.trouble.empty());
    };
    for (const Instant end = now() + kTimeToHandOver; now() < end; co_await sleep_for(kLookEvery)) {
      drop_holders(awaited);
      if (awaited.empty() || std::ranges::any_of(splitters_, has_answered)) co_return;
    }
  }

  Task<> require_holding(VolumesByHost awaited, Instant deadline) {
    for (;; co_await sleep_for(kLookEvery)) {
      drop_holders(awaited);
      if (awaited.empty()) co_return;
      for (const auto& [key, splitter] : splitters_) {
        if (awaited.contains(key.first) && splitter.said.attempt == order_.attempt &&
            !splitter.said.trouble.empty())
          throw Error(ErrorCode::kFailed, "{}: {:?}", key.first, splitter.said.trouble);
      }
      if (now() >= deadline) {
        throw Error(ErrorCode::kUnavailable, "{} did not take the clients of its old splitter in time",
                    awaited.begin()->first);
      }
    }
  }

  // With no old node left nothing is served, so the switch takes nothing away. The majority keeps a node that
  // is only cut off, or is the first to boot, from deciding so.
  Task<> switch_if_none_runs() {
    const ClusterProtocol seen = co_await load_protocol(kv_);
    census_ = co_await ask_protocols(network_, seen.nodes);
    if (census_.has_others || 2 * census_.waiting.size() <= seen.nodes.size()) co_return;
    spdlog::info("no node runs the old release any more: switching the cluster to {}", self_.release);
    co_await try_to_switch(kv_, seen);
  }

  Kv& kv_;
  Network& network_;
  ObjectStore& store_;
  const NodeInfo self_;
  RpcClient rpc_;
  Directory directory_;
  RpcServer unused_server_;  // The list of credentials only answers questions here, and takes no calls.
  CredentialList credentials_;
  std::map<std::pair<std::string, uint64_t>, Splitter> splitters_;  // By host, and their own number.
  Census census_;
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
  const Census census = co_await ask_protocols(network, std::move(nodes));
  // One that answers so may also have started since a switch.
  co_return !census.waiting.empty() && !(co_await load_protocol(kv)).is_switched();
}

Task<> wait_for_upgrade(Kv& kv, Network& network, ObjectStore& store, NodeInfo self, Address listen,
                        std::function<void()> on_waiting) {
  bool must_wait = false;
  co_await insist_on_etcd([&]() -> Task<bool> {
    must_wait = !(co_await load_protocol(kv)).nodes.empty();
    if (!must_wait) co_return true;
    co_await require_not_removed(kv, self.name);
    must_wait = !co_await settle_switch(kv);  // This node may have died in the midst of an attempt.
    co_return true;
  });
  if (!must_wait) co_return;
  spdlog::info("the cluster runs an older release, so {} waits for `varve upgrade`", self.name);
  co_await Desk(kv, network, store, std::move(self)).run(std::move(listen), std::move(on_waiting));
}

}  // namespace varve
