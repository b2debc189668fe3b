// What a volume keeps in the kernel's memory about bypasses, since its state directory may go back.
#pragma once

#include "host/splitter/replica.h"

namespace varve::splitter {

// It may bypass.
inline uint64_t right_mark(const Replica& replica) {
  return checksum(as_view(
      fmt::format("{} {} {}", replica.primary.boot(), replica.ledger.note().group, replica.name.volume)));
}

// It has had an order to bypass, or cannot know that it has had none, since it last vouched.
inline uint64_t doubt_mark(const Replica& replica) { return ~right_mark(replica); }

// So the log must not take its silence for a crash.
inline bool may_have_forgotten_bypass(const Replica& replica) {
  const BypassFile& bypasses = replica.host.bypasses;
  return bypasses.rights->has(doubt_mark(replica)) && !bypasses.unreported(replica.name.group) &&
         !replica.ledger.note().went_alone;
}

}  // namespace varve::splitter
