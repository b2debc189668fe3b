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

  // The last writes that a disk is sure to have held when it was left behind. A copy of it has them too.
  struct Parting {
    Position until;  // The attachment of the next.
    std::vector<Mark> held;
  };

  uint64_t primary = 0;           // As in the last Attach.
  std::vector<Former> formers;    // The last few.
  std::vector<Mark> marks;        // None until there is a former one, or a parting.
  std::vector<Mark> recent;       // The newest write, the newest that is durable, and one between them.
  std::vector<Parting> partings;  // The last few.

  // Before the attachment of another lineage. The last one's primary durably held all up to `durable`.
  void part(Position position, Position durable);

  void attach(uint64_t next, Position position);
  void see(const Record& change, Position durable);

  std::vector<Mark> marks_after(Position position) const;

 private:
  void make_room_for_marks();
  void note_recent(const Mark& write, Position durable);
};

}  // namespace varve
