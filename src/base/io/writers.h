// The other processes that have a file open for writing, as far as this one may look at them. Those
// that share an opening which has locked the file are left out, so the caller should hold that lock.
//
// Calls block, and may come from any thread. They ask no file system for news, as one of them may be hung.
#pragma once

#include <vector>

#include "base/io/descriptor.h"
#include "base/util/time.h"

namespace varve {

bool holds_for_writing(int process, const Descriptor& file);

// It looks at all processes, unless it has begun to since `asked_at`, for whichever file.
std::vector<int> writers_of(const Descriptor& file, Instant asked_at);

}  // namespace varve
