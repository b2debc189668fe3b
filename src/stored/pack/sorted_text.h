// The codec for text of releases 0.2.0 to 0.5.0, which is only read. See docs/format/sorted-text.md.
#pragma once

#include "base/util/bytes.h"

namespace varve {

// Throws kDamaged if the text would be longer than `limit`. Other damage may give wrong bytes.
Bytes expand_sorted(ByteView stored, size_t limit);

}  // namespace varve
