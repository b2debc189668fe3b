#include "stored/timeline/layer_writer.h"

#include <algorithm>

#include "base/util/mistakes.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

constexpr size_t kObjectSize = 8 * kMiB;

// Thinning will drop the segments that these came from.
Bytes checked_leaf(std::span<const Extent> extents) try {
  const auto is_same = [](const Extent& read, const Extent& made) {
    return made.is_zeros() ? read.is_zeros() && read.range() == made.range() : read == made;
  };
  Bytes leaf = encode_leaf(extents);
  if (!std::ranges::equal(decode_block(leaf, 0).extents, extents, is_same))
    throw Error(ErrorCode::kDamaged, "it differs");
  return leaf;
} catch (const Error& error) {
  throw report_mistake(fmt::format("a new leaf of a checkpoint does not read back: {}", error.what()));
}

}  // namespace

LayerWriter::LayerWriter(Bucket bucket, std::function<ObjectId()> next_id, size_t block_entries,
                         bool is_bottom)
    : bucket_(bucket), next_id_(std::move(next_id)), block_entries_(block_entries), is_bottom_(is_bottom) {}

Task<> LayerWriter::add(const Extents& extents) {
  co_await offload(Pool::kCompute, [&] {
    std::ranges::copy_if(extents, std::back_inserter(unwritten_),
                         [&](const Extent& extent) { return !is_bottom_ || !extent.is_zeros(); });
  });
  co_await write_leaves(false);
  for (size_t height = 0; height < orphans_.size(); ++height) {
    while (orphans_[height].size() > 2 * block_entries_) co_await write_branch(height + 1);
  }
  if (content_size_ >= kObjectSize) co_await put_object();
}

Task<std::optional<LayerRef>> LayerWriter::finish(Position last) {
  co_await write_leaves(true);
  if (extents_ == 0) co_return std::nullopt;
  size_t height = 0;
  for (; height + 1 < orphans_.size() || orphans_[height].size() > 1; ++height) {
    while (!orphans_[height].empty()) co_await write_branch(height + 1);
  }
  co_await put_object();
  co_return LayerRef{orphans_[height].front().block, static_cast<uint8_t>(height), last, extents_};
}

Task<> LayerWriter::write_leaves(bool all) {
  const size_t count = all ? unwritten_.size() : unwritten_.size() / block_entries_ * block_entries_;
  const auto leaf = [&](size_t index) {
    const size_t first = index * block_entries_;
    return std::span(unwritten_).subspan(first, std::min(block_entries_, count - first));
  };
  std::vector<SpotRange> ranges;
  for (size_t index = 0; index * block_entries_ < count; ++index)
    ranges.push_back({leaf(index).front().first(), leaf(index).back().limit()});
  co_await write_blocks(0, std::move(ranges), [&](size_t index) { return checked_leaf(leaf(index)); });
  unwritten_.erase(unwritten_.begin(), unwritten_.begin() + static_cast<ptrdiff_t>(count));
  extents_ += count;
}

Task<> LayerWriter::write_branch(size_t height) {
  std::vector<ChildBlock>& below = orphans_[height - 1];
  const auto end = below.begin() + static_cast<ptrdiff_t>(std::min(below.size(), 2 * block_entries_));
  const std::vector<ChildBlock> children(below.begin(), end);
  below.erase(below.begin(), end);
  std::vector<SpotRange> range{{children.front().range.from, children.back().range.to}};
  co_await write_blocks(height, std::move(range), [&](size_t) { return encode_branch(children); });
}

Task<> LayerWriter::write_blocks(size_t height, std::vector<SpotRange> ranges,
                                 std::function<Bytes(size_t)> encode_block) {
  if (ranges.empty()) co_return;
  if (content_.empty()) object_ = next_id_();
  if (orphans_.size() == height) orphans_.emplace_back();
  co_await offload(Pool::kCompute, [&] {
    for (size_t i = 0; i < ranges.size(); ++i) {
      content_.push_back(seal_block(bucket_.key, object_, content_size_, encode_block(i), height > 0));
      const auto size = static_cast<uint32_t>(content_.back().size());
      orphans_[height].push_back({ranges[i], {object_, content_size_, size}});
      content_size_ += size;
    }
  });
}

Task<> LayerWriter::put_object() {
  if (content_.empty()) co_return;
  content_size_ = 0;
  co_await bucket_.store.put(timeline_key(object_), std::exchange(content_, {}), Urgency::kMetadata);
}

}  // namespace varve
