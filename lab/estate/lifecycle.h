// Starting and stopping a lab's processes. Nothing restarts by itself.
#pragma once

#include "lab/estate/estate.h"

namespace varve::lab {

// Starts all that are stopped, and returns once they are ready. On failure it stops them again.
void bring_up(Estate& estate);

// Starts one, and waits for it unless it needs others that are stopped.
void start_process(Estate& estate, const Process& process);

void bring_down(const Estate& estate, const std::vector<Process>& processes);

}  // namespace varve::lab
