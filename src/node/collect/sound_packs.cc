#include "node/collect/sound_packs.h"

#include "base/runtime/scope.h"
#include "node/collect/mark.h"
#include "stored/pack/pack_file.h"

namespace varve {
namespace {

constexpr size_t kDirectoriesAtOnce = 64;
constexpr size_t kPacksInBatch = 1024;

// Bases fan out. Where they would far outnumber the pieces, it is cheaper to read those.
constexpr size_t kPacksForPiece = 4;
constexpr size_t kMostKnownPacks = 100'000;

}  // namespace

Task<> SoundPacks::verify(const std::set<PackId>& packs) {
  ObjectSet unknown;
  for (const PackId id : packs) {
    if (shared_.contains(id)) packs_.try_emplace(id, shared_.at(id));
    if (!packs_.contains(id)) unknown.add(id);
  }
  for (const ObjectSet& batch : unknown.split(kPacksInBatch)) {
    if (is_hopeless_) co_return;
    std::map<std::string, PackId> by_key;
    std::vector<std::string> keys;
    co_await for_each_object(batch, kDirectoriesAtOnce, [&](PackId id) -> Task<> {
      Pack& pack = packs_[id];
      try {
        const PackTail tail = co_await fetch_tail(bucket_, id, Urgency::kData, kShortTail);
        pack.length = tail.directory.frames.back().content.end();
        for (const FrameEntry& frame : tail.directory.frames) {
          for (const PackRange& base : frame.bases) {
            if (base.pack != id && !is_dead(base.pack, id)) pack.bases.insert(base.pack);
          }
        }
        by_key[keys.emplace_back(pack_key(id, tail.version))] = id;
      } catch (const PackError&) {  // NOLINT(bugprone-empty-catch): reading shows whether it matters.
      }
    });
    if (keys.empty()) continue;
    for (const ListedObject& object : co_await bucket_.store.verify_in_place(std::move(keys))) {
      const PackId id = by_key.at(object.key);
      packs_.at(id).is_intact = true;
      if (shared_.size() < kMostKnownPacks) shared_.emplace(id, packs_.at(id));
    }
    is_hopeless_ = std::ranges::none_of(packs_, [](const auto& entry) { return entry.second.is_intact; });
  }
}

Task<> SoundPacks::remove_sound(Extents& extents) {
  const auto alone = co_await turn_.acquire();
  if (packs_.size() > kMostKnownPacks) packs_.clear();
  std::array<std::set<PackId>, kMaxDepth + 1> levels;
  for (const Extent& extent : extents) levels[0].insert(extent.piece.pack);
  for (size_t depth = 0; depth < levels.size(); ++depth) {
    if (levels.at(depth).size() > kPacksForPiece * extents.size()) break;
    co_await verify(levels.at(depth));
    if (is_hopeless_) co_return;
    for (const PackId id : levels.at(depth)) {
      const Pack& pack = packs_.at(id);
      if (pack.is_intact && depth < kMaxDepth)
        levels.at(depth + 1).insert(pack.bases.begin(), pack.bases.end());
    }
  }
  // No byte goes deeper than the last level.
  for (size_t depth = levels.size(); depth-- > 0;) {
    std::erase_if(levels.at(depth), [&](PackId id) {
      const auto is_sound = [&](PackId base) {
        return depth == kMaxDepth || levels.at(depth + 1).contains(base);
      };
      return !packs_.contains(id) || !packs_.at(id).is_intact ||
             !std::ranges::all_of(packs_.at(id).bases, is_sound);
    });
  }
  std::erase_if(extents, [&](const Extent& extent) {
    const Piece& piece = extent.piece;
    return levels[0].contains(piece.pack) && piece.offset + piece.length <= packs_.at(piece.pack).length;
  });
}

}  // namespace varve
