#include "node/ship/recipe_check.h"

namespace varve {

bool is_recipe_of(const Record& write, const Recipe& recipe, const std::set<PackId>& packs) {
  ByteView rest = write.payload;
  for (const Piece& piece : recipe) {
    if (piece.length > rest.size()) return false;
    const ByteView content = rest.first(piece.length);
    const bool is_same = piece.is_zeros()
                             ? is_all_zero(content)
                             : packs.contains(piece.pack) && piece_checksum(content) == piece.checksum;
    if (!is_same) return false;
    rest = rest.subspan(piece.length);
  }
  return rest.empty() && write.is_intact();
}

}  // namespace varve
