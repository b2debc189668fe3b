// Which bytes may depend on certain packs, going by the directories of their frames.
#pragma once

#include <set>

#include "stored/pack/frame_source.h"

namespace varve {

class Taint {
 public:
  // What to take a pack for whose directory turns out to be missing or damaged.
  enum class Unreadable : uint8_t { kClean, kMayTouch };

  Taint(FrameSource& frames, std::set<PackId> packs, std::set<PackId> unreadable,
        Unreadable verdict = Unreadable::kClean)
      : frames_(frames), packs_(std::move(packs)), unreadable_(std::move(unreadable)), verdict_(verdict) {}

  Task<bool> touches(PackRange range, int depth = 0) {
    if (packs_.contains(range.pack)) co_return true;
    if (packs_.empty() || depth == kMaxDepth || unreadable_.contains(range.pack)) co_return false;
    if (const std::optional<bool> known = recall(range, depth)) co_return *known;
    std::shared_ptr<const PackTail> tail;
    std::span<const FrameEntry> entries;
    try {
      tail = co_await frames_.tail(range.pack);
      entries = tail->directory.frames_of(range);
    } catch (const PackError&) {
      if (verdict_ == Unreadable::kClean) co_return false;
      packs_.insert(range.pack);  // Or it would be asked for again, for each of its pieces.
      co_return true;
    }
    for (const FrameEntry& entry : entries) {
      const std::pair frame(depth, entry.content);
      if (!known_.contains(frame)) {
        bool tainted = false;
        for (size_t base = 0; base < entry.bases.size() && !tainted; ++base)
          tainted = co_await touches(entry.bases[base], depth + 1);
        if (known_.size() >= kMaxKnown) known_.clear();
        known_[frame] = tainted;
      }
      if (known_[frame]) co_return true;
    }
    co_return false;
  }

 private:
  static constexpr size_t kMaxKnown = 100'000;

  // The directory may have left the cache, and would cost a round trip for each piece.
  std::optional<bool> recall(PackRange range, int depth) const {
    const auto next = known_.lower_bound({depth, {range.pack, range.offset + 1, 0}});
    if (next == known_.begin()) return std::nullopt;
    const auto& [its_depth, frame] = std::prev(next)->first;
    if (its_depth != depth || frame.pack != range.pack || frame.end() < range.end()) return std::nullopt;
    return std::prev(next)->second;
  }

  FrameSource& frames_;
  std::set<PackId> packs_;
  std::set<PackId> unreadable_;  // Not worth asking for again.
  Unreadable verdict_;
  std::map<std::pair<int, PackRange>, bool> known_;
};

}  // namespace varve
