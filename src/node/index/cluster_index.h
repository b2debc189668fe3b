// A node's part of the index: it serves one shard, and asks the others' shards.
//
// If another node is just storing much of the same data, find() waits a few seconds for its pack.
#pragma once

#include <memory>

#include "base/io/disk.h"
#include "clients/net/rpc.h"
#include "clients/s3/object_store.h"
#include "node/index/messages.h"
#include "protocol/directory.h"
#include "stored/format/cipher.h"

namespace varve {

class ClusterIndex : public Index {
 public:
  // Registers its handlers. `disk` is a directory of its own. The shard loads in the background, and is
  // refilled if it is lost. `memory` is a limit: the shard takes 35 MB for each TB it knows.
  ClusterIndex(NodeName self, Directory& directory, RpcClient& client, RpcServer& server, Disk& disk,
               ObjectStore& store, const Key& key, size_t memory = 4 * kGiB);
  ~ClusterIndex() override;

  Task<std::vector<Hit>> find(std::vector<Hook> hooks, uint64_t reservation, Duration patience) override;
  Task<> release(uint64_t reservation) override;
  Task<> add(PackId pack, PackHooks hooks) override;

  // Drops the hooks of condemned packs from its own shard. It reads all the shard's files.
  Task<> forget(IsCondemned is_condemned);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace varve
