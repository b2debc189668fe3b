// Expires history, collects garbage and scrubs the store: by itself, and on the requests of messages.h.
// One for each node. They take turns, but any number may safely run at once. See docs/design/collection.md.
#pragma once

#include "clients/s3/versioned_store.h"
#include "config/prices.h"
#include "node/collect/messages.h"
#include "node/link/link.h"
#include "node/log/log_service.h"
#include "protocol/directory.h"
#include "stored/format/bucket.h"

namespace varve {

struct CollectOptions {
  uint64_t uplink = 0;          // The cluster's, in bytes a second, if it is known.
  bool takes_last_look = true;  // Only a test of thinning's other guards turns it off.
  bool automatic = true;
  size_t mark_memory = 128 * kMiB;
  size_t read_memory = 192 * kMiB;
  size_t packs_in_share = kPacksInShare;
  VersionedStore* versions = nullptr;  // Of the same bucket, for Object Lock.
  uint64_t rebuild_memory = 512 * kMiB;
  Prices prices = kFreeStore;
  Address upkeep_node;  // Empty for none.
};

class Collector {
 public:
  struct Parts {
    NodeName self;
    Kv& kv;
    Directory& directory;
    LogService& logs;
    Journal& journal;
    Bucket bucket;
    Link& link;
    RpcClient& rpc;
    RpcServer& server;  // Stop it before destroying the collector.
    CollectOptions options;
  };

  static std::unique_ptr<Collector> start(Parts parts);
  virtual ~Collector() = default;
};

// As CollectorStatusRequest.
Task<CollectorStatus> load_collector_status(Kv& kv);

}  // namespace varve
