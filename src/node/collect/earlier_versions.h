// A rebuilt pack copies from nothing. But if it lacks text that a needed pack may copy, its earlier version
// is needed too, with all that that one copies from. Marking sees only one version.
#pragma once

#include "node/collect/needs.h"

namespace varve {

struct EarlierVersions {
  ObjectSet packs;  // Every version of these is needed.
  ObjectSet bases;  // Of those versions that are back.
  ObjectSet away;   // Versions or their bases. What they copy from is not known, as for any lost pack.
};

Task<EarlierVersions> find_earlier_versions(const Collector::Parts& parts, const PackTable& table,
                                            const Needs& needs);

}  // namespace varve
