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
      const std::pair frame(entry.content, depth);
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

  FrameSource& frames_;
  std::set<PackId> packs_;
  std::set<PackId> unreadable_;  // Not worth asking for again.
  Unreadable verdict_;
  std::map<std::pair<PackRange, int>, bool> known_;
};

}  // namespace varve
