#pragma once

#include "base/io/descriptor.h"

namespace varve {

// The range then reads as zeros. With `keep_allocated` all of it has space. Otherwise it takes no space that
// it did not have, and gives back what the file or device can. Where that cannot zero by itself, as dm-thin
// cannot, the range is read, and only the pages that hold something are written.
//
// A device may have O_DIRECT if the range is whole sectors. Nothing then goes through its page cache.
void zero_range(const Descriptor& file, Range range, bool keep_allocated);

}  // namespace varve
