// One appliance node. It reaches the world only through what it is given, so the simulator builds it too.
// To kill it, destroy it.
#pragma once

#include "base/io/disk.h"
#include "clients/net/tls_network.h"
#include "node/access/credential_list.h"
#include "node/collect/collector.h"
#include "node/history/service.h"
#include "node/link/link.h"
#include "node/ship/shipper.h"
#include "node/wiring/refresher.h"
#include "protocol/cluster_client.h"
#include "protocol/directory.h"
#include "stored/format/bucket.h"

namespace varve {

class Node {
 public:
  struct Parts {
    NodeInfo self;
    Address listen;  // If not `self.address`.
    Network& network;
    Kv& kv;
    Bucket bucket;
    Disk& journal_disk;
    Disk& index_disk;
    uint64_t journal_size = 0;
    size_t index_memory = 4 * kGiB;
    uint64_t record_memory = 0;  // See node/log/recent_records.h.
    uint64_t upload_cache = 0;   // Of `index_disk`.
    ScratchPlace scratch;
    ShipOptions ship;
    LinkOptions link;
    CollectOptions collect;
    Duration trend_period{};  // Zero to keep no trend, and not to watch the store.
    RefreshOptions refresh;
    std::string boot;       // Names its monotonic clock. Empty if that cannot be told.
    TlsCredentials signer;  // The node's own, with which it signs for hosts that join.
  };

  // Returns once it is listening, which waits for etcd.
  static Task<std::unique_ptr<Node>> start(Parts parts);
  virtual ~Node() = default;

  virtual CredentialList& credentials() = 0;
  virtual ClusterClient& cluster() = 0;
  virtual Link& link() = 0;
  virtual Timestamp cluster_time() const = 0;

  virtual void sign_with(TlsCredentials signer) = 0;  // In place of that of its parts.

  // Returns if an administrator removes it from the cluster.
  virtual Task<> wait_until_removed() = 0;
};

}  // namespace varve
