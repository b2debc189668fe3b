#include "reduce/frame_builder.h"

#include <cstring>

namespace varve {
namespace {

constexpr size_t kMaxSteps = 256 * 1024;
constexpr size_t kMaxBases = 16 * 1024;
constexpr size_t kWorthAMapping = kMiB;
constexpr size_t kShortestCopy = 12;
constexpr size_t kShortestZeros = 64;
constexpr size_t kZeroProbe = 256;

// A block copies from so many frames at most, and one more for each 2 KiB, since a read fetches them all.
constexpr size_t kSourcesOfBlock = 12;

// The store requests that lie between a frame and any of its literals: one for each frame, and one for the
// directory of each other pack.
constexpr int kMaxTrips = kMaxDepth;

uint32_t size32(ByteView content) { return static_cast<uint32_t>(content.size()); }

}  // namespace

FrameBuilder::FrameBuilder(FrameCache& cache, FrameId id, uint64_t offset, size_t literal_limit)
    : cache_(cache),
      matcher_(cache),
      literal_limit_(literal_limit),
      literals_(std::make_shared<HugeBuffer>(literal_limit + kMaxPiece)) {
  built_->name = {id, {id.pack, offset}};
  built_->frame.literals_owner = literals_;
  cache_.add(built_);
  sources_[built_.get()] = Step::kSelf;
}

bool FrameBuilder::has_room_for_piece() const {
  const Frame& frame = built_->frame;
  return frame.literals.size() < literal_limit_ && frame.length() + kMaxPiece <= kMaxFrameLength &&
         frame.steps.size() < kMaxSteps && built_->bases.size() < kMaxBases;
}

void FrameBuilder::append(Step step) {
  std::vector<Step>& steps = built_->frame.steps;
  step.start = built_->frame.length();
  if (!steps.empty()) {
    Step& last = steps.back();
    const bool continues = step.source == Step::kZeros || last.from + last.length == step.from;
    const bool would_copy_itself = step.source == Step::kSelf && step.from + step.length > last.start;
    if (last.source == step.source && continues && !would_copy_itself) {
      last.length += step.length;
      last.trips = std::max(last.trips, step.trips);
      last.copies = std::max(last.copies, step.copies);
      return built_->frame.add_signposts();
    }
  }
  built_->frame.add(step);
}

void FrameBuilder::add_literal(ByteView content) {
  if (content.empty()) return;
  const uint32_t used = size32(built_->frame.literals);
  std::memcpy(literals_->data() + used, content.data(), content.size());
  built_->frame.literals = {literals_->data(), used + content.size()};
  append({.length = size32(content), .from = used});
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
    append({.length = static_cast<uint32_t>(at - begin), .source = Step::kZeros});
    done = at;
  }
  add_literal(content.subspan(done));
}

void FrameBuilder::add_step(CachedFrame& source, Step step, ByteView content) {
  if (content.size() < kShortestCopy) return add_literal(content);
  if (content.size() >= kShortestZeros && is_all_zero(content)) {
    return append({.length = size32(content), .source = Step::kZeros});
  }
  if (std::ranges::find(block_sources_, source.name.id) == block_sources_.end()) {
    if (block_sources_.size() >= block_source_limit_) return add_new(content);
    block_sources_.push_back(source.name.id);
  }
  const auto [known, added] = sources_.try_emplace(&source, Step::kFirstBase + built_->bases.size());
  if (added) {
    built_->bases.push_back(source.self);
    const auto [stored, is_new] = stored_sources_.try_emplace(source.name.id, Step::kFirstBase + bases_.size());
    if (is_new) bases_.push_back(source.name.content);
    stored_as_.push_back({stored->second, source.shift});
  }
  step.source = known->second;
  append(step);
}

// Where a copy of a copy would lie too deep, or gains nothing, it takes that copy's own source instead.
void FrameBuilder::add_copy(CachedFrame& source, uint32_t from, ByteView content) {
  const int trips =
      static_cast<int>(&source != built_.get()) + static_cast<int>(source.name.id.pack != built_->name.id.pack);
  // The source may be the frame that grows, so nothing is added while its steps are walked.
  const size_t first = parts_.size();
  source.frame.for_each_step(from, size32(content), [&](const Step& step) {
    parts_.push_back(step);
    return true;
  });
  const size_t last = parts_.size();
  const auto bypass = [&](const Step& part) {
    return part.is_copy() &&
           (last == first + 1 || part.trips + trips > kMaxTrips || part.copies >= kMaxCopies);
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
    add_step(source, step, rest.first(step.length));
  }
  parts_.resize(first);
}

void FrameBuilder::note_hooks(const Block& block, uint32_t start) {
  const auto is_literal = [](const Step& step) { return step.source == Step::kLiteral; };
  for (const Anchor& anchor : block.anchors) {
    if (is_hook(anchor.key) && built_->frame.for_each_step(start + anchor.offset, kAnchorSpan, is_literal)) {
      hooks_.push_back(anchor.key);
    }
  }
}

void FrameBuilder::add(const Block& block) {
  const uint32_t start = built_->frame.length();
  block_sources_.clear();
  block_source_limit_ = kSourcesOfBlock + block.content.size() / (2 * kKiB);
  uint32_t done = 0;
  for (const Match& match : matcher_.match(block)) {
    add_new(block.content.subspan(done, match.begin - done));
    add_copy(*match.origin.frame, match.origin.offset + match.begin,
             block.content.subspan(match.begin, match.end - match.begin));
    done = match.end;
  }
  add_new(block.content.subspan(done));
  built_->inputs.push_back({start, block.content});
  matcher_.remember(block, {built_.get(), start});
  note_hooks(block, start);
}

BuiltFrame FrameBuilder::finish() {
  Frame& frame = built_->frame;
  if (frame.literals.size() >= kWorthAMapping) {
    literals_->shrink(frame.literals.size());
  } else {
    const auto tight = std::make_shared<Bytes>(Bytes::copy_of(frame.literals));
    frame.literals = *tight;
    frame.literals_owner = tight;
  }
  frame.steps.shrink_to_fit();
  built_->name.content.length = frame.length();
  cache_.charge(*built_);
  std::ranges::sort(hooks_);
  hooks_.erase(std::unique(hooks_.begin(), hooks_.end()), hooks_.end());
  return {built_, std::move(bases_), std::move(hooks_), std::move(stored_as_)};
}

Frame BuiltFrame::to_store() const {
  Frame stored = cached->frame;
  for (Step& step : stored.steps) {
    if (step.source < Step::kFirstBase) continue;
    const auto [source, shift] = sources[step.source - Step::kFirstBase];
    step.source = source;
    step.from += shift;
  }
  return stored;
}

}  // namespace varve
