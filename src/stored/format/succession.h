// Which disks have been a volume's primary, and a few writes by which one that was left behind can be told.
#pragma once

#include <vector>

#include "base/util/range.h"
#include "stored/format/record.h"

namespace varve {

struct Succession {
  struct Former {
    uint64_t primary = 0;
    Position until;                        // The attachment of the next.
    std::vector<Overwritten> overwritten;  // The first few pages that have changed since.

    bool wants_more() const;
    bool wants(Range page) const;
  };

  // A write that nothing has overwritten. They are kept for as long as that holds, so they come to be of
  // places that are seldom written.
  struct Mark {
    Position position;
    Range range;
    uint64_t checksum = 0;
  };

  // No longer written or used, but stored states have it.
  struct Parting {
    Position until;
    std::vector<Mark> held;
  };

  uint64_t primary = 0;         // As in the last Attach.
  std::vector<Former> formers;  // The last few.
  std::vector<Mark> marks;      // None until there is a former one.
  std::vector<Mark> recent;     // The newest write, the newest that is durable, and one between them.
  std::vector<Parting> partings;

  void attach(uint64_t next, Position position);
  void see(const Record& change, Position durable);
  void hear(const std::vector<Overwritten>& pages);

  std::vector<Mark> marks_after(Position position) const;

 private:
  void note_recent(const Mark& write, Position durable);
};

}  // namespace varve
