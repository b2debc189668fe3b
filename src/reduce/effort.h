// How hard to compress. Spare CPU goes into smaller packs, and is given back when batches queue for it.
#pragma once

#include <optional>

#include "base/time.h"
#include "pack/frame.h"

namespace varve {

constexpr int kLowestEffort = 1;
constexpr int kHighestEffort = 5;

class EffortDial {
 public:
  explicit EffortDial(std::optional<int> fixed);

  int effort() const { return effort_; }

  // Call these around the compression of each batch. `lag` is the age of its oldest write.
  void begin(Instant moment);
  void end(Instant moment, Duration lag);

 private:
  void count_busy_time(Instant moment);

  bool is_fixed_;
  int effort_;
  size_t running_ = 0;
  std::optional<Instant> period_start_;
  Instant counted_until_;
  Duration busy_{};
};

// The zstd level for these literals. It is a fast one unless a sample of them repays more work.
int level_for(int effort, ByteView literals);

}  // namespace varve
