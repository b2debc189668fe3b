#include "node/collect/sound_packs.h"

namespace varve {
namespace {

constexpr size_t kPacksInBatch = 1024;
constexpr size_t kPacksInHand = 4096;

// Bases fan out. Where they would far outnumber the pieces, it is cheaper to read those.
constexpr size_t kPacksForPiece = 4;

}  // namespace

SoundPacks::SoundPacks(const ObjectSet& entered, FindIntact find_intact)
    : entered_(entered), find_intact_(std::move(find_intact)), room_(kPacksInHand) {}

Task<> SoundPacks::verify(ObjectSet packs, Bases& bases) {
  for (const auto& [known, its_bases] : bases) packs.remove(known);
  for (ObjectSet& batch : packs.split(kPacksInBatch)) {
    if (is_hopeless_) co_return;
    const IntactPacks intact = co_await find_intact_(std::move(batch));
    for (const auto& [id, pack] : intact) {
      lengths_[id] = pack.length;
      ObjectSet& its_bases = bases[id] = ObjectSet(pack.bases);
      if (entered_.contains(id)) its_bases &= entered_;
    }
    is_hopeless_ = lengths_.empty();
  }
}

Task<> SoundPacks::find_sound(ObjectSet packs, size_t most_in_level) {
  const auto room = co_await room_.acquire(packs.size());
  std::array<ObjectSet, kMaxDepth + 1> levels = {std::move(packs)};
  Bases bases;
  for (size_t depth = 0; depth < levels.size(); ++depth) {
    ObjectSet& level = levels.at(depth) -= sound_.at(depth);
    if (level.size() > most_in_level) break;
    co_await verify(level, bases);
    for (const auto& [pack, its_bases] : bases) {
      if (depth < kMaxDepth && level.contains(pack)) levels.at(depth + 1) += its_bases;
    }
  }
  // No byte goes deeper than the last level.
  for (size_t depth = levels.size(); depth-- > 0;) {
    for (const auto& [pack, its_bases] : bases) {
      if (!levels.at(depth).contains(pack)) continue;
      if (depth == kMaxDepth || (ObjectSet(its_bases) -= sound_.at(depth + 1)).size() == 0)
        sound_.at(depth).add(pack);
    }
    co_await yield();
  }
}

Task<> SoundPacks::remove_sound(Extents& extents) {
  ObjectSet packs;
  for (const Extent& extent : extents) packs.add(extent.piece.pack);
  if ((packs -= sound_[0]).size() > 0) co_await find_sound(std::move(packs), kPacksForPiece * extents.size());
  std::erase_if(extents, [&](const Extent& extent) {
    const Piece& piece = extent.piece;
    return sound_[0].contains(piece.pack) && piece.offset + piece.length <= lengths_.at(piece.pack);
  });
}

}  // namespace varve
