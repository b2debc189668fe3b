// A cluster that has lost etcd adopts its own bucket, and takes the unshipped writes from the journals that
// answer. It then forgets all others, so it first asks what they have.
#pragma once

#include "node/collect/collector.h"

namespace varve {

struct JournalCensus {
  // Groups that were made after the bucket was last reached. The journals have all of their records, but not
  // their names and policies, so they get new ones.
  std::vector<GroupInfo> unshipped;
  std::map<std::string, std::string> losses;  // By group.
  // The nodes that answered with records. If one then falls silent, the census must be taken again.
  std::map<GroupId, std::set<NodeName>> holders;
};

// The new etcd knows only the nodes that have started since, so the request names the others. Throws kFailed,
// with the ways on, if silent nodes may have the only copies of a group's saved writes, unless the request
// accepts that loss. An adoption that is resumed gives its `begun_era`, whose own records do not count.
Task<JournalCensus> take_census(const Collector::Parts& parts, const AdoptRequest& request,
                                const std::vector<Catalogue>& catalogues, uint32_t begun_era);

void serve_census(Journal& journal, RpcServer& server);

}  // namespace varve
