// Makes the digests of a moment's extents, as cheaply as their stored checksums allow. Each sum has 64 bits,
// since among billions of changes one matches the timeline's 32 by chance.
#pragma once

#include "history/moment.h"
#include "protocol/digest_messages.h"

namespace varve {

class DigestList {
 public:
  size_t size() const { return reply_.digests.size(); }

  void add_zeros(Range range);
  void add_damaged(Range range) { add(Digest::Kind::kDamaged, range); }

  void add_whole(Range range, uint32_t lower, uint32_t upper);

  // These two take extents that are sorted by piece. The first uses the packs' sums, and returns the extents
  // that have none. It leaves those that are whole pieces to `whole`. The second reads their bytes.
  using TakeWhole = std::function<bool(const Extent&, uint32_t upper)>;
  Task<Extents> add_from_block_sums(Moment& moment, Extents extents, TakeWhole whole);
  Task<> add_from_data(Moment& moment, std::span<const Extent> extents);

  // In order.
  void add_content(const Filled& part);
  size_t content_size() const { return content_size_; }

  Digests finish();

 private:
  bool add_from(const BlockSums& stored, const Extent& extent, const TakeWhole& whole);
  Task<> add_filled(std::vector<Filled> parts);
  void add(Digest::Kind kind, Range range, std::span<const uint32_t> sums = {},
           std::span<const uint32_t> upper = {});

  Digests reply_;
  std::vector<uint32_t> sums_;
  std::vector<uint32_t> upper_halves_;
  Chain content_;
  size_t content_size_ = 0;
};

}  // namespace varve
