// Many writes around the page cache at once, through the kernel's asynchronous I/O. Unlike io_uring's, they
// cannot outlive a killed process, so whoever gets the file's lock next sees no more of them.
#pragma once

#include <span>

#include "base/io/descriptor.h"

namespace varve {

struct DirectWrite {
  uint64_t offset = 0;
  Bytes content;
};

// Blocks until all have ended. `file` has O_DIRECT, and the writes are whole sectors and do not overlap. If
// it throws, any part of them may have been made.
void write_all_at_once(const Descriptor& file, std::span<const DirectWrite> writes);

}  // namespace varve
