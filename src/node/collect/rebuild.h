// Stores a lost pack again, from writes that the journals have shipped and not yet written over.
//
// The new version has every byte that a point names. It lacks the text of folds, so the packs that copy from
// that are stored again too, as the hosts wrote them. No point is spoiled.
#pragma once

#include "node/collect/collector.h"

namespace varve {

// Returns the packs that it has stored. It stores only those that it can prove to serve every point.
// `long_lost` are timeline objects that an earlier check has found lost, and that are not waited for.
Task<ObjectSet> rebuild_from_journals(const Collector::Parts& parts, PackId pack, ObjectSet long_lost);

}  // namespace varve
