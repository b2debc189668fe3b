// The reducer's half of using the block that a write replaces as its base. A splitter would read that block
// from the primary and send it along. Here the latest slice of every address stands in for it, so the ratio
// is an upper bound, and the reads, the LAN and the journal cost nothing.
#pragma once

#include <unordered_map>
#include <unordered_set>

#include "node/reduce/batch.h"

namespace varve {

class OldBlocks {
 public:
  void keep(std::span<const Parcel> parcels) {
    for (const Parcel& parcel : parcels) {
      std::map<uint32_t, Bytes> slices;
      for (const SliceMark& mark : parcel.marks) {
        if (!mark.is_page) continue;
        Bytes& slice = slices[mark.offset];
        if (slice.empty()) slice = Bytes::copy_of(parcel.stored.slice(mark.offset, mark.size));
        by_page_[mark.key] = slice;
      }
    }
  }

  std::vector<OldFrame> replaced_by(const Batch& batch) const {
    std::vector<OldFrame> slices;
    std::unordered_set<const uint8_t*> opened;
    const auto open = [&](uint64_t key, int64_t) {
      const auto old = by_page_.find(key);
      if (old != by_page_.end() && opened.insert(old->second.data()).second)
        slices.push_back(open_slice(first_slice(old->second).value()));
    };
    for (size_t share = 0; share < batch.shares(); ++share)
      batch.for_each_block(share, [&](const Block& block) { for_each_page(block, open); });
    return slices;
  }

 private:
  std::unordered_map<uint64_t, Bytes> by_page_;
};

// Only for reducer-bench. See journal/ratio-at-speed.md.
inline bool uses_old_blocks = false;

}  // namespace varve
