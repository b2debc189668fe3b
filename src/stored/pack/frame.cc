#include "stored/pack/frame.h"

#include <array>

#include "base/util/codec.h"
#include "base/util/varint.h"
#include "stored/fold/repeats.h"
#include "stored/pack/column.h"

namespace varve {
namespace {

// Numbers of one kind compress best together.
struct StoredFrame {
  Column literals;
  Column kinds;
  Column literal_lengths;
  Column lengths;
  Column sources;
  Column distances;
  Column folds;
};

// A copy usually resumes an earlier one after a change, at the same distance, and then names only that.
class RecentCopies {
 public:
  static constexpr size_t kCount = 8;

  explicit RecentCopies(size_t sources) : ends_(sources) {}

  // kCount if the step resumes none.
  size_t find(const Step& step) const { return std::ranges::find(recent_, of(step)) - recent_.begin(); }

  void resume(size_t index, Step& step) const {
    step.source = recent_[index].first;
    step.from = step.start + recent_[index].second;
  }

  // What a new copy's offset is counted from.
  int64_t origin(const Step& step) const {
    return step.source == Step::kSelf ? step.start : ends_[step.source];
  }

  void note(size_t index, const Step& step) {
    const auto last = recent_.begin() + static_cast<ptrdiff_t>(std::min(index, kCount - 1));
    std::move_backward(recent_.begin(), last, last + 1);
    recent_[0] = of(step);
    ends_[step.source] = step.from + step.length;
  }

 private:
  using Copy = std::pair<uint16_t, uint32_t>;
  static Copy of(const Step& step) { return {step.source, step.from - step.start}; }

