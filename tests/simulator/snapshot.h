// A snapshot of the nodes' machines, with their memory.
//
// No process can be copied, but a seed always runs the same way. So the seed is first run in an estate of its
// own, and that is stopped for good at the instant of the snapshot. A machine goes back when its double from
// that estate takes its place, with the tasks, timers and disks that it had then. The double's
// connections are reset, and its calls that were under way fail.
#pragma once

#include "simulator/estate.h"

namespace varve::sim {

// Before each run of a seed, so that both give their objects the same nonces.
void restart_nonces();

// In the first run, this is where it stops.
void take_snapshot(Estate& estate);

// Once in a run.
void go_back_to_snapshot(Estate& estate, const std::vector<NodeMachine*>& machines);

}  // namespace varve::sim
