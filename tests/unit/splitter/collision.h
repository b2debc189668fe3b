// Bytes that 32 bits of a checksum cannot tell apart.
#pragma once

#include <unordered_map>

#include "stored/format/recipe.h"

namespace varve {

// Two pages that have the same piece_checksum().
inline std::pair<Bytes, Bytes> colliding_pages() {
  const auto page = [](uint32_t number) { return fmt::format("{:<4096}", number); };
  std::unordered_map<uint32_t, uint32_t> seen;
  for (uint32_t number = 0;; ++number) {
    const auto [other, is_new] = seen.emplace(piece_checksum(as_view(page(number))), number);
    if (!is_new) return {Bytes(page(other->second)), Bytes(page(number))};
  }
}

}  // namespace varve
