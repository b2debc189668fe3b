#include "node/collect/trace.h"

#include <queue>
#include <ranges>
#include <set>

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "node/collect/mark.h"

namespace varve {
namespace {

constexpr size_t kPacksAtOnce = 128;
constexpr size_t kFramesAtOnce = 32;
constexpr size_t kPacksInSlot = 4;

// By depth. What the last one copies from may be gone, rightly: no needed byte goes that deep.
using Wants = std::vector<Marks>;
constexpr size_t kDepths = kMaxDepth + 1;
constexpr size_t kMarksOfDepth = 64 * kMiB;

// Most of a message may go to one depth. Only if they outgrow it do some packs count as wholly wanted.
EncodedWants encode_wants(Wants wants) {
  EncodedWants encoded;
  size_t size = 0;
  for (const Marks& marks : wants) {
    for (const auto& [pack, cells] : encoded.emplace_back(marks.encode()).cells) size += cells.size();
  }
  for (size_t depth = 0; depth < kDepths && size > kMarksInReply; ++depth)
    encoded[depth] = wants[depth].take(ObjectSet(wants[depth].packs()), kMarksInReply / 4).encode();
  return encoded;
}

void add_wants(Wants& wants, const EncodedWants& more) {
  for (size_t depth = 0; depth < kDepths; ++depth) wants[depth].add(more.at(depth));
}

void remove_followed(Marks& wanted, const Wants& followed, size_t depth) {
  for (size_t shallower = 0; shallower <= depth; ++shallower) wanted.remove_cells(followed[shallower]);
}

// It visits one pack at a time, the newest first, while the frames of the next ones are fetched. Copies lead
// to older packs, so all that is wanted of a pack is known by its turn, and most frames are fetched only
// once.
class ShareTracer {
 public:
  ShareTracer(Bucket bucket, FrameSource& frames, const TraceRequest& request)
      : bucket_(bucket), frames_(frames), request_(request) {
    if (request.bases) bases_.emplace(*request.bases);
  }

  Task<Traced> run() {
    co_await offload(Pool::kCompute, [&] { add_wants(wants_, request_.wants); });
    const ObjectSet share(request_.packs);
    for (const uint64_t writer : share.writers())
      std::ranges::copy(share.of_writer(writer), std::back_inserter(packs_));
    whole_ = wants_[0].packs();
    whole_ -= wants_[0].partly_needed_packs();
    for (auto wave = co_await next_wave(); !wave.empty(); wave = co_await next_wave())
      co_await visit_in_turn(std::move(wave));
    co_await offload(Pool::kCompute, [&] {
      traced_.followed = encode_wants(std::move(followed_));
      traced_.of_others = encode_wants(std::move(wants_));
    });
    co_return std::move(traced_);
  }

 private:
  bool is_in_scope(PackId base) const { return !bases_ || bases_->contains(base); }
  bool copies_in_scope(const FrameEntry& entry) const {
    return std::ranges::any_of(entry.bases, [&](const PackRange& base) { return is_in_scope(base.pack); });
  }

  // It counts the frame as opened, if the budget allows that.
  bool may_open(const FrameEntry& entry) {
    if (opened_.contains(entry.content)) return true;
    if (traced_.opened_bytes >= request_.max_opened_bytes) return false;
    opened_.insert(entry.content);
    traced_.opened_bytes += entry.stored.length;
    return true;
  }

  bool is_wanted(PackId pack) const {
    return std::ranges::any_of(wants_, [&](const Marks& marks) { return marks.packs().contains(pack); });
  }

  Task<std::vector<PackId>> next_wave() {
    std::vector<PackId> newest;
    for (const PackId pack : packs_ | std::views::reverse) {
      if (newest.size() < kPacksAtOnce && is_wanted(pack)) newest.push_back(pack);
    }
    co_await parallel_for(newest.size(), kPacksAtOnce,
                          [&](size_t index) { return read_directory(newest[index]); });
    co_return newest;
  }

