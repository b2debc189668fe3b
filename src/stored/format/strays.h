// A stray is an application's write that a journal has, and that the group's history may lack. See
// docs/format/strays.md.
#pragma once

#include <map>

#include "stored/format/record.h"

namespace varve {

// One object of the bucket.
struct StrayBatch {
  std::map<VolumeId, std::string> volumes;  // The names, as far as they were known.
  std::vector<Record> writes;               // In order of time, and not compressed.
};

}  // namespace varve
