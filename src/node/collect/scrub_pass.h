// Which packs the scrub reads next, and when it has read them all.
//
// It takes them in the order of the checksums of their ids. New packs fall evenly before and behind its
// place, so a pass has a fixed end however fast they come. A pack that it has taken is awaited until a result
// comes.
#pragma once

#include "node/collect/messages.h"

namespace varve {

class ScrubPass {
 public:
  // Its state is in `status`. `packs` are all that are stored.
  ScrubPass(CollectorStatus& status, const ObjectSet& packs) : status_(status), packs_(packs) {}

  // Returns whether these results have completed a pass.
  bool hear(const ObjectSet& scrubbed);

  // Awaits the next `count` packs too, or those up to the end.
  void take(uint64_t count);

  ObjectSet awaited() const { return ObjectSet(status_.being_scrubbed); }

 private:
  bool awaits_earlier_pass() const;

  CollectorStatus& status_;
  const ObjectSet& packs_;
};

// Whether the group's turn to have its whole timeline read lies in that time. It has one in each kScrubCycle.
bool is_timelines_turn(GroupId group, Timestamp after, Timestamp until);

}  // namespace varve
