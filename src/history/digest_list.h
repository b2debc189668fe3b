// Makes the digests of a moment's extents, as cheaply as their stored checksums allow.
#pragma once

#include "history/moment.h"
#include "protocol/digest_messages.h"

namespace varve {

class DigestList {
 public:
  DigestList() = default;
  explicit DigestList(const DigestVolumeRequest& request) : wants_long_sums_(request.wants_long_sums) {}

  size_t size() const { return reply_.digests.size(); }

  void add_zeros(Range range);
  void add_damaged(Range range) { add(Digest::Kind::kDamaged, range); }

  // False, having added nothing, unless the extent is the whole of its piece.
  bool add_whole(const Extent& extent);

  // These two take extents that are sorted by piece. The first uses the packs' block sums, and returns the
  // extents that have none. The second reads their bytes.
  Task<Extents> add_from_block_sums(Moment& moment, Extents extents);
  Task<> add_from_data(Moment& moment, std::span<const Extent> extents);

  // In order.
  void add_content(const Filled& part);
  size_t content_size() const { return content_size_; }

  Digests finish();

 private:
  bool add_from(const BlockSums& stored, const Extent& extent);
  Task<> add_filled(std::vector<Filled> parts);
  void add(Digest::Kind kind, Range range, std::span<const uint32_t> sums = {},
           std::span<const uint32_t> upper = {});

  bool wants_long_sums_ = false;
  Digests reply_;
  std::vector<uint32_t> sums_;
  std::vector<uint32_t> upper_halves_;
  Chain content_;
  size_t content_size_ = 0;
};

}  // namespace varve
