// A state directory may go back to before a bypass, and forget it. The kernel's memory does not.
#pragma once

#include "host/splitter/replica.h"

namespace varve::splitter {

// A vouch puts it, and an order to bypass erases it.
inline uint64_t no_bypass_mark(const Replica& replica) {
  return checksum(as_view(fmt::format("no bypass {} {} {}", replica.primary.boot(),
                                      replica.ledger.note().group, replica.name.volume)));
}

// What a start knows of its last splitter's time since the log last heard that.
enum class LastSplitter : uint8_t { kNotBypassed, kMayHaveBeenBypassed, kAsNoted };

inline LastSplitter recall_last_splitter(const Replica& replica) {
  const BypassFile& bypasses = replica.host.bypasses;
  const Note& note = replica.ledger.note();
  if (bypasses.unreported(replica.name.group) || note.went_alone) return LastSplitter::kAsNoted;
  if (bypasses.marks->has(no_bypass_mark(replica))) return LastSplitter::kNotBypassed;
  return note.stopped || !note.is_written_through ? LastSplitter::kAsNoted
                                                  : LastSplitter::kMayHaveBeenBypassed;
}

}  // namespace varve::splitter