  // For each pack, the frames that are wanted now, or may be by its turn.
  std::vector<std::vector<Piece>> frames_to_open(const std::vector<PackId>& wave) {
    std::vector<std::vector<Piece>> of_packs;
    std::set<PackRange> bases;
    for (const PackId pack : wave) {
      std::vector<Piece>& frames = of_packs.emplace_back();
      if (!directories_.contains(pack)) continue;
      const PackDirectory& directory = directories_.at(pack);
      Cells wanted;
      for (size_t depth = 0; depth + 1 < kDepths; ++depth) wanted += cells_of(wants_[depth], pack, directory);
      for (const FrameEntry& entry : directory.frames | std::views::reverse) {
        if (!copies_in_scope(entry)) continue;
        if (!bases.contains(entry.content) && wanted.within(entry.content).empty()) continue;
        if (!may_open(entry)) break;
        frames.insert(frames.begin(), {pack, entry.content.offset, 1});
        for (const PackRange& base : entry.bases) {
          if (!whole_.contains(base.pack)) bases.insert(base);
        }
      }
    }
    return of_packs;
  }

  Task<> visit_in_turn(std::vector<PackId> wave) {
    std::vector<std::vector<Piece>> frames(wave.size());
    if (request_.max_opened_bytes > 0)
      frames = co_await offload(Pool::kCompute, [&] { return frames_to_open(wave); });
    std::vector<Prefetched> held(wave.size());
    const std::vector<Promise<>> fetched(wave.size());
    const auto fetch = [&](size_t index) -> Task<> {
      held[index] = co_await frames_.prefetch(frames[index]);
    };
    Scope fetches;
    for (size_t index = 0; index < wave.size(); ++index) {
      if (!frames[index].empty()) fetches.spawn(deliver(fetch(index), fetched[index]));
    }
    for (size_t index = 0; index < wave.size(); ++index) {
      if (!frames[index].empty()) co_await fetched[index].get();
      while (is_wanted(wave[index])) co_await visit(wave[index]);
      held[index] = {};
    }
  }

  Task<> read_directory(PackId pack) {
    if (directories_.contains(pack) || traced_.unreadable.contains(pack)) co_return;
    try {
      PackTail tail = co_await fetch_tail(bucket_, pack, Urgency::kData, kShortTail);
      directories_.emplace(pack, std::move(tail.directory));
    } catch (const PackError& error) {
      traced_.unreadable.emplace(pack, error.what());
    }
  }

  // What each depth wants of its bases.
  using Copied = std::array<std::map<PackId, Cells>, kDepths - 1>;

  Wants take_wants(PackId pack) {
    ObjectSet one;
    one.add(pack);
    Wants wanted;
    for (size_t depth = 0; depth < kDepths; ++depth) {
      Marks& marks = wanted.emplace_back(wants_[depth].take(one, kMarksOfDepth));
      remove_followed(marks, followed_, depth);
      followed_[depth].add(marks);
    }
    return wanted;
  }

  Task<> visit(PackId pack) {
    const Wants wanted = take_wants(pack);
    if (!directories_.contains(pack)) co_return;
    const PackDirectory& directory = directories_.at(pack);
    const uint32_t cells_held = Cells::count_in(directory.frames.back().content.end());
    for (const Marks& marks : wanted) {
      const Cells* cells = marks.packs().contains(pack) ? marks.cells(pack) : nullptr;
      if (cells != nullptr && !cells->empty() && cells->bitmap().maximum() >= cells_held)
        traced_.too_short.insert(pack);
    }
    std::vector<Cells> by_depth;
    Cells shallower;
    for (size_t depth = 0; depth + 1 < kDepths; ++depth)
      shallower += by_depth.emplace_back(cells_of(wanted[depth], pack, directory)) -= shallower;
    std::vector<Copied> exactly;
    co_await parallel_for(directory.frames.size(), kFramesAtOnce, [&](size_t index) -> Task<> {
      const FrameEntry& entry = directory.frames[index];
      if (!copies_in_scope(entry) || shallower.within(entry.content).empty()) co_return;
      if (std::optional<Copied> copied = co_await follow_exactly(entry, by_depth)) {
        exactly.push_back(*std::move(copied));
        co_return;
      }
      size_t depth = 0;
      while (by_depth[depth].within(entry.content).empty()) ++depth;
      for (const PackRange& base : entry.bases) {
        Cells cells;
        cells.add(base.offset, base.length);
        want(base.pack, cells, depth + 1);
      }
    });
    if (exactly.empty()) co_return;
    co_await offload(Pool::kCompute, [&] {
      for (const Copied& copied : std::exchange(exactly, {})) {
        for (size_t depth = 0; depth < copied.size(); ++depth) {
          for (const auto& [base, cells] : copied[depth]) want(base, cells, depth + 1);
        }
      }
    });
  }

