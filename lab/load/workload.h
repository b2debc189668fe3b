// What the simulated hosts write, and when. All of it follows from the seed.
#pragma once

#include <cstdint>
#include <vector>

#include "lab/load/random.h"
#include "lab/load/record.h"

namespace varve::lab {

struct WeightedSize {
  uint32_t bytes;
  double weight;
};

struct Phase {
  Nanos length;
  double bytes_per_second;
};

struct Workload {
  uint64_t seed = 1;
  Payload data = Payload::kRows;
  std::vector<WeightedSize> sizes;
  uint32_t align = 4096;  // below 4 KiB, lengths are ragged as well as offsets
  double skew = 0;        // 0 spreads writes evenly over a volume; towards 1 they crowd at its start
  // Shares of the writes:
  double sequential = 0;        // start where the last one ended
  double overlap = 0;           // land on the last one, which may still be in flight
  double zeroes = 0;            // are WRITE_ZEROES or TRIM
  double dependent = 0;         // once acknowledged, cause a write to the group's next volume
  double fua = 0;               // ask for FUA
  std::vector<Phase> schedule;  // empty for a closed loop
  unsigned depth = 0;           // the most writes in flight on one volume
};

// The writes to one volume.
class WriteStream {
 public:
  // The volume gets `share` of the schedule's rate. `workload` must outlive the stream.
  WriteStream(const Workload& workload, uint32_t volume, uint64_t volume_size, double share);

  // Of the next write, from the start of the load: 0 in a closed loop, kNever past the schedule's end.
  Nanos next_due() const { return next_due_; }
  // Leaves the times and the outcome to the caller.
  SentWrite take();
  // The write to this volume that the acknowledgement of `cause` sets off.
  SentWrite dependent_on(const SentWrite& cause) const;

 private:
  SentWrite draw(Random& random) const;
  void advance_due();

  const Workload& workload_;
  uint32_t volume_;
  uint64_t volume_size_;
  double share_;
  double total_weight_ = 0;
  double mean_bytes_ = 0;  // that one write brings about
  Random random_;
  Random arrivals_;
  SentWrite last_{};
  Nanos next_due_ = 0;
  size_t phase_ = 0;
  Nanos phase_start_ = 0;
};

}  // namespace varve::lab
