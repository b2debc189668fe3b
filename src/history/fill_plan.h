// What `serve --fill` of release 0.3.0 and earlier kept in its state folder. It is only read.
#pragma once

#include <map>
#include <optional>

#include "base/util/bytes.h"
#include "base/util/ids.h"
#include "base/util/range_set.h"
#include "base/util/time.h"

namespace varve {

struct ContentSample {
  Range range;
  uint64_t checksum = 0;
  bool is_sure = false;
};

// Only its two names are still used.
struct FilledTarget {
  std::string identity;
  std::vector<ContentSample> written;
  std::vector<ContentSample> copied;
  std::string lasting_name;
  bool has_all_sums = false;
  std::vector<Range> long_zeroings;
  uint64_t stamp = 0;
};

struct FillPlan {
  GroupId group;
  Timestamp time;
  std::map<std::string, std::string> paths;  // By volume, as the next.
  std::optional<Position> position;          // Releases up to 0.2.0 noted none of these.
  std::map<std::string, FilledTarget> targets;
  uint64_t token = 0;
  bool has_ended = false;
};

FillPlan open_plan(const Bytes& sealed);

// The ranges that clients had changed, from a volume's log. Throws kDamaged if some may be missing.
RangeSet read_changed_ranges(Bytes log);

}  // namespace varve
