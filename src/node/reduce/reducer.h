// Turns batches of writes into packs and recipes. One for each node. Heavy work is off the loop.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "base/io/disk.h"
#include "base/util/time.h"
#include "node/index/index.h"
#include "stored/format/cipher.h"
#include "stored/format/recipe.h"
#include "stored/pack/pack_file.h"

namespace varve {

class Directory;
class RpcClient;
class RpcServer;

struct HostWrite {
  GroupId group;
  VolumeId volume;
  uint64_t offset = 0;
  Bytes content;
  bool is_refresh = false;  // Stored whole, to let go of the old frames that hold it.
  bool is_copy = false;     // Of what the volume held before, as in a first copy.
};

// A clash costs bytes only.
inline uint64_t volume_key(const HostWrite& write) {
  return write.group.value * 0x9e3779b97f4a7c15 + write.volume.value;
}

struct NewPack {
  PackId id;
  Chain content;  // For put() under pack_key(id).
};

// What the index is told of a batch.
struct Announcement {
  uint64_t reservation = 0;
  std::vector<std::pair<PackId, PackHooks>> packs;
  std::set<PackId> leans_on;  // These are stored by then too.
};

struct Reduced {
  std::vector<NewPack> packs;
  std::vector<Recipe> recipes;  // One for each write.

  // Every other pack that reading these may need. Commit only once all of them are stored, and only if
  // none is condemned or was given to forget(). Some may come from earlier calls that are not committed.
  std::set<PackId> leans_on;

  Announcement announcement;

  // A pack does not give back what its pieces say, which has been reported. Store none of them.
  bool is_wrong = false;
};

// How to reach the other nodes' disk caches. Stop `server` before destroying the reducer.
struct CachePeers {
  NodeName self;
  Directory& directory;
  RpcClient& rpc;
  RpcServer& server;
};

struct ReducerOptions {
  std::function<PackId()> next_pack;

  // Asked before another writer's pack is used.
  std::function<bool(PackId)> is_condemned = [](PackId) { return false; };

  size_t cache_size = 768 * kMiB;     // Memory for what new data can be compared with.
  size_t cores = 8;                   // That it may keep busy.
  std::optional<int> effort;          // 1 to 5. Without one it follows the backlog.
  Disk* disk_for_suspects = nullptr;  // See suspects.h.

  // Where what has left that memory can still be found. Null for nowhere.
  Disk* disk = nullptr;
  uint64_t disk_cache_size = 0;
  std::optional<CachePeers> peers;

  // What the effort follows. See load_meter.h.
  std::function<bool()> uplink_is_full = [] { return false; };
  std::function<bool()> is_behind = [] { return false; };

  // How long the uplink will take for the packs that wait for it.
  std::function<Duration()> uplink_queue = [] { return Duration(); };
};

class Reducer {
 public:
  // `index` may be null: then only this node's own recent data is found again.
  Reducer(ObjectStore& store, const Key& key, Index* index, ReducerOptions options);
  ~Reducer();

  // Where a batch looks for what it resembles. What other nodes have stored takes round trips to fetch.
  enum class Search : uint8_t { kCluster, kThisNode };

  // Give each group's writes in log order; 32 to 128 MiB in all is best. `lag` is the age of the oldest.
  // Calls may overlap, and each leans only on those that began before it. A slow or failed store or index
  // costs bytes, never an error. The writes' memory is not kept. It may wait for `patience` if another node
  // is storing the same data, and for the disk cache until `lag` has reached that.
  Task<Reduced> reduce(std::vector<HostWrite> writes, Duration lag = {},
                       Duration patience = kLongestReservationWait, Search search = Search::kCluster);

  // Call it as soon as a batch's packs are stored, and all that they lean on: other nodes may be waiting to
  // find them. They need not be committed, since another node's commit is checked like one of ours.
  void announce(Announcement announcement);

  // Calls that begin from now on will not lean on this pack. Call it for a new pack that will never be
  // committed, for a damaged one, and for each condemned one before its sweep may go on.
  void forget(PackId pack);

  // After a mistake. For a while, writes are stored as they came: without copies, folds or the codec for
  // text.
  void store_plainly();

 private:
  class Pipeline;
  std::unique_ptr<Pipeline> pipeline_;
};

}  // namespace varve
