#include "stored/pack/gather.h"

#include <ranges>

#include "base/runtime/offload.h"
#include "stored/pack/read_parts.h"

namespace varve {
namespace {

using Fragment = Gather::Fragment;

// Directories are fetched on a guess only where it is likely to be right.
constexpr size_t kFewPacks = 8;
constexpr size_t kMostLookedUp = 16;

// Folds whose contents are gathered together, so that their bases are visited once.
constexpr size_t kContentInRound = 32 * kMiB;
constexpr size_t kContentInJob = 256 * kKiB;
constexpr size_t kParallelJobs = 16;

}  // namespace

void Gather::add(PackRange frame, std::vector<Fragment> fragments) {
  if (fragments.empty() || failure_) return;
  Fragments& waiting = waiting_[frame];
  waiting.push_back(std::move(fragments));
  if (waiting.size() > 1) return;
  ++visits_;
  tasks_.spawn(visit(frame));
}

// The directories of a frame's bases are fetched beside it, which saves a round trip for each level.
Task<> Gather::look_ahead(PackRange range) {
  const auto tail = co_await frames_.tail(range.pack);
  std::set<PackId> packs;
  const auto frames = tail->directory.frames_of(range);
  for (const PackRange& base : frames.front().bases) {
    if (base.pack != range.pack && packs.insert(base.pack).second && packs.size() > kFewPacks) co_return;
  }
  for (const PackId pack : packs) {
    if (looked_up_.size() < kMostLookedUp && looked_up_.insert(pack).second) tasks_.spawn(look_up(pack));
  }
}

Task<> Gather::look_up(PackId pack) {
  try {
    co_await frames_.tail(pack);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a base that is not needed may be gone.
  }
}

Task<> Gather::visit(PackRange range) {
  try {
    if (!co_await hand_on(range)) co_await visit_frame(range);
  } catch (...) {
    if (!failure_) failure_ = std::current_exception();
  }
  end_visit();
}

Task<> Gather::visit_frame(PackRange range) {
  co_await look_ahead(range);
  if (co_await visit_in_part(range)) co_return;
  bool is_taken = false;
  std::exception_ptr failure;
  try {
    co_return co_await frames_.with_view(range, [&](const FrameEntry& entry, FrameView frame) {
      if (entry.content != range) throw PackError(range.pack, "a base is not one of its frames");
      is_taken = true;
      return copy_out(entry, frame, std::move(waiting_.extract(range).mapped()));
    });
  } catch (const PackError&) {
    if (is_taken) throw;
    failure = std::current_exception();
  }
  // The pack may have been replaced just now.
  if (!co_await hand_on(range)) std::rethrow_exception(failure);
}

// A pack that was stored again from the journals has the same content, but may be cut into other frames.
// Returns whether `range` is none of them. What is wanted of it is then left to those that hold it.
Task<bool> Gather::hand_on(PackRange range) {
  const auto tail = co_await frames_.tail(range.pack);
  const auto entries = tail->directory.frames_of(range);
  if (entries.front().content == range) co_return false;
  if (relied_on_.contains(range))
    throw PackError(range.pack, "it was replaced while a part of a piece was read");
  const Fragments wanted = std::move(waiting_.extract(range).mapped());
  for (const FrameEntry& entry : entries) {
    std::vector<Fragment> inside;
    for (Fragment fragment : wanted | std::views::join) {
      const uint64_t start = range.offset + fragment.offset;
      const Range part = Range{start, fragment.length}.within({entry.content.offset, entry.content.length});
      if (part.empty()) continue;
      fragment.out += part.offset - start;
      fragment.offset = static_cast<uint32_t>(part.offset - entry.content.offset);
      fragment.length = static_cast<uint32_t>(part.length);
      inside.push_back(fragment);
    }
    add(entry.content, std::move(inside));
  }
  co_return true;
}

void Gather::end_visit() {
  if (--visits_ == 0 || failure_) changed_.notify();
}

Task<> Gather::refold(PackRange frame, FoldedFragments wanted) {
  try {
    size_t size = 0;
    for (const auto& [fold, fragments] : wanted) size += fold.content_length;
    const auto room = co_await frames_.room_for_folds(size);
    Buffer contents(size);
    std::vector<Fragment> places;
    std::vector<std::pair<FoldedFragments::iterator, const uint8_t*>> jobs;
    uint8_t* out = contents.data();
    for (auto next = wanted.begin(); next != wanted.end(); out += next++->first.content_length) {
      if (jobs.empty() || out >= jobs.back().second + kContentInJob) jobs.emplace_back(next, out);
      places.push_back({.out = out,
                        .offset = next->first.content_start,
                        .length = next->first.content_length,
                        .is_in_fold = true});
    }
    jobs.emplace_back(wanted.end(), out);
    Gather gather(frames_, how_);
    gather.add(frame, std::move(places));
    co_await gather.finish();
    co_await parallel_for(jobs.size() - 1, kParallelJobs, [&](size_t job) {
      return offload(Pool::kCompute, [&, job] {
        try {
          refold_into(frame.pack, jobs[job].first, jobs[job + 1].first, jobs[job].second);
        } catch (const PackError&) {
          // No checksum covers a fold's content, so this is how wrong bytes from a base show.
          throw WrongPiece(frame.pack, "a fold's text does not fit its hints");
        }
      });
    });
  } catch (...) {
    if (!failure_) failure_ = std::current_exception();
  }
  end_visit();
}

// What arrives meanwhile gets a visit of its own.
Task<bool> Gather::visit_in_part(PackRange range) {
  const auto tail = co_await frames_.tail(range.pack);
  const bool takes_strips =
      how_ == Fetching::kLeastBytes && tail->directory.frames_of(range).front().head_size > 0;
  if (!takes_strips && !frames_.is_compact({range, tail->version})) co_return false;
  const size_t known = waiting_.at(range).size();
  std::vector<Range> ranges;
  for (const std::vector<Fragment>& some : waiting_.at(range)) {
    for (const Fragment& fragment : some) ranges.push_back({fragment.offset, fragment.length});
  }
  co_return co_await frames_.with_part(range, std::move(ranges),
                                       [&](const FrameEntry& entry, const Frame& frame) {
                                         Fragments wanted = std::move(waiting_.extract(range).mapped());
                                         for (size_t later = known; later < wanted.size(); ++later)
                                           add(range, std::move(wanted[later]));
                                         wanted.resize(known);
                                         return copy_out(entry, frame.view(), std::move(wanted));
                                       });
}

Task<> Gather::copy_out(const FrameEntry& entry, FrameView frame, Fragments wanted) {
  if (const auto pieces = relied_on_.find(entry.content); pieces != relied_on_.end()) {
    for (const OwnPiece& piece : pieces->second) {
      if (!std::ranges::binary_search(frame.pieces, piece))
        throw PackError(entry.content.pack, "it was replaced while a part of a piece was read");
    }
  }
  Fragments by_base(entry.bases.size());
  FoldedFragments by_fold;
  co_await offload(Pool::kCompute, [&] {
    const auto on_base = [&](const Step& step, const Fragment& part) {
      by_base[step.source - Step::kFirstBase].push_back(part);
    };
    for (const std::vector<Fragment>& some : std::exchange(wanted, {})) {
      for (const Fragment& fragment : some)
        resolve_steps(entry.content.pack, frame, fragment, on_base, by_fold);
    }
  });
  for (size_t base = 0; base < by_base.size(); ++base) add(entry.bases[base], std::move(by_base[base]));
  while (!by_fold.empty()) {
    FoldedFragments round;
    for (size_t size = 0; !by_fold.empty() && size < kContentInRound;)
      size += round.insert(by_fold.extract(by_fold.begin())).position->first.content_length;
    ++visits_;
    tasks_.spawn(refold(entry.content, std::move(round)));
  }
}

Task<> Gather::finish() {
  while (visits_ > 0 && !failure_) co_await changed_.wait();
  if (failure_) std::rethrow_exception(failure_);
}

}  // namespace varve
