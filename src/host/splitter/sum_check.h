// Compares checksums that were taken of a primary with its history as it was then. No later write can make
// that void, and each pass over history serves thousands of them.
#pragma once

#include "host/splitter/replica.h"

namespace varve::splitter {

// The ranges of the sums that were not shown to be right.
struct SumFindings {
  std::vector<Range> wrong;
  std::vector<Range> damaged;  // History cannot be read there, or under another sum of that pass.
  std::vector<Range> gone;     // That moment has been thinned away, or lost with the journals.
};

// Objects that are missing may only be away, so a comparison after a crash outwaits them, once.
class DamagePatience {
 public:
  bool has_run_out() const { return now() - since_.value_or(now()) >= 2min; }
  Task<> pause() {
    since_ = since_.value_or(now());
    return sleep_for(2s);
  }

 private:
  std::optional<Instant> since_;
};

// Without `patience`, damage is a finding at once.
Task<SumFindings> check_sums(Replica& replica, VolumeId volume, std::vector<Overwritten::Sum> sums,
                             DamagePatience* patience);

}  // namespace varve::splitter
