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

 private:
  using Pass = std::function<Task<>(std::vector<Range> pending)>;

  Task<> run();
  Task<> finish();
  Task<> unpin(Unpinning why);
  Task<> for_each_span(std::function<Task<>(Range)> work);
  Task<> until_none_pending(Range span, Pass pass);
  DigestVolumeRequest request_for(std::vector<Range> ranges) const;
  Task<> take_dirty_ranges_first(Pass pass);
  Task<> fill();
  Task<> fill_span(Range span);
  Task<> fill_ranges(std::vector<Range> ranges);
  Task<> check();
  Task<> rewrite_begun_ranges();
  Task<> check_ranges(std::vector<Range> ranges);
  void put_off(Range range, Error reason);
  std::string describe_difference() const;

  Replica& replica_;
  Protection& protection_;
  OriginDisk& disk_;
  OriginNote& note_;
  std::optional<Error> damage_;
  RangeSet put_off_;  // What this round of the check could not compare.
  Scope working_;
};

}  // namespace varve::splitter