  std::array<Copy, kCount> recent_{};
  std::vector<uint32_t> ends_;
};

// Kinds below kFirstResume are the sources that need no offset.
constexpr uint64_t kFirstResume = 2;
constexpr uint64_t kNewCopy = kFirstResume + RecentCopies::kCount;
constexpr uint64_t kFoldedStep = kNewCopy + 1;

constexpr uint32_t kMaxFoldedBytes = kGiB;

void require(bool holds) {
  if (!holds) throw Error(ErrorCode::kDamaged, "a frame's steps are malformed");
}

void put_folds(std::span<const Fold> folds, VarintWriter& numbers) {
  numbers.put(folds.size());
  uint32_t end = 0;
  for (const Fold& fold : folds) {
    numbers.put(fold.content_start - end);
    numbers.put(fold.text_length);
    numbers.put(fold.content_length - fold.text_length);
    numbers.put(fold.length);
    end = fold.content_start + fold.content_length;
  }
}

std::vector<Fold> get_folds(VarintReader& numbers, uint32_t frame_length) {
  std::vector<Fold> folds;
  Fold fold;
  for (uint64_t left = numbers.done() ? 0 : numbers.get(); left > 0; --left) {
    fold.from += fold.length;
    fold.content_start += fold.content_length + numbers.get_below(kMaxFrameLength);
    fold.text_length = numbers.get_below(fold::kMaxContent);
    fold.content_length = fold.text_length + numbers.get_below(fold::kMaxContent - fold.text_length + 1);
    fold.length = numbers.get_below(kMaxFrameLength);
    require(fold.length > 0 && fold.from < kMaxFoldedBytes && fold.content_length > 0 &&
            fold.content_start + fold.content_length <= frame_length);
    folds.push_back(fold);
  }
  return folds;
}

}  // namespace

Chain encode_frame(const Frame& frame, std::optional<int> level) {
  VarintWriter kinds, literal_lengths, lengths, sources, distances, folds;
  const auto copied = [](const Step& step) { return step.is_copy() ? step.source : size_t{0}; };
  RecentCopies recent(copied(std::ranges::max(frame.steps, {}, copied)) + 1);
  if (!frame.folds.empty()) put_folds(frame.folds, folds);
  int64_t folded_until = 0;
  for (const Step& step : frame.steps) {
    (step.source == Step::kLiteral ? literal_lengths : lengths).put(step.length);
    if (step.source == Step::kFolded) {
      kinds.put(kFoldedStep);
      folds.put_signed(step.from - std::exchange(folded_until, step.from + step.length));
      continue;
    }
    if (!step.is_copy()) {
      kinds.put(step.source);
      continue;
    }
    const size_t index = recent.find(step);
    kinds.put(kFirstResume + index);
    if (index == RecentCopies::kCount) {
      sources.put(step.source);
      distances.put_signed(step.from - recent.origin(step));
    }
    recent.note(index, step);
  }
  const auto column = [&](const VarintWriter& numbers) {
    return compress_column(Bytes::copy_of(numbers.view()), std::max(level.value_or(1), 1));
  };
  const Bytes literals(nullptr, frame.literals);
  return encode_chain(StoredFrame{
      frame.is_text && level ? compress_text_column(literals, *level) : compress_column(literals, level),
      column(kinds), column(literal_lengths), column(lengths), column(sources), column(distances),
      column(folds)});
}

Frame decode_frame(const Bytes& encoded, uint32_t length, std::span<const uint32_t> base_lengths,
                   std::optional<uint32_t> literal_count) {
  require(length <= kMaxFrameLength);
  const auto stored = decode<StoredFrame>(encoded);
  std::vector<Bytes> expanded;
  const auto numbers = [&](const Column& column) {
    return VarintReader(expanded.emplace_back(expand_column(column, kMaxFrameLength)));
  };
  VarintReader kinds = numbers(stored.kinds), literal_lengths = numbers(stored.literal_lengths),
               lengths = numbers(stored.lengths), sources = numbers(stored.sources),
               distances = numbers(stored.distances), folds = numbers(stored.folds);
  const auto literals = std::make_shared<Bytes>(expand_column(stored.literals, length));

  Frame frame{.literals = *literals,
              .literals_owner = literals,
              .folds = get_folds(folds, length),
              .is_text = stored.literals.codec == Codec::kSorted || stored.literals.codec == Codec::kText};
  uint32_t folded_until = 0;
  const size_t source_count = Step::kFirstBase + base_lengths.size();
  RecentCopies recent(source_count);
  uint32_t literals_used = 0;
  while (!kinds.done()) {
    const uint64_t kind = kinds.get();
    Step step{.start = frame.length()};
    const uint64_t size = (kind == Step::kLiteral ? literal_lengths : lengths).get();
    require(kind <= kFoldedStep && size > 0 && size <= length - step.start);
    step.length = static_cast<uint32_t>(size);
    if (kind == Step::kLiteral) {
      step.from = std::exchange(literals_used, literals_used + step.length);
    } else if (kind == Step::kZeros) {
      step.source = Step::kZeros;
    } else if (kind == kFoldedStep) {
      require(!frame.folds.empty());
      step.source = Step::kFolded;
      step.from = folded_until + static_cast<uint32_t>(folds.get_signed());
      const Fold& fold = frame.view().fold_of(step);
      require(uint64_t{step.from} + step.length <= fold.from + fold.length &&
              fold.content_start + fold.content_length <= step.start);
      folded_until = step.from + step.length;
    } else {
      if (kind == kNewCopy) {
        step.source = codec::narrow<uint16_t>(sources.get());
        require(step.source < source_count);
        step.from =
            static_cast<uint32_t>(recent.origin(step)) + static_cast<uint32_t>(distances.get_signed());
      } else {
        recent.resume(kind - kFirstResume, step);
      }
      require(step.is_copy());
      const uint32_t limit =
          step.source == Step::kSelf ? step.start : base_lengths[step.source - Step::kFirstBase];
      require(uint64_t{step.from} + step.length <= limit);
      recent.note(kind - kFirstResume, step);
    }
    frame.add(step);
  }
  require(frame.length() == length && literals_used == literal_count.value_or(frame.literals.size()) &&
          literals_used >= frame.literals.size());
  return frame;
}

}  // namespace varve
