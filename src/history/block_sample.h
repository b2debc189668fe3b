// A moment's extents hold blocks of zeros, which take no room in an image. Only reading shows how many.
#pragma once

#include <random>

#include "history/moment.h"

namespace varve {

// An even sample of the blocks of any number of extents.
class BlockSample {
 public:
  void add(const Extent& extent);

  // Reads the sample. Some extent must have been added.
  Task<double> share_of_data(Moment& moment) const;

 private:
  static constexpr uint64_t kBlock = 4 * kKiB;

  static Spot block_at(Spot spot) { return {spot.volume, spot.offset / kBlock * kBlock}; }
  void halve();

  Extents blocks_;
  uint64_t stride_ = kBlock;  // The mean step from one to the next.
  uint64_t until_next_ = 0;
  std::mt19937_64 random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same moment gets the same estimate.
};

}  // namespace varve
