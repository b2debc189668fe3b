// The other processes that have a file open for writing, as far as this one may look at them. Those
// that share an opening which has locked the file are left out, so the caller should hold that lock.
//
// Calls block, and may come from any thread. They ask no file system for news, as one of them may be hung.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/io/descriptor.h"
#include "base/util/time.h"

namespace varve {

bool holds_for_writing(int process, const Descriptor& file);

// It looks at all processes, unless it has begun to since `asked_at`, for whichever file.
std::vector<int> writers_of(const Descriptor& file, Instant asked_at);

// The same for shared mappings, which outlive their descriptors. It waits for any process that is stuck on a
// disk. Nothing if some process could not be looked at, as without root.
std::optional<std::set<int>> mappers_of(const Descriptor& file, Instant asked_at);

}  // namespace varve
