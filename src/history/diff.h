// The ranges in which two moments of a group differ.
#pragma once

#include "history/moment.h"

namespace varve {

constexpr uint64_t kDiffGrain = 512;

using DiffSink = std::function<void(VolumeId volume, Range range)>;

// Gives maximal ranges, in order. Past its end, and at a moment that lacks it, a volume counts as zeros.
// Only what was written in between is looked at. It is fetched and compared in sectors, unless `quick` is
// set: then a range that was written with the bytes that it had may be given as well.
Task<> diff(Moment& one, Moment& other, bool quick, DiffSink sink);

}  // namespace varve
