#include "node/log/peers.h"

#include <spdlog/spdlog.h>

#include "protocol/timeouts.h"

namespace varve {
namespace {

constexpr Duration kLossesCountFor = 3s;
constexpr Duration kLossyFor = 30s;

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kWaitForStragglers = 20ms;

}  // namespace

void Peers::watch(const std::set<NodeName>& nodes) {
  std::erase_if(watched_, [&](const auto& entry) { return !nodes.contains(entry.first); });
  for (const NodeName& node : nodes) {
    const auto [entry, is_new] = watched_.try_emplace(node);
    if (is_new) entry->second.pinging.spawn(ping(node, entry->second));
  }
}

Task<> Peers::ping(NodeName node, Peer& peer) {
  while (true) {
    try {
      const Callee callee = directory_.callee(node);
      const Address& address = callee.address;
      const Instant asked = now();
      if (!peer.is_down) peer.packets_resent = rpc_.packets_resent(address);
      peer.health = co_await (peer.is_down ? ask_twice(callee) : ask_health(callee));
      const bool was_late = peer.is_down || now() - asked >= kLateFromLoss;
      if (was_late && rpc_.packets_resent(address) > peer.packets_resent) note_loss(peer);
      peer.pressure = {peer.health->fullness(), peer.health->group_limit};
      peer.is_down = false;
    } catch (const Error& error) {
      if (!std::exchange(peer.is_down, true)) spdlog::warn("{} is down: {}", node, error.what());
    }
    co_await sleep_for(kPingInterval);
  }
}

Task<> Peers::watch_alive(NodeName node) {
  while (true) {
    co_await sleep_for(kPingInterval);
    co_await ask_health(directory_.callee(node));
  }
}

// Throws if the node is down.
Task<NodeHealth> Peers::ask_health(Callee callee) {
  co_return co_await race(watch_machine(callee.address), ask_twice(callee));
}

Task<NodeHealth> Peers::ask_twice(Callee callee) {
  for (int tries = 1;; ++tries) {
    try {
      co_return co_await rpc_.call(callee, HealthRequest{}, kPingTimeout);
    } catch (const Error&) {
      if (tries == kPingsToBeDown) throw;
    }
  }
}

// A kernel answers however busy its node is, so its silence needs less patience. This throws if a ping had to
// be resent and two new connections get no answer either, and never returns.
Task<NodeHealth> Peers::watch_machine(Address address) {
  const uint32_t resent = rpc_.packets_resent(address);
  co_await sleep_for(kPingIsUnheard);
  while (rpc_.packets_resent(address) <= resent) co_await sleep_for(kBetweenKnocks / 4);
  while (true) {
    const Promise<> reached;
    Scope knocking;
    for (int knocks = 0; !reached.settled(); ++knocks) {
      if (knocks == kPingsToBeDown) throw Error(ErrorCode::kUnavailable, "its machine does not answer");
      knocking.spawn(
          deliver(rpc_.network().connect(address, reached), Promise<std::unique_ptr<Connection>>()));
      co_await sleep_for(kBetweenKnocks);
    }
    co_await sleep_for(kNodeIsDown);
  }
}

// A healed partition gives one loss for each peer, so one of them must have had two.
void Peers::note_loss(Peer& peer) {
  peer.losses.push_back(now());
  size_t up = 0;
  size_t lossy = 0;
  size_t losses = 0;
  for (auto& [name, each] : watched_) {
    std::erase_if(each.losses, [](Instant at) { return now() - at > kLossesCountFor; });
    up += is_down(name) && each.losses.empty() ? 0 : 1;
    lossy += each.losses.empty() ? 0 : 1;
    losses += each.losses.size();
  }
  if (lossy < 2 || 2 * lossy <= up || losses == lossy) return;
  if (!self_loses_packets()) spdlog::warn("this machine's link loses packets, so other nodes take its logs");
  lossy_until_ = now() + kLossyFor;
}

bool Peers::is_down(const NodeName& node) const {
  const auto found = watched_.find(node);
  return found != watched_.end() && found->second.is_down;
}

const NodeHealth* Peers::health(const NodeName& node) const {
  const auto found = watched_.find(node);
  if (found == watched_.end()) return nullptr;
  const std::optional<NodeHealth>& health = found->second.health;
  return health ? &*health : nullptr;
}

Pressure Peers::pressure(const NodeName& node) const {
  const auto found = watched_.find(node);
  return found == watched_.end() ? Pressure{} : found->second.pressure;
}

void Peers::note_pressure(const NodeName& node, Pressure pressure) {
  if (const auto found = watched_.find(node); found != watched_.end()) found->second.pressure = pressure;
}

Task<std::vector<NodeHealth>> Peers::probe(std::vector<NodeName> nodes, size_t enough,
                                           HealthRequest request) {
  std::vector<NodeHealth> answers;
  size_t awaited = 0;
  Signal changed;
  Scope asking;
  for (const NodeName& node : nodes) {
    const size_t weight = is_down(node) ? 0 : 1;
    awaited += weight;
    asking.spawn([&, node, weight]() -> Task<> {
      try {
        NodeHealth health = co_await rpc_.call(directory_.callee(node), request, kProbeTimeout);
        answers.push_back(std::move(health));
      } catch (const Error&) {  // A node that does not answer is left out.
      }
      awaited -= weight;
      changed.notify();
    });
  }
  while (awaited > 0 && answers.size() < enough) co_await changed.wait();
  const Instant deadline = now() + kWaitForStragglers;
  while (asking.size() > 0 && (awaited > 0 || answers.size() < enough) && now() < deadline) {
    co_await changed.wait_for(deadline - now());
  }
  asking.cancel();
  co_return answers;
}

}  // namespace varve
