// Fills a served disk from its origin, or checks it against that, behind the application.
#pragma once

#include "host/splitter/protection.h"

namespace varve::splitter {

class OriginWork {
 public:
  OriginWork(Replica& replica, Protection& protection)
      : replica_(replica),
        protection_(protection),
        disk_(replica.origin),
        note_(replica.ledger.note().origin) {}

  // Call it once protection has started. If a new disk has little to copy, it first lets that gap close, so
  // that the application's first write is in a point. The work outlasts every failure, and ends by unpinning
  // the origin.
  Task<> start();
  Task<> stop();

  // Returns once a client may read the range, or the disk has failed its check. What history can never supply
  // may have no other copy than the disk, so that is read unchecked, and the log is told. So is anything
  // without the cluster, once an operator has consented.
  Task<> check_before_read(Range range);

 private:
  using Pass = std::function<Task<>(std::vector<Range> pending)>;

  Task<> run();
  Task<> finish();
  Task<> unpin(Unpinning why);
  Task<> for_each_span(std::function<Task<>(Range)> work);
  Task<> until_none_pending(Range span, Pass pass);
  DigestVolumeRequest request_for(std::vector<Range> ranges) const;
  Task<> fill();
  Task<> fill_span(Range span);
  Task<> fill_ranges(std::vector<Range> ranges);
  Task<> check();
  void refute(const Difference& difference);
  Task<> compare_all();
  void put_off(Range range, Error reason);
  Task<> outwait_damage();
  bool has_outlasted_patience();  // With damage, which has just been met.
  Task<> await_commit();
  Task<> check_ranges(std::vector<Range> ranges);
  Task<> check_sums();
  Task<> drop_shown_by_digests(std::vector<OverwrittenSum>& sums);
  Task<> compare_with_bytes(std::span<const OverwrittenSum> sums);

  Replica& replica_;
  Protection& protection_;
  OriginDisk& disk_;
  OriginNote& note_;
  std::optional<Error> damage_;
  Instant damaged_since_ = Instant::max();
  RangeSet put_off_;         // What this round of the check could not compare.
  RangeSet beyond_history_;  // Reads no longer wait for these.
  bool is_stopped_ = false;
  Semaphore checking_sums_{1};
  Scope working_;
};

}  // namespace varve::splitter
