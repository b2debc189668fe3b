// One call of PackReader::read(): finds each part's frame, gathers it, and verifies it.
#pragma once

#include "stored/pack/frame_source.h"
#include "stored/pack/pack_error.h"

namespace varve {

// Every object opened, but the piece is wrong. Its own pack is blamed, though any base may be at fault.
class WrongPiece : public PackError {
 public:
  using PackError::PackError;
};

Task<std::vector<Bytes>> read_parts(FrameSource& frames, std::span<const PiecePart> parts, Fetching how);

}  // namespace varve
