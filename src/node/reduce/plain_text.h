// Tells text, for which there is a codec, from other data. It looks at samples.
#pragma once

#include "base/util/bytes.h"

namespace varve {

// Whether there is enough of it, and little else.
bool is_plain_text(ByteView literals);

// A database's pages may be full of text too. But they are read one by one, and each read opens several
// frames, so they keep the codec that opens fastest. What gives them away is a binary header at the start of
// a block.
class PageCount {
 public:
  void add(uint64_t address, ByteView content);
  bool has_pages() const;

 private:
  size_t with_text_ = 0;  // Blocks of the volume.
  size_t with_header_ = 0;
};

}  // namespace varve
