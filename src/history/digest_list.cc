#include "history/digest_list.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/runtime/offload.h"
#include "history/pack_order.h"
#include "history/tail.h"

namespace varve {
namespace {

static_assert(kDigestBlock == kSumBlock);

constexpr size_t kPacksAtOnce = 16;
constexpr uint64_t kLongestJoined = kMiB;

// Damage is narrowed down to about so many bytes.
constexpr uint64_t kDamageGrain = kMiB;

Range range_of(const Extent& extent) { return {extent.offset, extent.length}; }

// Whether each of its cells is one block of its piece.
bool has_whole_blocks(const Extent& extent) {
  return extent.offset % kSumBlock == 0 && extent.skip % kSumBlock == 0 &&
         (extent.length % kSumBlock == 0 || extent.skip + extent.length == extent.piece.length);
}

bool may_have_sums(const Extent& extent) {
  return extent.length == extent.piece.length || has_whole_blocks(extent);
}

Bytes store_sums(std::span<const uint32_t> sums) {
  std::vector<uint8_t> stored(sums.size_bytes());
  for (size_t i = 0; i < sums.size(); ++i)
    boost::endian::store_little_u32(&stored[i * sizeof(uint32_t)], sums[i]);
  return Bytes(std::move(stored));
}

}  // namespace

void DigestList::add(Digest::Kind kind, Range range, std::span<const uint32_t> sums,
                     std::span<const uint32_t> upper) {
  reply_.digests.push_back({kind, range, static_cast<uint32_t>(sums_.size())});
  upper_halves_.insert(upper_halves_.end(), upper.begin(), upper.end());
  sums_.insert(sums_.end(), sums.begin(), sums.end());
}

void DigestList::add_zeros(Range range) {
  Digest* last = reply_.digests.empty() ? nullptr : &reply_.digests.back();
  if (last != nullptr && last->kind == Digest::Kind::kZeros && last->range.end() == range.offset) {
    last->range.length += range.length;
  } else {
    add(Digest::Kind::kZeros, range);
  }
}

void DigestList::add_whole(Range range, uint32_t lower, uint32_t upper) {
  add(Digest::Kind::kWhole, range, {&lower, 1}, {&upper, 1});
}

bool DigestList::add_from(const BlockSums& stored, const Extent& extent, const TakeWhole& whole) {
  const Range piece{extent.piece.offset, extent.piece.length};
  const std::span<const uint32_t> upper = stored.find_upper(piece);
  if (upper.empty()) return false;
  if (extent.length == piece.length && whole(extent, upper.front())) return true;
  const std::span<const uint32_t> sums = stored.find(piece);
  if (sums.empty() || !has_whole_blocks(extent)) return false;
  const size_t first = extent.skip / kSumBlock;
  const size_t count = count_blocks(extent.length);
  add(Digest::Kind::kBlocks, range_of(extent), sums.subspan(first, count), upper.subspan(1 + first, count));
  return true;
}

Task<Extents> DigestList::add_from_block_sums(Moment& moment, Extents extents, TakeWhole whole) {
  std::vector<std::span<const Extent>> packs;
  for (auto first = extents.begin(); first != extents.end(); first += std::ssize(packs.back())) {
    packs.emplace_back(first, std::find_if(first, extents.end(), [&](const Extent& later) {
                         return later.piece.pack != first->piece.pack;
                       }));
  }
  std::vector<Extents> left(packs.size());
  co_await parallel_for(packs.size(), kPacksAtOnce, [&](size_t index) -> Task<> {
    const PackId pack = packs[index].front().piece.pack;
    auto stored = std::make_shared<const BlockSums>();
    try {
      if (pack != kJournalPack && std::ranges::any_of(packs[index], may_have_sums))
        stored = co_await moment.source().archive().packs.block_sums(pack);
    } catch (const PackError& error) {
      spdlog::debug("left to the read that follows: {}", error.what());
    }
    for (const Extent& extent : packs[index]) {
      if (!add_from(*stored, extent, whole)) left[index].push_back(extent);
    }
  });
  extents.clear();
  for (const Extents& some : left) extents.insert(extents.end(), some.begin(), some.end());
  co_return extents;
}

// One damaged piece fails a whole fetch, so it halves the extents until it has found that piece.
Task<> DigestList::add_from_data(Moment& moment, std::span<const Extent> extents) {
  if (extents.empty()) co_return;
  uint64_t bytes = 0;
  for (const Extent& extent : extents) bytes += extent.length;
  const size_t digests_before = size();
  const size_t sums_before = sums_.size();
  try {
    co_await fetch_sorted(moment, {extents.begin(), extents.end()}, Fetching::kLeastBytes,
                          std::bind_front(&DigestList::add_filled, this));
    reply_.read_bytes += bytes;
    co_return;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    if (bytes <= kDamageGrain || extents.size() == 1)
      spdlog::error("{}: {}", moment.source().group(), error.what());
  }
  reply_.digests.resize(digests_before);
  sums_.resize(sums_before);
  upper_halves_.resize(sums_before);
  if (bytes <= kDamageGrain || extents.size() == 1) {
    for (const Extent& extent : extents) add_damaged(range_of(extent));
    co_return;
  }
  co_await add_from_data(moment, extents.first(extents.size() / 2));
  co_await add_from_data(moment, extents.subspan(extents.size() / 2));
}

Task<> DigestList::add_filled(std::vector<Filled> parts) {
  std::vector<uint32_t> sums;
  std::vector<uint32_t> upper;
  std::vector<size_t> starts{0};
  co_await offload(Pool::kCompute, [&] {
    for (const Filled& part : parts) {
      for (Range rest{part.spot.offset, part.content.size()}; !rest.empty();) {
        const Range cell = first_cell(rest);
        const uint64_t sum =
            checksum(part.content.view().subspan(cell.offset - part.spot.offset, cell.length));
        sums.push_back(static_cast<uint32_t>(sum));
        upper.push_back(upper_half(sum));
        rest = Range::between(cell.end(), rest.end());
      }
      starts.push_back(sums.size());
    }
  });
  for (size_t i = 0; i < parts.size(); ++i) {
    const size_t count = starts[i + 1] - starts[i];
    add(Digest::Kind::kBlocks, {parts[i].spot.offset, parts[i].content.size()},
        std::span(sums).subspan(starts[i], count), std::span(upper).subspan(starts[i], count));
  }
}

// Neighbours are joined, so that the host makes one write of them.
void DigestList::add_content(const Filled& part) {
  const Range range{part.spot.offset, part.content.size()};
  Range* last = reply_.digests.empty() ? nullptr : &reply_.digests.back().range;
  if (last != nullptr && last->end() == range.offset && last->length + range.length <= kLongestJoined) {
    last->length += range.length;
  } else {
    add(Digest::Kind::kContent, range);
  }
  content_size_ += content_.emplace_back(part.content).size();
}

Digests DigestList::finish() {
  reply_.content = flatten(content_);
  ByteView content = reply_.content;
  for (Digest& digest : reply_.digests) {
    if (digest.kind != Digest::Kind::kContent) continue;
    digest.first_sum = static_cast<uint32_t>(sums_.size());
    sums_.push_back(piece_checksum(content.first(digest.range.length)));
    content = content.subspan(digest.range.length);
  }
  std::ranges::sort(reply_.digests, {}, &Digest::range);
  reply_.sums = store_sums(sums_);
  reply_.upper_halves = store_sums(upper_halves_);
  return std::move(reply_);
}

}  // namespace varve
