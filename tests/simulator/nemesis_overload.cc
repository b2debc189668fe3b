// Too little CPU. It excuses nothing: once it is over, the cluster must recover by itself.
#include <spdlog/spdlog.h>

#include "simulator/nemesis.h"

namespace varve::sim {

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
  for (Machine* node : nodes) node->process.set_step_time(step_times_[node] = step);
  co_await sleep_for(spread(world_, 500ms, 15s));
  spdlog::info("FAULT ENDS: {} has its speed back", who);
  for (Machine* node : nodes) node->process.set_step_time(step_times_[node] = {});
}

}  // namespace varve::sim
