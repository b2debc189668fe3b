// What a pack says about itself. See docs/format/packs.md.
#pragma once

#include <span>
#include <vector>

#include "base/util/bytes.h"
#include "clients/s3/object_store.h"
#include "stored/pack/pack_range.h"

namespace varve {

struct FrameEntry {
  PackRange content;
  Range stored;
  std::vector<PackRange> bases;  // Whole frames, of this pack or of others, that it copies from.
  uint32_t head_size = 0;        // If it is stored in strips.

  std::vector<uint32_t> base_lengths() const;
};

struct PackDirectory {
  std::vector<FrameEntry> frames;
  Range hooks;                       // Where the sample for the index is stored.
  Range block_sums;                  // Before the hooks. Empty if it has none.
  uint64_t stored_size = 0;          // Of the whole object.
  uint64_t kept_bytes = 0;           // What pieces may name, if it has folds or has been hollowed.
  bool has_only_piece_sums = false;  // Its `block_sums` have none of blocks.

  // The frames that hold a range. Throws kDamaged if it is empty, or reaches past the pack's content.
  std::span<const FrameEntry> frames_of(PackRange range) const;
};

Bytes encode_directory(const PackDirectory& directory);

// Leaves `stored_size` to the caller. Throws kDamaged.
PackDirectory decode_directory(PackId pack, const Bytes& encoded);

}  // namespace varve
