// Too little CPU, or bandwidth. It excuses nothing: once it is over, the cluster must recover by itself.
#include <spdlog/spdlog.h>

#include "simulator/nemesis.h"

namespace varve::sim {

void Nemesis::set_step_time(Machine& node, Duration step) {
  node.process.set_step_time(step);
  const bool was_crawling = crawls_.contains(&node) && crawls_.at(&node).to == Timestamp::max();
  if (step > 1ms && !was_crawling) crawls_[&node] = {.from = world_.true_time()};
  if (step <= 1ms && was_crawling) crawls_.at(&node).to = world_.true_time();
}

// One node, or all. At the slow end a node falls seconds behind, and its peers take it for dead.
Task<> Nemesis::slow_processors() {
  std::vector<Machine*> nodes = {&any_node()};
  if (world_.chance(0.5)) {
    nodes.clear();
    for (Machine& node : estate_.nodes) nodes.push_back(&node);
  }
  const Duration step = spread(world_, 100us, 20ms);
  const std::string who = nodes.size() == 1 ? nodes.front()->name() : "every node";
  spdlog::info("FAULT: each step of {} takes {} us", who, step / 1us);
  for (Machine* node : nodes) set_step_time(*node, step);
  co_await sleep_for(spread(world_, 500ms, 15s));
  spdlog::info("FAULT ENDS: {} has its speed back", who);
  for (Machine* node : nodes) set_step_time(*node, {});
}

Task<> Nemesis::thin_link() {
  const Machine& node = any_node();
  const uint64_t rate = spread(world_, 100'000, 2'000'000);
  spdlog::info("FAULT: the link of {} carries {} bytes a second", node.name(), rate);
  ++network_faults_;
  estate_.network.limit_rate(node.name(), static_cast<double>(rate));
  co_await sleep_for(spread(world_, 500ms, 15s));
  spdlog::info("FAULT ENDS: the link of {} has its speed back", node.name());
  estate_.network.limit_rate(node.name(), 0);
  --network_faults_;
}

}  // namespace varve::sim
