// The log's account of the disk that a volume is served from. It begins anew with each lineage, and with each
// rollback. Nothing else ends a verdict, so no later gap or restart can hide one.
#pragma once

#include <optional>

#include "base/util/ids.h"
#include "stored/format/divergence.h"

namespace varve {

struct PresentDisk {
  Position origin;                  // The point that it began from, if that is known.
  bool is_written = false;          // By a client, since then.
  std::optional<Divergence> wrong;  // The first finding that it did not hold what history says.
  std::string first_host;           // If it has been moved. The pin of its fill is named after that host.
};

}  // namespace varve
