#include "collect/trace.h"

#include "base/offload.h"
#include "collect/mark.h"

namespace varve {
namespace {

constexpr size_t kPacksAtOnce = 128;

class Tracer {
 public:
  Tracer(FrameSource& frames, const Marks& like, WantsExact wants_exact, uint64_t max_opened_bytes)
      : frames_(frames),
        wants_exact_(std::move(wants_exact)),
        max_opened_bytes_(max_opened_bytes),
        trace_{like.fresh()},
        next_(like.fresh()) {}

  Task<Trace> run(Marks level) {
    for (int depth = 0; level.packs().size() + level.objects().size() > 0; ++depth) {
      // What the last level copies from may be gone, rightly: no needed byte goes that deep.
      co_await for_each_object(level.packs(), kPacksAtOnce,
                               [&](PackId pack) { return visit(pack, level, depth < kMaxDepth); });
      co_await offload(Pool::kCompute, [&] { trace_.needed.add(level); });
      level = std::exchange(next_, level.fresh());
    }
    co_return std::move(trace_);
  }

 private:
  Task<> visit(PackId pack, const Marks& level, bool follows) {
    if (trace_.unreadable.contains(pack)) co_return;
    std::shared_ptr<const PackTail> tail;
    try {
      tail = co_await frames_.tail(pack);
    } catch (const PackError& error) {
      trace_.unreadable.emplace(pack, error.what());
    }
    if (!tail || !follows) co_return;
    Cells wanted = cells_of(level, pack, tail->directory);
    // Cells that were dropped for want of memory no longer say what has been followed.
    if (const Cells* followed = trace_.needed.cells(pack)) wanted -= *followed;
    co_await parallel_for(tail->directory.frames.size(), 4, [&](size_t index) -> Task<> {
      const FrameEntry& entry = tail->directory.frames[index];
      if (entry.bases.empty()) co_return;
      const Cells inside = wanted.within(entry.content);
      if (!inside.empty() && !co_await follow_exactly(entry, inside)) follow_whole(entry);
    });
  }

  Task<bool> follow_exactly(const FrameEntry& entry, const Cells& wanted) {
    if (trace_.opened_bytes >= max_opened_bytes_) co_return false;
    bool pays = false;
    for (size_t base = 0; base < entry.bases.size() && !pays; ++base)
      pays = co_await wants_exact_(entry.bases[base].pack);
    if (!pays) co_return false;
    trace_.opened_bytes += entry.stored.length;
    std::map<PackId, Cells> by_base;
    try {
      co_await frames_.with_frame(entry.content, [&](const FrameEntry& current, const Frame& frame) {
        return offload(Pool::kCompute, [&] { trace_frame(current, frame, wanted, &by_base); });
      });
    } catch (const PackError&) {
      co_return false;
    }
    for (const auto& [pack, cells] : by_base) next_.add(pack, cells);
    co_return true;
  }

  void follow_whole(const FrameEntry& entry) {
    for (const PackRange& base : entry.bases) {
      Cells cells;
      cells.add(base.offset, base.length);
      next_.add(base.pack, cells);
    }
  }

  FrameSource& frames_;
  WantsExact wants_exact_;
  uint64_t max_opened_bytes_;
  Trace trace_;  // Its `needed` changes only between levels.
  Marks next_;
};

}  // namespace

Task<Trace> trace_bases(FrameSource& frames, Marks named, WantsExact wants_exact, uint64_t max_opened_bytes) {
  Tracer tracer(frames, named, std::move(wants_exact), max_opened_bytes);
  co_return co_await tracer.run(std::move(named));
}

// Cells are rounded outward, and each copy would widen them again. So inside a frame the exact ranges are
// followed, as a read follows them, and only the result is rounded.
Cells trace_frame(const FrameEntry& entry, const Frame& frame, const Cells& wanted,
                  std::map<PackId, Cells>* by_base) {
  Cells needed;
  std::vector<uint8_t> visited(frame.length());
  std::vector<Cells::Run> left = wanted.runs_in(entry.content);
  const auto visit = [&](const Step& step) {
    if (step.source == Step::kSelf) {
      left.push_back({step.from, step.length});
    } else if (step.is_copy() && by_base != nullptr) {
      const PackRange& base = entry.bases.at(step.source - Step::kFirstBase);
      (*by_base)[base.pack].add(base.offset + step.from, step.length);
    }
    return true;
  };
  while (!left.empty()) {
    const Cells::Run run = left.back();
    left.pop_back();
    const auto end = visited.begin() + run.offset + run.length;
    for (auto from = visited.begin() + run.offset; (from = std::find(from, end, 0)) != end;) {
      const auto to = std::find(from, end, 1);
      std::fill(from, to, 1);
      const auto offset = static_cast<uint32_t>(from - visited.begin());
      needed.add(entry.content.offset + offset, to - from);
      frame.for_each_step(offset, to - from, visit);
      from = to;
    }
  }
  return needed;
}

Cells cells_of(const Marks& marks, PackId pack, const PackDirectory& directory) {
  if (const Cells* cells = marks.cells(pack)) return *cells;
  Cells all;
  all.add(0, directory.frames.back().content.end());
  return all;
}

}  // namespace varve
