// Compares a live primary with its history, while the host writes.
//
// A first pass compares everything with one moment, however long that takes, so most of what it finds has
// merely been written since. Only that is compared again, with the present, and under a watch for new writes.
// Where those cover only a part of a checksum, the rest is read first, and compared with that instant. So no
// byte is looked at more than three times, however busy the volume is.
#pragma once

#include "host/splitter/protection.h"
#include "protocol/order_messages.h"

namespace varve::splitter {

struct VerifyOptions {
  // What differs, or cannot be read from history, is copied again, so later points are right. Off, since that
  // also takes another program's bytes into history. Use it when the primary is the one to believe. The gain
  // is no figure: see journal/bugs/rollback-over-damaged-history-cannot-be-undone.md.
  bool repair = false;
  uint64_t check = 0;          // As in DigestVolumeRequest.
  uint64_t span = UINT64_MAX;  // It stops once it has covered so much of the volume.

  // While this holds, it leaves the primary and the downlink to others for part of the time.
  std::function<bool()> yields;
};

// Begins at `status.progress`, and fills in `status` as it goes. The log is told of whatever it finds.
// Returns a range that covers all that it had to pass over, since the primary could not be read there.
Task<Range> verify(Replica& replica, Protection& protection, VerifyOptions options, OrderStatus& status);

std::string describe_unread(Range unread);

// Sends `ranges` again. That would take another's write into history unseen, so it first compares them, as
// far as history can be read.
Task<> compare_and_resend(Replica& replica, Protection& protection, std::vector<Range> ranges);

Task<VolumeView> describe_volume(Replica& replica);

// As object_to_log(), for a volume that is running. Its note may then be behind what it has told the log.
std::optional<Objection> object_while_running(Ledger& ledger, const VolumeView& view);

// Tells the log that a comparison has covered the whole volume, and has left no difference.
Task<> report_equal(Replica& replica, Protection& protection, Timestamp began, bool has_read_data);

}  // namespace varve::splitter
