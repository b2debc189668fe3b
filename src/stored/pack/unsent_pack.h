// Reads a pack that is still in memory with the readers' code, before anything relies on it.
//
// It fetches nothing: the caller says what the bases hold. Any thread may use it. What fails throws kDamaged.
#pragma once

#include <functional>

#include "stored/pack/pack_file.h"

namespace varve {

namespace fold {
class ProvedFolds;
}

// Fills `out` with the bytes that a step copies from `base`.
using ReadBase = std::function<void(PackRange base, const Step& step, uint8_t* out)>;

class UnsentPack {
 public:
  // Opens all but the frames.
  UnsentPack(const Key& key, PackId pack, const Chain& object);

  const std::vector<FrameEntry>& frames() const { return whole_.directory.frames; }
  Frame open(size_t frame) const;

  // The pieces of each frame.
  std::vector<std::vector<Piece>> sort_by_frame(std::vector<Piece> pieces) const;

  // Compares each with its checksum. A frame that has no bases needs no `read_base`. With `proved`, each
  // fold must be one of those, and is not made again.
  void require_pieces(size_t frame, std::span<const Piece> pieces, const ReadBase& read_base = {},
                      const fold::ProvedFolds* proved = nullptr) const;

 private:
  Key key_;
  PackTail whole_;
};

// All that a read of a range depends on, without its bases and without refolding.
struct RangeImage {
  RangeImage(const FrameEntry& entry, const Frame& frame, Range range);

  std::vector<uint8_t> bytes;  // Those of a base or of a fold are made up from their places there.
  std::vector<Fold> folds;     // Their contents are needed too.
  bool operator==(const RangeImage&) const = default;
};

}  // namespace varve
