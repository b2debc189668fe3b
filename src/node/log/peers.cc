#include "node/log/peers.h"

#include <spdlog/spdlog.h>

#include "protocol/timeouts.h"

namespace varve {
namespace {

constexpr Duration kLossesCountFor = 3s;
constexpr Duration kLossyFor = 30s;

constexpr Duration kWaitForStragglers = 20ms;
constexpr Duration kWorthNoting = 5ms;  // Nearly every commit waits less, and so costs no look-up.

// Limits grow in proportion once three peers in four take longer than this to answer.
constexpr Duration kSlowAnswer = 50ms;
constexpr double kMostSlowness = 8;
constexpr int kAnswersInDelay = 4;

}  // namespace

void Peers::watch(const std::set<NodeName>& nodes) {
  for (auto& [node, peer] : peers_) {
    if (!nodes.contains(node)) peer.pinging.cancel();
  }
  for (const NodeName& node : nodes) {
    Peer& peer = peers_[node];
    if (peer.is_watched()) continue;
    // What it said long ago counts for nothing.
    peer.health.reset();
    peer.pressure = {};
    peer.failure.reset();
    peer.heard_at = Instant::min();
    peer.delay = {};
    peer.losses.clear();
    peer.pinging.spawn(ping(node));
  }
}

const Peers::Peer* Peers::find_watched(const NodeName& node) const {
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.is_watched() ? &found->second : nullptr;
}

Task<> Peers::ping(NodeName node) {
  while (true) {
    co_await refresh(node, {});
    co_await sleep_for(kPingInterval);
  }
}

// Returns once the node has answered, or has been found down, within `max_age`.
Task<> Peers::refresh(NodeName node, Duration max_age) {
  Peer& peer = peers_[node];
  for (const Instant since = now() - max_age + 1ns; peer.heard_at < since;) {
    if (peer.asking.size() == 0) peer.asking.spawn(ask(node, peer));
    if (peer.asking.size() == 0) break;  // It is not listed.
    co_await peer.heard.wait();
  }
}

Task<> Peers::ask(NodeName node, Peer& peer) {
  const bool was_down = is_down(node);
  const HealthRequest question = std::exchange(peer.next_question, {});
  try {
    const Callee callee = directory_.callee(node);
    const Address& address = callee.address;
    const Instant asked = peer.asked_at = now();
    if (!was_down) peer.packets_resent = rpc_.packets_resent(address);
    peer.health = co_await (was_down ? ask_twice(callee, question) : ask_health(callee, question));
    echoes_.hear(node, peer.health->life, peer.health->steady_time);
    const bool was_late = was_down || now() - asked >= kLateFromLoss;
    if (was_late && peer.is_watched() && rpc_.packets_resent(address) > peer.packets_resent) note_loss(peer);
    peer.pressure = {peer.health->fullness(), peer.health->group_limit};
    // One answer that spans a pause of this node says little of the next.
    peer.delay += (std::min(now() - asked, kPingTimeout) - peer.delay) / kAnswersInDelay;
    peer.waits.note(now() - asked);
    peer.failure.reset();
  } catch (const Error& error) {
    if (!std::exchange(peer.failure, error)) {
      spdlog::warn("{} is down: {}", node, error.what());
      lost_.notify();
    }
  }
  peer.heard_at = now();
  peer.heard.notify();
}

Task<> Peers::watch_alive(NodeName node) {
  while (true) {
    co_await sleep_for(kPingInterval);
    co_await refresh(node, kPingInterval);
    if (const std::optional<Error>& failure = peers_.at(node).failure) throw Error(*failure);
  }
}

// Throws if the node is down.
Task<NodeHealth> Peers::ask_health(Callee callee, HealthRequest question) {
  co_return co_await race(watch_machine(callee.address), ask_twice(callee, question));
}

Task<NodeHealth> Peers::ask_twice(Callee callee, HealthRequest question) {
  for (int tries = 1;; ++tries) {
    measure_slowness();
    question.life = life_;
    question.steady_time = echoes_.date_message();
    try {
      co_return co_await rpc_.call(callee, question, stretched(kPingTimeout));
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
  // If the ping arrived and only its answer was lost, this end has nothing to resend. So it sends another.
  Scope nudging;
  if (rpc_.packets_resent(address) <= resent)
    nudging.spawn(deliver(rpc_.call(address, HealthRequest{}, kPingTimeout), Promise<NodeHealth>()));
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

// An answer that is still awaited counts too, or a sudden overload would be seen only after its first
// victims.
void Peers::measure_slowness() {
  std::vector<Duration> delays;
  for (const auto& [node, peer] : peers_) {
    if (peer.is_watched() && !peer.failure)
      delays.push_back(std::max(peer.delay, peer.asking.size() > 0 ? now() - peer.asked_at : Duration{}));
  }
  slowness_ = 1;
  if (delays.empty()) return;
  const auto quartile = delays.begin() + ((std::ssize(delays) - 1) / 4);
  std::ranges::nth_element(delays, quartile);
  slowness_ = std::clamp(to_seconds(*quartile) / to_seconds(kSlowAnswer), 1.0, kMostSlowness);
}

// A healed partition gives one loss for each peer, so one of them must have had two.
void Peers::note_loss(Peer& peer) {
  peer.losses.push_back(now());
  size_t up = 0;
  size_t lossy = 0;
  size_t losses = 0;
  for (auto& [name, each] : peers_) {
    if (!each.is_watched()) continue;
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
  const Peer* peer = find_watched(node);
  return peer != nullptr && peer->failure;
}

bool Peers::is_silent(const NodeName& node) const {
  const Peer* peer = find_watched(node);
  return peer != nullptr &&
         (peer->failure || (peer->asking.size() > 0 && now() - peer->asked_at >= kPingTimeout));
}

const NodeHealth* Peers::health(const NodeName& node) const {
  const Peer* peer = find_watched(node);
  return peer != nullptr && peer->health ? &*peer->health : nullptr;
}

void Peers::note_wait_for(const NodeName& node, Duration wait) {
  if (wait < kWorthNoting) return;
  Peer& peer = peers_[node];
  peer.waits.note(wait);
  peer.next_question.waited = std::max(peer.next_question.waited, wait);
}

void Peers::for_each_up(const std::function<void(const NodeHealth&, const DelayMeter&)>& visit) const {
  for (const auto& [node, peer] : peers_) {
    if (peer.is_watched() && !peer.failure && peer.health) visit(*peer.health, peer.waits);
  }
}

Pressure Peers::pressure(const NodeName& node) const {
  const Peer* peer = find_watched(node);
  return peer == nullptr ? Pressure{} : peer->pressure;
}

void Peers::note_pressure(const NodeName& node, Pressure pressure) { peers_[node].pressure = pressure; }

Task<std::vector<NodeHealth>> Peers::probe(std::vector<NodeName> nodes, size_t enough, Duration max_age) {
  std::vector<NodeHealth> answers;
  size_t awaited = 0;
  Signal changed;
  Scope asking;
  for (const NodeName& node : nodes) {
    const size_t weight = is_down(node) ? 0 : 1;
    awaited += weight;
    asking.spawn([&, node, weight]() -> Task<> {
      co_await refresh(node, max_age);
      if (const Peer& peer = peers_.at(node); !peer.failure && peer.health) answers.push_back(*peer.health);
      awaited -= weight;
      changed.notify();
    });
  }
  while (awaited > 0 && answers.size() < enough) co_await changed.wait();
  const Instant deadline = now() + stretched(kWaitForStragglers);
  while (asking.size() > 0 && (awaited > 0 || answers.size() < enough) && now() < deadline) {
    co_await changed.wait_for(deadline - now());
  }
  asking.cancel();
  co_return answers;
}

}  // namespace varve
