// Frees the segments that a few records hold, by writing those again. Groups share segments, so one that
// cannot be shipped would otherwise hold the whole journal, however little it writes.
#pragma once

#include "node/journal/stream_map.h"

namespace varve::journal {

class Compactor {
 public:
  Compactor(Journal& journal, const StreamMap& map) : journal_(journal), map_(map) {}

  // Runs for ever. It does nothing while the journal has plenty of room.
  Task<> run();

 private:
  struct Look {
    uint64_t live_bytes = 0;
    Instant unchanged_since;
  };

  // Consecutive records that a segment still gives.
  struct Part {
    StreamId stream;
    Position first;
    Position last;
    uint64_t bytes = 0;  // About.
  };

  Task<std::vector<Part>> live_parts(Pin segment);
  Task<> look_at(Pin segment);
  Task<> copy_forward(Part part);

  Journal& journal_;
  const StreamMap& map_;
  std::map<uint64_t, Look> looks_;  // By the segment's sequence number.
};

}  // namespace varve::journal
