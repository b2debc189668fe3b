// Compares a volume's checksums with its history's in the background: when the note asks for it, and weekly.
//
// What differs is copied inside a short gap, and the points since the last comparison become suspect. The
// note's `recheck` is the exception. It means that the host and every copy of its log stopped at once, so
// that a difference may be a saved write which the journals dropped. The gap then reaches back to that stop.
#pragma once

#include "host/splitter/protection.h"

namespace varve::splitter {

constexpr Duration kCompareEvery = 7 * 24h;

// Runs for ever.
Task<> keep_rechecking(Replica& replica, Protection& protection);

// A disk that has only lost its state directory should still equal its history, and its copy would erase any
// sign that it does not. So if the note asks for it, this compares first. Unless the two are found equal, the
// points since the last comparison become suspect.
Task<> compare_before_copy(Replica& replica, Protection& protection);

}  // namespace varve::splitter
