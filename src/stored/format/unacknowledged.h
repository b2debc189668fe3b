// A volume's writes that are in the log, and that its splitter has not reported as acknowledged. A write is
// durable on the primary before it is acknowledged, so after a crash only these can differ from it.
#pragma once

#include <vector>

#include "stored/format/record.h"

namespace varve {

struct Unacknowledged {
  // A splitter reports every few hundred writes, and has far fewer than this in flight.
  static constexpr size_t kMostWrites = 100'000;

  struct Write {
    WriteId id;
    Range range;  // Of a resize, what it cut off.
  };

  Acknowledged reported;      // Its page is emptied once a later record touches it.
  std::vector<Write> writes;  // In order.
  WriteId forgotten;          // The last that was dropped for want of room.

  // `record` changes the content of a volume of `size`.
  void see(const Record& record, uint64_t size);
  void hear(const Acknowledged& report);

  // The ranges of the writes after `write`, the newest first.
  std::vector<Range> ranges_after(WriteId write) const;
};

}  // namespace varve
