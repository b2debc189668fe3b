#include "reduce/slice.h"

#include <cstring>

#include "reduce/anchors.h"

namespace varve {
int knob(const char* name, int usual) { return getenv(name) ? atoi(getenv(name)) : usual; }
size_t kSliceSize = knob("SLICE", 16) * kKiB;
size_t kBytesPerMark = knob("MARK", 2048);
namespace {

// Shorter literals are the changes in a delta, which no later write will find.
const uint32_t kShortestKept = knob("KEPT", 64);

// A slice is its head, its literals, unused space, and its runs from the last to the first.
struct Head {
  uint64_t checksum = 0;
  uint32_t runs = 0;
  uint32_t literals = 0;
};

struct Run {
  uint32_t start = 0;  // In the frame.
  uint32_t length : 31 = 0;
  uint32_t is_zeros : 1 = 0;
};

uint64_t checksum_of(ByteView slice, uint64_t seed) { return checksum(slice.subspan(sizeof(uint64_t)), seed); }

class Cutter {
 public:
  Cutter(const Frame& frame, uint64_t seed) : out_(most_slices(frame) * kSliceSize), seed_(seed) {}

  void add_zeros(const Step& step) {
    if (head_.runs > 0 && room() > 0) add_run({step.start, step.length, 1});
  }

  void add_literal(uint32_t start, ByteView rest) {
    while (!rest.empty()) {
      if (room() < kAnchorSpan) end_slice();
      const ByteView part = rest.first(std::min(rest.size(), room()));
      std::ranges::copy(part, slice().begin() + sizeof head_ + head_.literals);
      head_.literals += part.size();
      add_run({start, static_cast<uint32_t>(part.size()), 0});
      mark(part);
      start += part.size();
      rest = rest.subspan(part.size());
    }
  }

  Slices finish() {
    if (head_.runs > 0) end_slice();
    return {out_.share(0, count_ * kSliceSize), std::move(marks_)};
  }

 private:
  static size_t most_slices(const Frame& frame) {
    const size_t usable = kSliceSize - sizeof(Head) - kAnchorSpan - 2 * sizeof(Run);
    return (frame.literals.size() + frame.steps.size() * sizeof(Run)) / usable + 1;
  }

  std::span<uint8_t> slice() { return out_.span().subspan(count_ * kSliceSize, kSliceSize); }
  size_t unused() const { return kSliceSize - sizeof head_ - head_.literals - head_.runs * sizeof(Run); }
  size_t room() const { return unused() - std::min(unused(), sizeof(Run)); }
  void add_run(Run run) { std::memcpy(slice().last(++head_.runs * sizeof run).data(), &run, sizeof run); }

  // Each window's lowest anchor, so that equal data tends to get equal marks, and none goes without.
  void mark(ByteView part) {
    const size_t before = head_.literals - part.size();
    for (const Anchor& anchor : find_anchors(part)) {
      const size_t window = (count_ * kSliceSize + before + anchor.offset) / kBytesPerMark;
      if (marks_.empty() || std::exchange(window_, window) != window) {
        marks_.push_back({anchor.key, count_});
      } else if (static_cast<uint16_t>(anchor.key) < static_cast<uint16_t>(marks_.back().key)) {
        marks_.back().key = anchor.key;
      }
    }
  }

  void end_slice() {
    std::ranges::fill(slice().subspan(sizeof head_ + head_.literals, unused()), 0);
    std::memcpy(slice().data(), &head_, sizeof head_);
    head_.checksum = checksum_of(slice(), seed_ + count_);
    std::memcpy(slice().data(), &head_, sizeof head_);
    head_ = {};
    ++count_;
  }

  Buffer out_;
  uint64_t seed_;
  uint32_t count_ = 0;
  Head head_;
  size_t window_ = 0;
  std::vector<Mark> marks_;
};

}  // namespace

Slices cut_into_slices(const Frame& frame, uint64_t seed) {
  Cutter cutter(frame, seed);
  for (const Step& step : frame.steps) {
    if (step.source == Step::kZeros) cutter.add_zeros(step);
    if (step.source == Step::kLiteral && step.length >= kShortestKept)
      cutter.add_literal(step.start, frame.literals.subspan(step.from, step.length));
  }
  return cutter.finish();
}

std::optional<OldFrame> open_slice(const FrameName& name, ByteView stored, uint64_t seed) {
  Head head;
  std::memcpy(&head, stored.data(), sizeof head);
  if (head.checksum != checksum_of(stored, seed)) return std::nullopt;
  const auto slice = std::make_shared<CachedFrame>(CachedFrame{name});
  const auto literals = std::make_shared<Bytes>(Bytes::copy_of(stored.subspan(sizeof head, head.literals)));
  Frame& frame = slice->frame = {.literals = *literals, .literals_owner = literals};
  uint32_t used = 0;
  for (uint32_t i = 1; i <= head.runs; ++i) {
    Run run;
    std::memcpy(&run, stored.last(i * sizeof run).data(), sizeof run);
    if (i == 1) slice->shift = run.start;
    const uint32_t start = run.start - slice->shift;
    if (const uint32_t end = frame.length(); end < start) frame.add({end, start - end, 0, kUnknownSource});
    frame.add({start, run.length, used, run.is_zeros != 0 ? Step::kZeros : Step::kLiteral});
    if (run.is_zeros == 0) used += run.length;
  }
  return OldFrame(slice);
}

}  // namespace varve
