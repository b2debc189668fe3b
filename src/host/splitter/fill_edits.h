// What a fill does to its edits before it makes them. Its disk began as zeros, and outside the ranges that
// are `begun`, nothing but another program can have changed that.
#pragma once

#include "base/io/disk.h"
#include "base/util/range_set.h"
#include "host/splitter/primary.h"

namespace varve::splitter {

// Throws kDamaged if the edits would replace a byte outside `begun` that is neither zero nor theirs.
Task<> require_only_own_bytes(Primary& disk, const std::vector<Edit>& edits, const RangeSet& begun);

// Inside `begun`, such a byte may be of a write that was cut short, or another program's. Nothing tells
// which, so it is saved in `state`, in a file whose name begins with `prefix`.
Task<> keep_unknown_bytes(Primary& disk, const std::vector<Edit>& edits, const RangeSet& begun, Disk& state,
                          std::string prefix);

// Leaves out the blocks of zeros in their writes, which would take room in a file.
std::vector<Edit> without_zero_blocks(const std::vector<Edit>& edits, const RangeSet& begun);

}  // namespace varve::splitter
