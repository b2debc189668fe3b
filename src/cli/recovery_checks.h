// What `varve recover` asks the cluster, with no more than a host's rights.
#pragma once

#include "cli/reading.h"

namespace varve::cli {

// Throws if one of the volumes is another host's, or a splitter serves it.
Task<> require_no_splitter(ClusterClient& cluster, std::string group, std::vector<std::string> volumes);

// `volumes` are those of the store's newest point.
Task<Mark> ask_for_latest(ClusterClient& cluster, std::string group, Shapes volumes);

// A splitter listens as soon as one of its volumes has started, though it may have refused the others.
Task<> wait_until_served(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                         Duration patience);

}  // namespace varve::cli
