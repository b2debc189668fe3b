// Lets a group stay warm when it changes leader. Nodes lend each other the slices of their disk caches, and
// each keeps a copy of its own on the next node, for when it is dead. A peer that is slow or down costs
// bytes only.
#pragma once

#include "clients/net/rpc.h"
#include "node/reduce/borrow.h"
#include "node/reduce/disk_cache.h"
#include "node/reduce/reducer.h"
#include "protocol/directory.h"

namespace varve {

class PeerCaches {
 public:
  // Stop the server before destroying it.
  PeerCaches(DiskCache& cache, CachePeers peers);

  // Fetches up to `budget` bytes of the slices that the batch resembles and this node lacks, from the nodes
  // that hold the frames of `evidence`. Takes the frames that need no borrowing then out of it.
  Task<std::vector<OldFrame>> fetch(const Batch& batch, Evidence& evidence, size_t budget);

 private:
  using Holdings = std::map<NodeName, std::vector<FrameId>>;

  Task<Holdings> find_holders(const Evidence& evidence);
  // Returns whether the node lent all that it has of them, or all that the budget allows.
  Task<bool> fetch_from(NodeName node, std::span<const uint64_t> keys, size_t& budget,
                        std::vector<OldFrame>& slices);
  std::vector<NodeName> others() const;
  Task<> keep_mirroring();

  // Nothing if the node fails, which is then left alone for a while.
  template <class Request>
  Task<std::optional<typename Request::Reply>> ask(NodeName node, Request request, Lane lane);

  DiskCache& cache_;
  CachePeers peers_;
  std::map<NodeName, Instant> resting_until_;
  Scope tasks_;
};

}  // namespace varve
