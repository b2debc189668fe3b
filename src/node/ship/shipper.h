// Takes the logs that this node leads to the store: packs, then timeline, then catalogue, and only then
// frees the journal. It also keeps the groups' bookmarks. One for each node.
#pragma once

#include "base/io/disk.h"
#include "node/catalogue/records.h"
#include "node/index/index.h"
#include "node/link/link.h"
#include "node/log/group_log.h"
#include "protocol/directory.h"
#include "protocol/ship_messages.h"
#include "stored/format/bucket.h"

namespace varve {

struct ShipOptions {
  uint64_t batch_bytes = 128 * kMiB;   // Of host writes, reduced together.
  Duration batch_age = 15s;            // The longest that a write waits for its batch to fill.
  uint64_t upload_bytes = 256 * kMiB;  // Of packs on their way to the store.
  size_t cache_size = 768 * kMiB;      // The reducer's.
  uint64_t disk_cache_size = 0;        // The reducer's.
  size_t cores = 8;                    // The reducer's.
  std::optional<int> effort;           // The reducer's.
  uint64_t journal_size = UINT64_MAX;  // A batch is at most a small share of it.
  size_t span_segments = 48;           // These two are TimelineBudget'.
  size_t block_entries = 1024;
  bool verifies_every_base = false;  // As StoreConfig::verify_bases.
};

// The stretches of a group's history that are known to be damaged, for thinning to keep whole points instead.
using LoadSpoiled = std::function<Task<Spoiled>(std::string group)>;

class Shipper {
 public:
  struct Parts {
    NodeName self;
    Kv& kv;
    Directory& directory;
    LedLogs& logs;
    Bucket bucket;
    Link& link;
    Index* index;  // May be null.
    Disk& disk;    // For the reducer's cache.
    RpcClient& rpc;
    RpcServer&
        server;  // Gets the handlers of protocol/ship_messages.h. Stop it before destroying the shipper.
    ShipOptions options;
    LoadSpoiled load_spoiled;
    std::function<void(const std::string& group, PackId pack)> on_rotten_base;
  };

  static std::unique_ptr<Shipper> start(Parts parts);
  virtual ~Shipper() = default;

  virtual ShipCounters counters() const = 0;
};

}  // namespace varve
