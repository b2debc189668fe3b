#include "node/reduce/frame_builder.h"

#include <cstring>

#include "base/util/error.h"

namespace varve {
namespace {

constexpr size_t kMaxSteps = 256 * 1024;
constexpr size_t kMaxBases = 16 * 1024;
constexpr size_t kShortestCopy = 12;
constexpr size_t kShortestZeros = 64;
constexpr size_t kZeroProbe = 256;

constexpr size_t kUsualPiece = 8 * kMaxPiece;  // With its folds.
static_assert(kMaxPieceWithFolds <= Slabs::kSize && kMaxPieceWithFolds <= kMaxFrameLength);

// A block copies from so many frames at most, and one more for each 2 KiB, since a read fetches them all.
// A fold's text is read for a shorter piece, and may have more.
constexpr size_t kSourcesOfBlock = 12;
constexpr size_t kBytesForSource = 2 * kKiB;
constexpr size_t kUnfoldedBytesForSource = 512;

// The store requests that lie between a frame and any of its literals: one for each frame, and one for the
// directory of each other pack.
constexpr int kMaxTrips = kMaxDepth;

uint32_t size32(ByteView content) { return static_cast<uint32_t>(content.size()); }

// A part of a block goes to the disk cache if it cost at least this share of its length. So a page goes when
// it is new, and again once it has drifted so far from what the cache has. The cache could not find the
// source of a fine match, so that counts as drift.
constexpr uint32_t kWorthASlice = 16;
constexpr uint32_t kCostOfMatch = 8;

void extend(std::vector<Step>& steps, Step step) {
  if (!steps.empty()) {
    Step& last = steps.back();
    step.start = last.end();
    const bool continues = step.source == Step::kZeros || last.from + last.length == step.from;
    const bool would_copy_itself = step.source == Step::kSelf && step.from + step.length > last.start;
    if (last.source == step.source && step.source != Step::kFolded && continues && !would_copy_itself) {
      last.length += step.length;
      last.trips = std::max(last.trips, step.trips);
      last.copies = std::max(last.copies, step.copies);
      return;
    }
  }
  steps.push_back(step);
}

}  // namespace

FrameBuilder::FrameBuilder(const CacheView& cache, FrameId id, uint64_t offset, const FramePlan& plan,
                           size_t first_size)
    : cache_(cache),
      matcher_(cache, plan.refines),
      plan_(plan),
      literal_room_(std::max(plan.literal_limit + kUsualPiece, first_size)),
      literals_(cache.slabs().take(literal_room_)) {
  built_->name = {id, {id.pack, offset}};
  built_->frame.literals_owner = literals_.data;
  cache_.add(built_);
  cached_sources_[built_.get()] = stored_sources_[id] = Step::kSelf;
  if (plan.cuts_slices) stored_.cutter = std::make_unique<SliceCutter>(cache_, *built_);
}

bool FrameBuilder::has_room_for(size_t size) const {
  const Frame& frame = built_->frame;
  return frame.literals.size() < plan_.literal_limit && frame.literals.size() + size <= literal_room_ &&
         frame.length() + size <= kMaxFrameLength && stored_.frame.steps.size() < kMaxSteps &&
         std::max(built_->bases.size(), stored_.bases.size()) < kMaxBases;
}

void FrameBuilder::append(const Step& cached, const Step& stored) {
  extend(built_->frame.steps, cached);
  built_->frame.add_signposts();
  extend(stored_.frame.steps, stored);
}

void FrameBuilder::add_literal(ByteView content) {
  if (content.empty()) return;
  const uint32_t used = size32(built_->frame.literals);
  std::memcpy(literals_.data.get() + used, content.data(), content.size());
  built_->frame.literals = {literals_.data.get(), used + content.size()};
  const Step step{.length = size32(content), .from = used};
  append(step, step);
}

void FrameBuilder::add_zeros(uint32_t length) {
  const Step step{.length = length, .source = Step::kZeros};
  append(step, step);
}

// Long runs of zeros would compress as well, but take memory in the cache and time in zstd.
void FrameBuilder::add_new(ByteView content) {
  const auto zeros_at = [&](size_t at) {
    return at + kZeroProbe <= content.size() && content[at] == 0 &&
           is_all_zero(content.subspan(at, kZeroProbe));
  };
  size_t done = 0;
  for (size_t at = 0; at < content.size(); at += kZeroProbe) {
    if (!zeros_at(at)) continue;
    size_t begin = at;
    while (begin > done && content[begin - 1] == 0) --begin;
    while (zeros_at(at)) at += kZeroProbe;
    while (at < content.size() && content[at] == 0) ++at;
    add_literal(content.subspan(done, begin - done));
    add_zeros(at - begin);
    done = at;
  }
  add_literal(content.subspan(done));
}

// In the store, the step's bytes lie in `home`, so much further on than in `source`.
void FrameBuilder::add_step(CachedFrame& source, Step step, const FrameName& home, uint32_t shift,
                            ByteView content) {
  if (content.size() < kShortestCopy) return add_literal(content);
  if (content.size() >= kShortestZeros && is_all_zero(content)) return add_zeros(size32(content));
  auto known = std::ranges::find(block_sources_, home.id, &std::pair<FrameId, uint16_t>::first);
  if (known == block_sources_.end()) {
    if (block_sources_.size() >= block_source_limit_) return add_new(content);
    const auto [stored, is_new] =
        stored_sources_.try_emplace(home.id, Step::kFirstBase + stored_.bases.size());
    if (is_new) stored_.bases.push_back(home.content);
    known = block_sources_.insert(known, *stored);
  }
  // On a node that has gone back with its memory, two frames may have one name. No commit will lean on
  // either, but one may need this frame's other bytes, so its steps must fit its bases.
  const bool is_namesake = known->second == Step::kSelf
                               ? &source != built_.get()
                               : stored_.bases[known->second - Step::kFirstBase] != home.content;
  if (is_namesake) return add_new(content);
  const auto [cached, is_new] = cached_sources_.try_emplace(&source, Step::kFirstBase + built_->bases.size());
  if (is_new) built_->bases.push_back(source.self);
  step.source = cached->second;
  invariant(&source == built_.get() || uint64_t{step.from + shift} + step.length <= home.content.length,
            "a copy lies inside its base");
  append(step, {.length = step.length, .from = step.from + shift, .source = known->second});
}

void FrameBuilder::add_runs(CachedFrame& slice, uint32_t from, ByteView content) {
  uint32_t start = from;
  Run joined{.end = from};
  const auto add_joined = [&] {
    const ByteView part = content.subspan(start - from, joined.end - start);
    if (!joined.is_known()) return add_new(part);
    Step step{.length = size32(part), .from = start};
    step.trips = joined.trips + kTripsToAnotherPack;
    step.copies = joined.copies + 1;
    add_step(slice, step, slice.names[joined.home], joined.shift, part);
  };
  slice.for_each_run(from, size32(content), [&](uint32_t begin, const Run& run) {
    if (joined.continues_in(run)) return joined.absorb(run);
    add_joined();
    start = begin;
    joined = run;
  });
  add_joined();
}

// Where a copy of a copy would lie too deep, or gains nothing, it takes that copy's own source instead.
void FrameBuilder::add_copy(CachedFrame& source, uint32_t from, ByteView content) {
  if (source.is_slice()) return add_runs(source, from, content);
  const int trips = static_cast<int>(&source != built_.get()) +
                    static_cast<int>(source.name.id.pack != built_->name.id.pack);
  // The source may be the frame that grows, so nothing is added while its steps are walked.
  const size_t first = parts_.size();
  source.frame.for_each_step(from, size32(content), [&](const Step& step) {
    parts_.push_back(step);
    return true;
  });
  const size_t last = parts_.size();
  const auto bypass = [&](const Step& part) {
    return part.source == Step::kFolded ||
           (part.is_copy() &&
            (last == first + 1 || part.trips + trips > kMaxTrips || part.copies >= kMaxCopies));
  };
  for (size_t i = first; i < last;) {
    const Step part = parts_[i];
    const ByteView rest = content.subspan(part.start - from);
    if (bypass(part)) {
      CachedFrame* below = cache_.source_of(source, part);
      below != nullptr ? add_copy(*below, part.from, rest.first(part.length))
                       : add_new(rest.first(part.length));
      ++i;
      continue;
    }
    Step step{.from = part.start};
    for (; i < last && !bypass(parts_[i]); ++i) {
      step.length += parts_[i].length;
      step.trips = std::max<int>(step.trips, parts_[i].trips + trips);
      step.copies = std::max<int>(step.copies, parts_[i].copies + 1);
    }
    add_step(source, step, source.name, 0, rest.first(step.length));
  }
  parts_.resize(first);
}

void FrameBuilder::note_hooks(const Block& block, uint32_t start) {
  const auto is_literal = [](const Step& step) { return step.source == Step::kLiteral; };
  for (const Anchor& anchor : block.anchors) {
    if (is_hook(anchor.key) && built_->frame.for_each_step(start + anchor.offset, kAnchorSpan, is_literal)) {
      stored_.hooks.push_back(anchor.key);
    }
  }
}

void FrameBuilder::cut_slices(const Block& block, uint32_t start, std::span<const Match> matches) {
  size_t matched = 0;
  for (const Match& match : matches) matched += match.size();
  plan_.admission.earn(block.volume, block.content.size(), matched);
  if (!plan_.admission.has_credit(block.volume)) return;
  for (uint32_t at = 0, size = 0; at < block.content.size(); at += size) {
    size = std::min(size32(block.content) - at, SliceCutter::kMaxPart);
    uint32_t cost = 0;
    for (; !matches.empty() && matches.front().begin < at + size; matches = matches.subspan(1))
      cost += matches.front().is_fine ? matches.front().size() : kCostOfMatch;
    built_->frame.for_each_step(start + at, size, [&](const Step& step) {
      if (step.source == Step::kLiteral) cost += step.length;
      return true;
    });
    if (cost < size / kWorthASlice) continue;
    plan_.admission.spend(block.volume, size);
    stored_.cutter->add(start + at, block.content.subspan(at, size), block.anchors, start, &block);
  }
}

void FrameBuilder::add(const Block& block) {
  const uint32_t start = built_->frame.length();
  block_sources_.clear();
  block_source_limit_ = kSourcesOfBlock + block.content.size() /
                                              (block.is_unfolded ? kUnfoldedBytesForSource : kBytesForSource);
  uint32_t done = 0;
  const std::span<const Match> matches = matcher_.match(block);
  for (const Match& match : matches) {
    add_new(block.content.subspan(done, match.begin - done));
    add_copy(*match.origin.frame, match.origin.offset + match.begin,
             block.content.subspan(match.begin, match.end - match.begin));
    done = match.end;
  }
  add_new(block.content.subspan(done));
  built_->inputs.push_back({start, block.content});
  // A volume that never matches would only push the others' rows out of the table.
  matcher_.remember(block, {built_.get(), start}, plan_.admission.has_credit(block.volume));
  note_hooks(block, start);
  if (!block.is_unfolded) stored_.pages.add(block.address, block.content);
  if (stored_.cutter) cut_slices(block, start, matches);
}

uint32_t FrameBuilder::add_fold(std::span<const Block> blocks, uint32_t text_length, uint32_t length) {
  std::vector<Fold>& folds = stored_.frame.folds;
  const uint32_t from = folds.empty() ? 0 : folds.back().from + folds.back().length;
  const uint32_t start = built_->frame.length();
  for (const Block& block : blocks) add(block);
  folds.push_back({from, length, start, built_->frame.length() - start, text_length});
  return from;
}

void FrameBuilder::add_folded(uint32_t from, ByteView content) {
  built_->inputs.push_back({built_->frame.length(), content});
  const Step step{.length = size32(content), .from = from, .source = Step::kFolded};
  append(step, step);
}

BuiltFrame FrameBuilder::finish() {
  Frame& frame = built_->frame;
  cache_.slabs().give_back(literals_, frame.literals.size());
  frame.steps.shrink_to_fit();
  built_->name.content.length = frame.length();
  cache_.finish(*built_);
  std::vector<Hook>& hooks = stored_.hooks;
  std::ranges::sort(hooks);
  hooks.erase(std::unique(hooks.begin(), hooks.end()), hooks.end());
  stored_.content = built_->name.content;
  stored_.frame.literals = frame.literals;
  stored_.frame.literals_owner = frame.literals_owner;
  stored_.cached_bases.emplace(cache_, *built_);
  return std::move(stored_);
}

}  // namespace varve
