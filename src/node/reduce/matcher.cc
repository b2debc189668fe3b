#include "node/reduce/matcher.h"

#include <bit>
#include <cstring>

namespace varve {
namespace {

constexpr uint32_t kShortestRun = 20;
constexpr uint32_t kShortestWholeRun = 32;  // Before better ones take their parts of it.
constexpr size_t kPrefetchedAnchors = 64;

constexpr Reach kOfPages{.patience = 256, .first_window = 256, .growth = 4};

// For a fold, whose rows have come together from anywhere, and for a fine anchor in a long write beside
// folds.
constexpr Reach kOfRows{.patience = 32, .first_window = 128, .growth = 1.5};

// Rows of one length agree wherever they are laid over each other, so each row of a block could have all of
// it compared once more. When a search has compared so much for each byte, the rest get only their own rows.
constexpr size_t kComparedPerByte = 4;
constexpr Reach kOfOneRow{.patience = 1, .first_window = 128, .growth = 1, .most = 128};

// An address's last version gets so long to show a good run.
constexpr uint32_t kHope = 512;

// In the units of worth_of(). What is worth less is left to zstd.
constexpr uint32_t kGoodRun = 28;
constexpr int64_t kCostOfRun = 24;
constexpr int64_t kCostOfAlignment = 128;

uint64_t word_at(const uint8_t* at) {
  uint64_t word = 0;
  std::memcpy(&word, at, sizeof word);
  return word;
}

uint32_t equal_prefix(const uint8_t* ours, const uint8_t* theirs, uint32_t limit) {
  static_assert(std::endian::native == std::endian::little);
  uint32_t size = 0;
  for (; size + 8 <= limit; size += 8) {
    const uint64_t different = word_at(ours + size) ^ word_at(theirs + size);
    if (different != 0) return size + std::countr_zero(different) / 8;
  }
  while (size < limit && ours[size] == theirs[size]) ++size;
  return size;
}

// Roughly what a run would cost as literals. Padding costs next to nothing, so matching it gains nothing.
uint32_t worth_of(ByteView content, const Match& run) {
  const uint8_t* at = &content[run.begin];
  const uint32_t sample = std::min<uint32_t>(run.size(), 255);
  uint8_t changes = 0;
  for (uint32_t i = 1; i < sample; ++i) changes += at[i] != at[i - 1] ? 1 : 0;
  return changes + (run.size() == sample ? sample / 16 : (run.size() - sample) / 2);
}

// Unrelated pages of one table agree in a few short runs. Copying those saves next to nothing, but a restore
// would fetch their frames, and collection keep them.
bool are_chance(std::span<const Match> runs, size_t block_size) {
  size_t covered = 0;
  for (const Match& run : runs) {
    if (run.size() >= kAnchorSpan) return false;
    covered += run.size();
  }
  return covered < block_size / 4;
}

}  // namespace

// Lists the window's runs of 15 bytes or more, and those at its edges, which may go on in the next window.
// Widens `good` to those that are worth a step.
void Matcher::compare(ByteView content, Match window, Match& good) {
  const uint32_t size = window.size();
  compared_ += size;
  const uint8_t* ours = &content[window.begin];
  const uint8_t* theirs =
      cache_.read(*window.origin.frame, window.origin.offset + window.begin, {ours, size}, scratch_.data());
  for (uint32_t at = 0; at < size;) {
    const bool edge = at == 0 || at + 8 > size;
    if (edge ? ours[at] != theirs[at] : word_at(ours + at) != word_at(theirs + at)) {
      at = at + 1 == size ? size : std::min(at + 8, size - 1);
      continue;
    }
    uint32_t begin = at;
    while (begin > 0 && ours[begin - 1] == theirs[begin - 1]) --begin;
    at += equal_prefix(ours + at, theirs + at, size - at);
    const Match run{window.begin + begin, window.begin + at++, window.origin};
    if (run.size() < kShortestRun && run.begin > window.begin && run.end < window.end) continue;
    runs_.push_back(run);
    if (run.size() >= kGoodRun && worth_of(content, run) >= kGoodRun) {
      good.begin = std::min(good.begin, run.begin);
      good.end = std::max(good.end, run.end);
    }
  }
}

// Compares outwards from `at`, in growing windows, for as long as they hold good runs.
void Matcher::align(ByteView content, Place origin, uint32_t at, uint32_t hopeful_until) {
  if (origin.frame == nullptr || (only_own_lane_ && !cache_.is_own(*origin.frame))) return;
  const Reach& reach = compared_ < budget_ ? reach_ : kOfOneRow;
  const auto low = std::max<int64_t>({0, -origin.offset, int64_t{at} - reach.most});
  const auto high = std::min<int64_t>(
      {std::ssize(content), origin.frame->frame.length() - origin.offset, int64_t{at} + reach.most});
  const auto did_compare = [&](const Alignment& tried) {
    return tried.compared.origin == origin && tried.compared.begin <= at && at < tried.compared.end;
  };
  if (at < low || at >= high || std::any_of(alignments_.rbegin(), alignments_.rend(), did_compare)) return;

  Alignment alignment{{at, at, origin}, runs_.size()};
  Match& done = alignment.compared;
  Match good{at, std::max(at, hopeful_until)};
  const auto grown = [&](int64_t size) {
    return std::min(static_cast<int64_t>(static_cast<double>(size) * reach.growth), std::ssize(scratch_));
  };
  for (int64_t size = reach.first_window; done.end < std::min<int64_t>(high, good.end + reach.patience);
       size = grown(size)) {
    const auto end = static_cast<uint32_t>(std::min(high, done.end + size));
    compare(content, {done.end, end, origin}, good);
    done.end = end;
  }
  const bool equal_at_start = runs_.size() > alignment.first_run && runs_[alignment.first_run].begin == at;
  for (int64_t size = reach.first_window;
       equal_at_start && done.begin > low && done.begin + reach.patience > good.begin; size = grown(size)) {
    const auto begin = static_cast<uint32_t>(std::max(low, done.begin - size));
    const auto later_runs = std::ssize(runs_);
    compare(content, {begin, done.begin, origin}, good);
    std::rotate(runs_.begin() + static_cast<ptrdiff_t>(alignment.first_run), runs_.begin() + later_runs,
                runs_.end());
    done.begin = begin;
  }
  keep_runs(content, alignment);
}

// Joins the runs that windows cut in two, and drops the short ones.
void Matcher::keep_runs(ByteView content, Alignment alignment) {
  alignment.last_run = alignment.first_run;
  for (size_t i = alignment.first_run; i < runs_.size();) {
    Match run = runs_[i];
    for (++i; i < runs_.size() && runs_[i].begin == run.end; ++i) run.end = runs_[i].end;
    if (run.size() < kShortestWholeRun) continue;
    runs_[alignment.last_run++] = run;
    alignment.worth += worth_of(content, run);
  }
  runs_.resize(alignment.last_run);
  alignments_.push_back(alignment);
}

// The early matches compete with those in the lane, as if they had just been found.
void Matcher::take_up(const Block& block) {
  const size_t others = alignments_.size();
  for (const EarlyMatch& early : *block.early_matches) {
    const Place origin = early.block == nullptr
                             ? Place{cache_.find(early.frame), early.offset}
                             : Place{cache_.find(early.block->home), early.block->start + early.offset};
    const Match run{early.begin, early.end, origin, early.is_fine};
    if (run.origin.frame == nullptr) continue;
    if (alignments_.size() == others || alignments_.back().compared.origin != run.origin)
      alignments_.push_back({run, runs_.size(), runs_.size()});
    runs_.push_back(run);
    ++alignments_.back().last_run;
    alignments_.back().worth += worth_of(block.content, run);
  }
}

void Matcher::try_previous_versions(const Block& block) {
  for_each_page(block, [&](uint64_t key, int64_t begin) {
    Place place = cache_.find(cache_.addresses(), key);
    place.offset -= begin;
    const auto at = static_cast<uint32_t>(std::max<int64_t>(begin, 0));
    align(block.content, place, at, at + kHope);
  });
}

// Neighbouring anchors often lead to the same row.
void Matcher::prefetch(std::span<const Anchor> anchors, const auto& place_of) {
  prefetched_.clear();
  Place last;
  for (const Anchor& anchor : anchors) {
    const Place place = place_of(anchor);
    if (place.frame == nullptr) continue;
    const Place origin{place.frame, place.offset - anchor.offset};
    if (std::exchange(last, origin) != origin) prefetched_.push_back(place);
  }
  cache_.prefetch(prefetched_);
}

// Anchors inside runs that are already known are passed over: they would seldom find a closer version.
void Matcher::try_anchors(ByteView content, std::span<const Anchor> anchors, const auto& place_of,
                          size_t span, size_t first_run) {
  covered_.clear();
  size_t seen = first_run;
  for (const Anchor& anchor : anchors) {
    if (const size_t index = &anchor - anchors.data(); is_early_ && index % kPrefetchedAnchors == 0)
      prefetch(anchors.subspan(index, std::min(kPrefetchedAnchors, anchors.size() - index)), place_of);
    for (; seen < runs_.size(); ++seen) {
      if (runs_[seen].size() < span || runs_[seen].end <= anchor.offset) continue;
      covered_.push_back(runs_[seen]);
      std::ranges::push_heap(covered_, std::greater{}, &Match::begin);
    }
    for (; !covered_.empty() && covered_.front().end <= anchor.offset; covered_.pop_back())
      std::ranges::pop_heap(covered_, std::greater{}, &Match::begin);
    if (!covered_.empty() && covered_.front().begin <= anchor.offset) continue;
    Place place = place_of(anchor);
    place.offset -= anchor.offset;
    align(content, place, anchor.offset, 0);
  }
}

// Gives an alignment what the better ones left, if that pays for naming one more place.
void Matcher::take(ByteView content, const Alignment& alignment, bool is_fine) {
  gained_.clear();
  int64_t gain = 0;
  for (size_t i = alignment.first_run; i < alignment.last_run; ++i) {
    Match rest = runs_[i];
    for (auto taken = std::ranges::upper_bound(chosen_, rest.begin, {}, &Match::end); rest.begin < rest.end;
         ++taken) {
      const uint32_t free_end = taken == chosen_.end() ? rest.end : std::min(rest.end, taken->begin);
      if (free_end >= rest.begin + kShortestRun) {
        gained_.push_back({rest.begin, free_end, rest.origin, is_fine || rest.is_fine});
        gain += int64_t{worth_of(content, gained_.back())} - kCostOfRun;
      }
      if (taken == chosen_.end()) break;
      rest.begin = taken->end;
    }
  }
  if (gain < kCostOfAlignment) return;
  const auto added = chosen_.insert(chosen_.end(), gained_.begin(), gained_.end());
  std::ranges::inplace_merge(chosen_, added, {}, &Match::begin);
}

// Long runs first: the pages of a table agree in many short ones, which would hide each one's ancestor.
void Matcher::choose(ByteView content, bool is_fine) {
  std::erase_if(alignments_, [](const Alignment& alignment) { return alignment.worth < kCostOfAlignment; });
  std::ranges::stable_sort(alignments_, std::greater{}, [](const Alignment& alignment) {
    return alignment.worth / (alignment.last_run - alignment.first_run + 1);
  });
  for (const Alignment& alignment : alignments_) take(content, alignment, is_fine);
  if (are_chance(chosen_, content.size())) chosen_.clear();
  alignments_.clear();
}

void Matcher::try_fine_anchors(ByteView content) {
  size_t begin = 0;
  for (const Match& match : chosen_) {
    find_fine_anchors(content.first(match.begin), begin, fine_anchors_);
    begin = match.end;
  }
  find_fine_anchors(content, begin, fine_anchors_);
  for (const Anchor& anchor : fine_anchors_) cache_.fine_anchors().prefetch(anchor.key);
  if (is_early_ || only_own_lane_) reach_ = kOfRows;
  budget_ = compared_ + (kComparedPerByte * content.size());
  const auto place_of = [&](const Anchor& anchor) { return cache_.find(cache_.fine_anchors(), anchor.key); };
  try_anchors(content, fine_anchors_, place_of, kFineAnchorSpan, runs_.size());
}

// A long write that resembles nothing.
bool Matcher::is_new_file(const Block& block) const {
  return !block.is_unfolded && block.content.size() == kMaxBlock && chosen_.empty();
}

std::span<const Match> Matcher::match(const Block& block) {
  runs_.clear();
  chosen_.clear();
  fine_anchors_.clear();
  for (const Anchor& anchor : block.anchors) cache_.anchors().prefetch(anchor.key);
  for_each_page(block, [&](uint64_t key, int64_t) { cache_.addresses().prefetch(key); });
  if (!block.may_copy) return chosen_;
  only_own_lane_ = block.early_matches.has_value();
  reach_ = block.is_unfolded ? kOfRows : kOfPages;
  budget_ = compared_ + (kComparedPerByte * block.content.size());
  align(block.content, carried_, 0, 0);
  try_previous_versions(block);
  const auto place_of = [&](const Anchor& anchor) {
    const Place earlier = is_early_ ? block.stand_in->earlier[&anchor - block.anchors.data()] : Place{};
    return earlier.frame != nullptr ? earlier : cache_.find(cache_.anchors(), anchor.key);
  };
  // A fold that two frames have a part of is matched twice, and then finds itself.
  if (!block.early_matches || block.stand_in->is_placed())
    try_anchors(block.content, block.anchors, place_of, kAnchorSpan, 0);
  if (block.early_matches) take_up(block);
  choose(block.content, false);

  // zstd finds the lines that a new file repeats at less cost.
  if (refines_ && !is_new_file(block)) {
    try_fine_anchors(block.content);
    choose(block.content, true);
  }
  carried_ = chosen_.empty() ? Place{} : chosen_.back().origin;
  carried_.offset += std::ssize(block.content);
  return chosen_;
}

void Matcher::match_early(Block& block) {
  std::vector<EarlyMatch> found;
  is_early_ = true;
  for (const Match& one : match(block)) {
    const CachedFrame* frame = one.origin.frame;
    found.push_back({one.begin, one.end, frame->is_stand_in() ? static_cast<const StandIn*>(frame) : nullptr,
                     frame->self, one.origin.offset, one.is_fine});
  }
  block.early_matches = std::move(found);
}

void Matcher::remember(const Block& block, Place place, bool with_new_rows) {
  if (with_new_rows && refines_ && fine_anchors_.empty() && is_new_file(block))
    find_fine_anchors(block.content, 0, fine_anchors_);
  if (block.stand_in) {
    block.stand_in->home = place.frame->self;
    block.stand_in->start = place.offset;
  }
  const size_t slot = place.frame->self.slot;
  for (const Anchor& anchor : block.anchors) {
    cache_.anchors().put(anchor.key, slot, place.offset + anchor.offset);
  }
  for (const Anchor& anchor : fine_anchors_) {
    cache_.fine_anchors().put(anchor.key, slot, place.offset + anchor.offset);
  }
  for_each_page(
      block, [&](uint64_t key, int64_t begin) { cache_.addresses().put(key, slot, place.offset + begin); });
}

}  // namespace varve
