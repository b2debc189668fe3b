#include "node/control/delegates.h"

#include "clients/net/delegation.h"

namespace varve::control {

struct Delegates::Delegate {
  Delegate(ClusterClient& own, Identity who)
      : network(own.rpc().network(), std::move(who)), rpc(network), cluster(rpc, own.nodes()) {
    cluster.prefer(own.nodes().front());
  }

  DelegatedNetwork network;
  RpcClient rpc;
  ClusterClient cluster;
  Instant made = now();
};

std::shared_ptr<ClusterClient> Delegates::of(const Identity& who) {
  constexpr Duration kKeptFor = 30s;
  std::erase_if(delegates_, [&](const auto& entry) { return now() - entry.second->made > kKeptFor; });
  std::shared_ptr<Delegate>& delegate = delegates_[std::string(encode(who).text())];
  if (!delegate) delegate = std::make_shared<Delegate>(own_, who);
  return {delegate, &delegate->cluster};
}

}  // namespace varve::control