  Task<std::optional<Copied>> follow_exactly(const FrameEntry& entry, const std::vector<Cells>& by_depth) {
    if (!may_open(entry)) co_return std::nullopt;
    Copied copied;
    try {
      co_await frames_.with_frame(entry.content, [&](const FrameEntry& current, const Frame& frame) {
        return offload(Pool::kCompute, [&] {
          for (size_t depth = 0; depth < by_depth.size(); ++depth)
            trace_frame(current, frame, by_depth[depth], &copied.at(depth));
        });
      });
    } catch (const PackError&) {
      co_return std::nullopt;
    }
    co_return copied;
  }

  void want(PackId base, const Cells& cells, size_t depth) {
    if (is_in_scope(base) && !whole_.contains(base)) wants_[depth].add(base, cells);
  }

  Bucket bucket_;
  FrameSource& frames_;
  const TraceRequest& request_;
  std::optional<ObjectSet> bases_;
  std::vector<PackId> packs_;
  ObjectSet whole_;  // By timelines, so no copy adds anything.
  Wants wants_{kDepths, Marks(kMarksOfDepth, request_.seed)};
  Wants followed_ = wants_;
  std::map<PackId, PackDirectory> directories_;
  std::set<PackRange> opened_;
  Traced traced_;
};

// What one share wants of another is a base deeper, so the rounds end.
class Tracer {
 public:
  Tracer(Bucket bucket, FrameSource& frames, Marks named, TraceOptions options)
      : bucket_(bucket),
        frames_(frames),
        options_(std::move(options)),
        trace_{named.fresh()},
        wants_(kDepths, named.fresh()),
        whole_(named.packs()) {
    whole_ -= named.partly_needed_packs();
    trace_.needed.add_objects(named.objects());
    trace_.followed = options_.followed.empty() ? wants_ : std::move(options_.followed);
    wants_[0] = std::move(named);
  }

  Task<Trace> run() {
    while (true) {
      std::vector<ObjectSet> shares = co_await offload(Pool::kCompute, [&] { return next_round(); });
      if (shares.empty()) co_return std::move(trace_);
      const size_t helpers = std::min(options_.helpers, shares.size());
      co_await parallel_for(helpers, helpers,
                            [&](size_t helper) { return work_through(shares, helper, helpers); });
    }
  }

 private:
  // A share takes a few round trips however small it is, and each restart of a node adds a writer, and so a
  // share. So a helper takes small ones side by side.
  Task<> work_through(std::vector<ObjectSet>& shares, size_t helper, size_t helpers) {
    Semaphore room{kTraceSlots};
    Semaphore choosing{1};
    co_await parallel_for(kTraceSlots, kTraceSlots, [&](size_t) -> Task<> {
      while (true) {
        auto turn = co_await choosing.acquire();
        co_await room.acquire();  // A helper that is full leaves the next share to the others.
        if (shares.empty()) co_return;
        ObjectSet share = std::move(shares.back());
        shares.pop_back();
        const size_t slots = trace_slots(share);
        const auto taken = co_await room.acquire(slots);
        turn = {};
        const uint64_t most = options_.max_opened_bytes;
        const uint64_t left = (most - std::min(most, trace_.opened_bytes)) / helpers;
        co_await trace_share(std::move(share), left / kTraceSlots * slots, helper);
      }
    });
  }

  // What need not be followed is needed as it is.
  std::vector<ObjectSet> next_round() {
    ObjectSet wanted;
    for (size_t depth = 0; depth < kDepths; ++depth) {
      if (depth > 0) wants_[depth].take(ObjectSet(wants_[depth].packs()) &= whole_, SIZE_MAX);
      remove_followed(wants_[depth], trace_.followed, depth);
      if (options_.scope) {
        ObjectSet plain = wants_[depth].packs();
        trace_.needed.add(wants_[depth].take(plain -= options_.scope->sources, SIZE_MAX));
      }
      wanted += wants_[depth].packs();
    }
    if (!options_.scope) {
      const size_t each = std::max<size_t>(wanted.size() / options_.helpers + 1, kPacksAtOnce);
      return wanted.split(std::min(each, options_.packs_in_share));
    }
    // Most copies stay among one writer's packs.
    std::vector<ObjectSet> shares;
    for (const uint64_t writer : wanted.writers()) {
      ObjectSet sources;
      sources.add_run({writer, 0, options_.scope->sources.last_serial(writer)});
      for (ObjectSet& share : (sources &= options_.scope->sources).split(options_.packs_in_share)) {
        if ((ObjectSet(share) &= wanted).size() > 0) shares.push_back(std::move(share));
      }
    }
    return shares;
  }

