#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <mutex>
#include <thread>

namespace varve::lab {

// One direction of the store's link. Transfers take turns piece by piece, and so share it evenly.
class Link {
 public:
  Link(const std::atomic<uint64_t>& bytes_per_second, std::atomic<uint64_t>& carried)
      : rate_(bytes_per_second), carried_(carried) {}

  // About a millisecond's worth.
  size_t piece_size() const { return std::clamp<size_t>(rate_ / 1000, 4096, size_t{512} << 10); }

  // Returns when `bytes` would have crossed.
  void carry(size_t bytes) {
    // A thread that oversleeps must not leave the link idle.
    constexpr std::chrono::milliseconds kSlack(10);
    std::unique_lock lock(mutex_);
    free_at_ = std::max(free_at_, std::chrono::steady_clock::now() - kSlack) +
               std::chrono::nanoseconds(bytes * std::nano::den / rate_);
    const auto arrival = free_at_;
    lock.unlock();
    std::this_thread::sleep_until(arrival);
    carried_ += bytes;
  }

 private:
  const std::atomic<uint64_t>& rate_;
  std::atomic<uint64_t>& carried_;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point free_at_;
};

}  // namespace varve::lab
