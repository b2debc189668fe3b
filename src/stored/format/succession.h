// Which disks have been a volume's primary, and a few writes by which one that was left behind can be told.
#pragma once

#include <vector>

#include "base/util/range.h"
#include "stored/format/record.h"

namespace varve {

struct Succession {
  struct Former {
    uint64_t primary = 0;
    Position until;  // The attachment of the next.
  };

  // A write that nothing has overwritten. They are kept for as long as that holds, so they come to be of
  // places that are seldom written.
  struct Mark {
    Position position;
    Range range;
    uint64_t checksum = 0;
  };

  uint64_t primary = 0;         // As in the last Attach.
  std::vector<Former> formers;  // The last few.
  std::vector<Mark> marks;      // None until there is a former one.

  void attach(uint64_t next, Position position);
  void see(const Record& change);

  // Nothing unless that disk is a former primary.
  std::vector<Mark> marks_after(uint64_t former) const;
};

}  // namespace varve
