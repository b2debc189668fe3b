#pragma once

#include "simulator/verdict.h"

namespace varve::sim {

// Runs one seed. If a promise is broken it says how on standard error, and ends the process.
Tally run_seed(uint64_t seed);

}  // namespace varve::sim
