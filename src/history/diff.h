// The ranges in which two moments of a group differ.
#pragma once

#include "history/sector_sums.h"

namespace varve {

struct DiffOptions {
  // Fetches no data: 8 s against 61 for a volume of 40 GB that was overwritten once. Off, since it also lists
  // what was rewritten with the same bytes. Use it when too much is no harm, as for an incremental copy. See
  // journal/linear-recovery.md, and journal/figures/recovery.md for the figures.
  bool quick = false;
  // It compares as much at a time as fits, which is about 30 times this. Each such round may fetch a frame
  // again.
  uint64_t memory = 768 * kMiB;
};

using DiffSink = std::function<void(VolumeId volume, Range range)>;

// Gives maximal ranges, in order. Past its end, and at a moment that lacks it, a volume counts as zeros.
// Only what was written in between is looked at. It is fetched and compared in sectors, unless `quick` is
// set: then a range that was written with the bytes that it had may be given as well.
Task<> diff(Moment& one, Moment& other, DiffOptions options, DiffSink sink);

}  // namespace varve
