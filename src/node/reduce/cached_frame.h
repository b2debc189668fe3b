// What new data may copy from: a frame as its steps and literals, or a slice from the disk cache.
#pragma once

#include <list>
#include <memory>
#include <set>

#include "node/index/index.h"
#include "node/reduce/anchors.h"
#include "stored/pack/frame.h"
#include "stored/pack/pack_range.h"

namespace varve {

struct FrameName {
  FrameId id;
  PackRange content;
};

// A part of a slice that lies in one piece in a stored frame, its home.
struct Run {
  static constexpr uint16_t kUnknown = UINT16_MAX;

  uint32_t end = 0;          // In the slice. It begins where the one before ends.
  uint32_t shift = 0;        // Its offset in its home, less that in the slice.
  uint16_t home = kUnknown;  // This and the next are among the slice's names.
  uint16_t root = kUnknown;  // In the pack that has its literals. It needs no third pack.
  uint8_t trips = 0;         // As in Step.
  uint8_t copies = 0;

  bool is_known() const { return home != kUnknown; }
  bool continues_in(const Run& next) const { return home == next.home && shift == next.shift; }
  void absorb(const Run& next) {
    end = next.end;
    trips = std::max(trips, next.trips);
    copies = std::max(copies, next.copies);
  }
};

// A page of a volume that a slice holds a version of.
struct SlicePage {
  uint64_t key = 0;
  uint64_t offset = 0;
};

struct CachedFrame {
  struct Input {
    uint32_t start = 0;
    ByteView content;
  };
  struct Base {
    size_t slot = 0;
    uint64_t serial = 0;
  };

  static constexpr uint64_t kStandIn = UINT64_MAX;

  FrameName name;
  uint64_t lane = 0;  // That built it here, if any did, or kStandIn.
  Frame frame;
  std::vector<Base> bases;    // One for each source of the steps. An old frame has none.
  std::vector<Input> inputs;  // The whole content, for the lane that builds it.

  // A slice has these instead of a name.
  std::vector<Run> runs;
  std::vector<FrameName> names;
  std::vector<SlicePage> pages;

  // The cache's own.
  Base self;
  size_t charged = 0;
  std::list<std::shared_ptr<CachedFrame>>::iterator age;

  bool is_stand_in() const { return lane == kStandIn; }
  bool is_slice() const { return !runs.empty(); }
  bool names_any(const std::set<PackId>& packs) const {
    return std::ranges::any_of(names, [&](const FrameName& one) { return packs.contains(one.id.pack); });
  }

  // Calls `visit` with the start of each run of a range, and the run, both cut to that range.
  void for_each_run(uint32_t offset, uint32_t size, const auto& visit) const {
    const uint32_t end = offset + size;
    for (auto next = std::ranges::upper_bound(runs, offset, {}, &Run::end); offset < end; ++next) {
      Run run = *next;
      run.end = std::min(run.end, end);
      visit(std::exchange(offset, run.end), run);
    }
  }
};

// The source of an old frame's steps that cannot be read without its bases.
constexpr uint16_t kUnknownSource = UINT16_MAX;

// What comes back from the store or the disk cache. Only its literals and zeros serve.
struct OldFrame {
  explicit OldFrame(std::shared_ptr<CachedFrame> opened) : frame(std::move(opened)) {
    for (Step& step : frame->frame.steps) {
      if (step.source >= Step::kSelf) step.source = kUnknownSource;
      if (step.source != Step::kLiteral) continue;
      for (const Anchor& anchor : find_anchors(frame->frame.literals.subspan(step.from, step.length)))
        anchors.push_back({step.start + anchor.offset, anchor.key});
    }
  }

  std::shared_ptr<CachedFrame> frame;
  std::vector<Anchor> anchors;
};

}  // namespace varve
