// The part of a recheck that compares what the application has overwritten before its turn.
#pragma once

#include "host/splitter/protection.h"
#include "host/splitter/sum_check.h"

namespace varve::splitter {

// Covers every change that has been submitted. Returns once the log knows of any difference.
Task<> compare_overwritten(Replica& replica, Protection& protection, DamagePatience& patience);

}  // namespace varve::splitter
