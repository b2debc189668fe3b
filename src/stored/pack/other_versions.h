// Before a reader calls data damaged, it tries the pack's other versions. See journal/healing.md.
#pragma once

#include "stored/pack/read_parts.h"

namespace varve {

struct Blame {
  Blame() = default;
  explicit Blame(const PackError& error)
      : pack(error.pack()), may_be_a_base(dynamic_cast<const WrongPiece*>(&error) != nullptr) {}

  PackId pack;
  bool may_be_a_base = false;
};

// For `parts` whose read from `usual` has failed and blamed a pack. Reads them with other versions of that
// pack, of those that lean on it or of its bases, and then with the newest of every pack that they reach.
// Nothing if none serves. It uses `memory` beside that of `usual`.
Task<std::optional<std::vector<Bytes>>> read_from_other_versions(FrameSource& usual, size_t memory,
                                                                 std::span<const PiecePart> parts,
                                                                 Fetching how, Blame blame);

}  // namespace varve
