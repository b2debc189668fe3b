// Which volumes' data goes to the disk cache. One whose writes never resemble anything, as when the host
// encrypts them, would only wear the disk and push the others out.
#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/util/bytes.h"

namespace varve {

// Each volume has a credit of bytes. It starts full, and writes earn more, above all those that match.
// Any thread may use it.
class Admission {
 public:
  void earn(uint64_t volume, size_t written, size_t matched) {
    std::atomic<int64_t>& spent = spent_by(volume);
    spent -= std::min<int64_t>(static_cast<int64_t>(written / kTrickle + matched * kReward), spent);
  }

  bool has_credit(uint64_t volume) { return spent_by(volume) < kFull; }
  void spend(uint64_t volume, size_t bytes) { spent_by(volume) += static_cast<int64_t>(bytes); }

 private:
  static constexpr int64_t kFull = kGiB;
  static constexpr size_t kTrickle = 16;  // Enough to notice when a volume's habits change.
  static constexpr size_t kReward = 16;

  // Volumes that share a place share a credit.
  std::atomic<int64_t>& spent_by(uint64_t volume) { return spent_[volume % spent_.size()]; }

  std::vector<std::atomic<int64_t>> spent_ = std::vector<std::atomic<int64_t>>(16381);
};

}  // namespace varve
