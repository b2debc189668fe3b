#include "node/collect/sound_frames.h"

#include "base/runtime/scope.h"
#include "node/collect/taint.h"

namespace varve {
namespace {

constexpr size_t kRequestsAtOnce = 64;

// Bases fan out. Where they would far outnumber the pieces, it is cheaper to read those.
constexpr size_t kFramesForPiece = 4;
constexpr size_t kMostKnownFrames = 200'000;

PackRange range_of(const Piece& piece) { return {piece.pack, piece.offset, piece.length}; }

}  // namespace

// Adds the frames of `ranges` that are new at this depth. Returns their bases.
Task<SoundFrames::Ranges> SoundFrames::reach(const Ranges& ranges, int depth, Depths& reached) {
  Ranges bases;
  const auto add = [&](const FrameEntry& frame) {
    if (tried_.contains(frame.content) && tried_.at(frame.content) <= depth) return;
    if (!reached.emplace(frame.content, depth).second) return;
    for (const PackRange& base : frame.bases) {
      if (packs_.is_dead(base.pack, frame.content.pack)) {
        dead_.insert(base.pack);
      } else {
        bases[base.pack].insert(base);
      }
    }
  };
  auto next = ranges.begin();
  co_await parallel_for(ranges.size(), kRequestsAtOnce, [&](size_t) -> Task<> {
    const auto& [pack, wanted] = *next++;
    if (doubted_.contains(pack)) co_return;
    try {
      const auto tail = co_await frames_.tail(pack);
      for (const PackRange& range : wanted) std::ranges::for_each(tail->directory.frames_of(range), add);
    } catch (const PackError&) {
      doubted_.insert(pack);
    }
    co_await yield();
  });
  co_return bases;
}

Task<> SoundFrames::open(PackRange frame) {
  if (doubted_.contains(frame.pack)) co_return;
  try {
    co_await frames_.with_frame(frame, [](const FrameEntry&, const Frame&) -> Task<> { co_return; });
  } catch (const PackError&) {
    doubted_.insert(frame.pack);
  }
}

Task<> SoundFrames::remove_sound(Extents& extents) {
  co_await packs_.remove_sound(extents);
  if (extents.empty()) co_return;
  const auto alone = co_await turn_.acquire();
  if (tried_.size() > kMostKnownFrames) tried_.clear();
  Ranges level;
  for (const Extent& extent : extents) level[extent.piece.pack].insert(range_of(extent.piece));
  Depths reached;
  std::vector<PackRange> unknown;
  for (int depth = 0; depth <= kMaxDepth; ++depth) {
    level = co_await reach(level, depth, reached);
    unknown.clear();
    for (const auto& [frame, copies] : reached) {
      if (!tried_.contains(frame) && !packs_.is_intact(frame.pack)) unknown.push_back(frame);
    }
    if (std::max(unknown.size(), level.size()) > kFramesForPiece * extents.size()) co_return;
  }
  co_await parallel_for(unknown.size(), kRequestsAtOnce, [&](size_t index) { return open(unknown[index]); });
  for (const auto& [frame, depth] : reached) tried_[frame] = depth;

  Taint taint(frames_, doubted_, dead_, Taint::Unreadable::kMayTouch);
  for (const Extent& extent : std::exchange(extents, {})) {
    if (!doubted_.empty() && co_await taint.touches(range_of(extent.piece))) extents.push_back(extent);
  }
}

}  // namespace varve
