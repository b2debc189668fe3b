// Which nodes would restart as the new release now. A note in etcd could not say that, since a package can be
// taken back. So a process on each node's machine, its witness, writes the note again whenever it is asked,
// and only such an answer counts.
#pragma once

#include <set>

#include "protocol/directory.h"

namespace varve {

// The version keeps an old node that restarts from finishing the next release's upgrade.
std::string upgrade_key(std::string_view rest);

// Returns once `is_true` does not hold, another witness of that node has begun, or all were dismissed.
Task<> witness_install(Kv& kv, NodeName node, std::string release, std::function<bool()> is_true);

// It changes whenever a witness of that node begins.
Task<std::string> last_witness(Kv& kv, NodeName node);

// Those of `nodes` whose witness answers, for that release.
Task<std::set<NodeName>> ask_witnesses(Kv& kv, std::string release, std::set<NodeName> nodes);

Task<> dismiss_witnesses(Kv& kv);

}  // namespace varve
