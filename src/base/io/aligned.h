#pragma once

#include "base/io/descriptor.h"

namespace varve {

// O_DIRECT needs memory, offsets and sizes that are multiples of this.
constexpr uint64_t kDirectAlignment = 4 * kKiB;

// From this size a copy takes a huge page, whose first touch can take ten milliseconds. No loop makes one.
constexpr size_t kLargeCopy = 256 * kKiB;

// A copy that is fit for O_DIRECT. Any thread may call it.
Bytes aligned_copy(const Chain& content);

// Any range of a file that was opened with O_DIRECT. It is read in multiples of `unit`.
Bytes read_aligned(const Descriptor& file, uint64_t offset, size_t length, size_t unit = kDirectAlignment);

}  // namespace varve