  Task<> trace_share(ObjectSet share, uint64_t to_open, size_t helper) {
    TraceRequest request{.packs = share.encode(), .max_opened_bytes = to_open, .seed = trace_.needed.seed()};
    co_await exclusively([&] {
      Wants taken;
      for (Marks& marks : wants_) taken.push_back(marks.take(share, kMarksOfDepth));
      request.wants = encode_wants(std::move(taken));
      if (options_.scope) request.bases = options_.scope->bases.encode();
    });
    Traced traced;
    if (options_.ask)
      traced = co_await options_.ask(std::move(request), helper);
    else
      traced = co_await ShareTracer(bucket_, frames_, request).run();
    trace_.unreadable.merge(traced.unreadable);
    trace_.too_short.merge(traced.too_short);
    trace_.opened_bytes += traced.opened_bytes;
    co_await exclusively([&] {
      for (const EncodedMarks& marks : traced.followed) trace_.needed.add(marks);
      add_wants(trace_.followed, traced.followed);
      add_wants(wants_, traced.of_others);
    });
  }

  Task<> exclusively(std::function<void()> work) {
    const auto alone = co_await changing_.acquire();
    co_await offload(Pool::kCompute, [&] { work(); });
  }

  Bucket bucket_;
  FrameSource& frames_;
  TraceOptions options_;
  Trace trace_;
  Wants wants_;
  ObjectSet whole_;  // As in ShareTracer.
  Semaphore changing_{1};
};

}  // namespace

Task<Trace> trace_bases(Bucket bucket, FrameSource& frames, Marks named, TraceOptions options) {
  Tracer tracer(bucket, frames, std::move(named), std::move(options));
  co_return co_await tracer.run();
}

size_t trace_slots(const ObjectSet& packs) {
  return std::min<size_t>(packs.size() / kPacksInSlot + 1, kTraceSlots);
}

Task<Traced> answer_trace(Bucket bucket, size_t memory, TraceRequest request) {
  FrameSource frames(bucket, memory / kTraceSlots * trace_slots(ObjectSet(request.packs)), Urgency::kData);
  ShareTracer tracer(bucket, frames, request);
  co_return co_await tracer.run();
}

// Cells are rounded outward, and each copy would widen them again. So inside a frame the exact ranges are
// followed, as a read follows them, and only the result is rounded. A step copies only from before itself, so
// it goes from the end to the start, and takes no byte twice.
Cells trace_frame(const FrameEntry& entry, const Frame& frame, const Cells& wanted,
                  std::map<PackId, Cells>* by_base) {
  Cells needed;
  std::priority_queue<std::pair<uint32_t, uint32_t>> left;  // Ends, each with its start.
  for (const Cells::Run run : wanted.runs_in(entry.content))
    left.emplace(run.offset + run.length, run.offset);
  std::vector<Cells*> of_base(by_base == nullptr ? 0 : entry.bases.size());
  const auto visit = [&](const Step& step) {
    if (step.source == Step::kSelf) {
      left.emplace(step.from + step.length, step.from);
    } else if (step.source == Step::kFolded) {
      const Fold& fold = frame.view().fold_of(step);
      left.emplace(fold.content_start + fold.content_length, fold.content_start);
    } else if (step.is_copy() && by_base != nullptr) {
      const PackRange& base = entry.bases.at(step.source - Step::kFirstBase);
      Cells*& cells = of_base[step.source - Step::kFirstBase];
      if (cells == nullptr) cells = &(*by_base)[base.pack];
      cells->add(base.offset + step.from, step.length);
    }
    return true;
  };
  for (uint32_t done_from = UINT32_MAX; !left.empty();) {
    const auto [end, start] = left.top();
    left.pop();
    if (start >= done_from) continue;
    const uint32_t length = std::min(end, done_from) - start;
    done_from = start;
    needed.add(entry.content.offset + start, length);
    frame.for_each_step(start, length, visit);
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
