// A node that is slow, and still answers.
#pragma once

#include "simulator/estate.h"

namespace varve::sim {

// Slows the disk or the processor of one node, or of all, in a cluster that has had no fault. The logs must
// leave the one within seconds. If it is all of them, none may step aside.
Task<> judge_a_grey_failure(Estate& estate);

}  // namespace varve::sim
