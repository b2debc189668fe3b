// What release 0.4.0 kept of each `--from ... --fill`, where the log now has it. It is only read.
#pragma once

#include <set>

#include "base/io/disk.h"
#include "base/util/ids.h"
#include "base/util/time.h"

namespace varve::splitter {

struct FillEntry {
  GroupId group;                     // That was filled.
  std::set<std::string> volumes;     // Those that were named then.
  std::optional<Position> position;  // In the source. It is set once the first of them has begun.
  Timestamp asked;                   // The log's time just before that.
};

// `claim` is GROUP=SOURCE@POINT. An empty entry if there is none.
Task<FillEntry> find_in_fill_book(Disk& state, std::string claim);

}  // namespace varve::splitter
