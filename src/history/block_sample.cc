#include "history/block_sample.h"

#include <map>
#include <ranges>
#include <set>

namespace varve {
namespace {

// From half as many, a share is within 0.06 of the truth 19 times in 20.
constexpr size_t kMostBlocks = 512;

}  // namespace

void BlockSample::add(const Extent& extent) {
  uint64_t at = extent.offset;
  while (until_next_ < extent.end() - at) {
    at += until_next_;
    const uint64_t block = block_at({extent.volume, at}).offset;
    blocks_.push_back(extent.cut_to(range_of(extent.volume, block, block + kBlock)));
    if (blocks_.size() == kMostBlocks) halve();
    until_next_ = 1 + (random_() % (2 * stride_));  // A fixed step could keep pace with a pattern.
  }
  until_next_ -= extent.end() - at;
}

void BlockSample::halve() {
  for (size_t i = 0; i < kMostBlocks / 2; ++i) blocks_[i] = blocks_[2 * i];
  blocks_.resize(kMostBlocks / 2);
  stride_ *= 2;
}

Task<double> BlockSample::share_of_data(Moment& moment) const {
  std::map<Spot, Extent> distinct;
  for (const Extent& block : blocks_) distinct[block.first()] = block;
  const auto in_order = std::views::values(distinct);
  Extents wanted(in_order.begin(), in_order.end());
  const std::vector<Filled> parts = co_await moment.fetch(std::move(wanted), Fetching::kLeastBytes);
  std::set<Spot> with_data;
  for (const Filled& part : parts) {
    if (!is_all_zero(part.content)) with_data.insert(block_at(part.spot));
  }
  const auto has_data = [&](const Extent& block) { return with_data.contains(block_at(block.first())); };
  co_return static_cast<double>(std::ranges::count_if(blocks_, has_data)) /
      static_cast<double>(blocks_.size());
}

}  // namespace varve
