// A checkpoint that was made while an object was lost maps the unknown ranges to kLostPack. The moment just
// before it, its fallback, has the same bytes there, and can be read again once the object is back.
//
// Earlier releases also made checkpoints whose lost pieces name no fallback, and may cover the span's last
// record. Such a one is *linked* later: it gets two fallbacks a nanosecond apart, and the second is the
// closed span's end.
#pragma once

#include "base/runtime/sync.h"
#include "stored/timeline/retention.h"
#include "stored/timeline/view.h"

namespace varve {

// That of a checkpoint at the end of `span`. It differs from that end only in the last record's ranges.
inline Timestamp fallback_of(const Span& span) { return span.last().time - 1ns; }

// It names its fallback by a checksum. Earlier releases also wrote 0 there.
Piece lost_piece(Timestamp fallback);

// Adds to `keep` the fallbacks that its moments need, and returns those. `timeline` retains all of `keep`.
Task<std::vector<Timestamp>> keep_fallbacks(Bucket bucket, const Timeline& timeline, Retention& keep);

// The times of the checkpoints that can be linked. Throws kDamaged for a lost page, since a reader would take
// an earlier one for any that is left out.
Task<std::vector<Timestamp>> find_unlinked_checkpoints(Bucket bucket, const Timeline& timeline);

// Returns whether that has changed `timeline`.
bool link_checkpoints(Timeline& timeline, const std::vector<Timestamp>& times);

class Fallbacks {
 public:
  Fallbacks(BlockCache& cache, const Timeline& timeline) : cache_(cache), timeline_(timeline) {}

  // Replaces each lost piece of `moment` whose fallback can be read, and may lower the scan's end for that.
  // Calls may run side by side.
  Task<Scan> fill_in(Scan scan, Mark moment);

 private:
  struct Opened {
    std::optional<View> view;
    Mark end = kLogStart;  // Of its span, once that is known, if it is the second of two.
    Instant tries_again_at = Instant::min();
  };

  bool is_end_of_span(Timestamp fallback) const;
  Task<> open(Timestamp fallback, Opened& opened);
  Task<std::optional<Scan>> scan_at(Timestamp fallback, SpotRange range);

  BlockCache& cache_;
  const Timeline& timeline_;
  std::map<Timestamp, Opened> opened_;
  Semaphore opening_{1};
};

}  // namespace varve
