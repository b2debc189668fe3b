#pragma once

#include <cmath>

#include "base/runtime.h"

namespace varve {

// Bytes a second, averaged with a weight that fades over `memory`.
class RateMeter {
 public:
  explicit RateMeter(Duration memory) : memory_(to_seconds(memory)) {}

  void add(uint64_t bytes) {
    const Instant time = now();
    rate_ = rate_at(time) + (static_cast<double>(bytes) / memory_);
    updated_ = time;
  }
  void set(double rate) {
    rate_ = rate;
    updated_ = now();
  }
  double rate() const { return rate_at(now()); }

 private:
  double rate_at(Instant time) const { return rate_ * std::exp(-to_seconds(time - updated_) / memory_); }

  double memory_;
  double rate_ = 0;
  Instant updated_;
};

}  // namespace varve
