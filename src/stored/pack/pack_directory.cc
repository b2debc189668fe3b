#include "stored/pack/pack_directory.h"

#include <algorithm>

#include "base/util/codec.h"
#include "base/util/varint.h"
#include "stored/pack/column.h"
#include "stored/pack/frame.h"
#include "stored/pack/pack_error.h"

namespace varve {
namespace {

constexpr size_t kMaxNumbersSize = 256 * kMiB;

struct StoredDirectory {
  std::vector<uint64_t> writers;
  Column numbers;
  uint64_t hooks_size = 0;
  uint64_t kept_bytes = 0;
  std::vector<uint32_t> head_sizes;  // As far as the last frame that has one.
  uint64_t block_sums_size = 0;
  bool has_only_piece_sums = false;
};

}  // namespace

std::vector<uint32_t> FrameEntry::base_lengths() const {
  std::vector<uint32_t> lengths;
  lengths.reserve(bases.size());
  for (const PackRange& base : bases) lengths.push_back(base.length);
  return lengths;
}

std::span<const FrameEntry> PackDirectory::frames_of(PackRange range) const {
  const auto end_of = [](const FrameEntry& frame) { return frame.content.end(); };
  const auto last = std::ranges::lower_bound(frames, range.end(), {}, end_of);
  if (range.end() <= range.offset || last == frames.end()) {
    throw PackError(range.pack, fmt::format("it has no {} bytes at {}", range.length, range.offset));
  }
  return {std::ranges::upper_bound(frames, range.offset, {}, end_of), last + 1};
}

Bytes encode_directory(const PackDirectory& directory) {
  std::vector<uint64_t> writers;
  std::vector<uint32_t> head_sizes;
  VarintWriter numbers;
  for (const FrameEntry& frame : directory.frames) {
    head_sizes.push_back(frame.head_size);
    numbers.put(frame.content.length);
    numbers.put(frame.stored.length);
    numbers.put(frame.bases.size());
    for (const PackRange& base : frame.bases) {
      const size_t writer = std::ranges::find(writers, base.pack.writer) - writers.begin();
      if (writer == writers.size()) writers.push_back(base.pack.writer);
      numbers.put(writer);
      numbers.put(base.pack.serial);
      numbers.put(base.offset);
      numbers.put(base.length);
    }
  }
  while (!head_sizes.empty() && head_sizes.back() == 0) head_sizes.pop_back();
  return encode(StoredDirectory{writers, compress_column({nullptr, numbers.view()}, 3),
                                directory.hooks.length, directory.kept_bytes, head_sizes,
                                directory.block_sums.length, directory.has_only_piece_sums});
}

PackDirectory decode_directory(PackId pack, const Bytes& encoded) {
  const auto stored = decode<StoredDirectory>(encoded);
  const Bytes expanded = expand_column(stored.numbers, kMaxNumbersSize);
  VarintReader numbers(expanded);
  PackDirectory directory{.kept_bytes = stored.kept_bytes, .has_only_piece_sums = stored.has_only_piece_sums};
  FrameEntry last;
  while (!numbers.done()) {
    last.content = {pack, last.content.end(), numbers.get_below(kMaxFrameLength + 1)};
    last.stored = {last.stored.end(), numbers.get_below(uint64_t{2} * kMaxFrameLength)};
    const size_t index = directory.frames.size();
    last.head_size = index < stored.head_sizes.size() ? stored.head_sizes[index] : 0;
    if (last.head_size > last.stored.length)
      throw Error(ErrorCode::kDamaged, "a frame is shorter than its head");
    std::vector<PackRange>& bases = directory.frames.emplace_back(last).bases;
    for (uint64_t left = numbers.get(); left > 0; --left) {
      const PackId base{stored.writers[numbers.get_below(stored.writers.size())],
                        codec::narrow<uint32_t>(numbers.get())};
      bases.push_back({base, numbers.get(), numbers.get_below(kMaxFrameLength + 1)});
    }
  }
  directory.block_sums = {last.stored.end(), stored.block_sums_size};
  directory.hooks = {directory.block_sums.end(), stored.hooks_size};
  return directory;
}

}  // namespace varve
