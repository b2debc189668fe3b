// The few busy regions of a volume in which a write may go to the primary while the log is still saving it.
// The note has a region from before the first such write until after the last has ended. So a start after a
// crash knows where the primary may be ahead, and history follows it there.
#pragma once

#include <map>

#include "host/splitter/ledger.h"

namespace varve::splitter {

class ActivityLog {
 public:
  // `is_needed` tells whether the primary may be ahead of the log in a range.
  ActivityLog(Ledger& ledger, std::function<bool(Range)> is_needed);

  // For each write that would gain.
  void count(Range write);

  bool covers(Range write) const;

  // Call it once history has followed the primary in the regions of an earlier process.
  void begin() { wanted_.notify(); }

 private:
  Task<> keep_choosing();
  void choose();

  struct Region {
    Instant busy_at;
    bool is_saved = false;
  };

  Ledger& ledger_;
  std::function<bool(Range)> is_needed_;
  std::map<uint64_t, size_t> writes_;  // Since the last choice. Both are by the region's number.
  std::map<uint64_t, Region> regions_;
  Signal wanted_;
  Scope chooser_;
};

}  // namespace varve::splitter
