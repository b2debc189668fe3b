// Fetches and decodes the blocks of layers, and keeps the latest. Calls may run side by side.
#pragma once

#include <list>
#include <memory>
#include <set>

#include "base/sync.h"
#include "format/bucket.h"
#include "timeline/block.h"

namespace varve {

class BlockCache {
 public:
  using Blocks = std::vector<std::shared_ptr<const LayerBlock>>;

  explicit BlockCache(Bucket bucket, size_t memory = 32 * kMiB) : bucket_(bucket), capacity_(memory) {}

  const Bucket& bucket() const { return bucket_; }

  // All of one height. Blocks that lie side by side share a request. Throws kDamaged.
  Task<Blocks> get(std::vector<BlockRef> refs, uint8_t height);

 private:
  using Entry = std::pair<BlockRef, std::shared_ptr<const LayerBlock>>;

  Task<Blocks> fetch(std::span<const BlockRef> adjacent, uint8_t height);
  std::shared_ptr<const LayerBlock> find(const BlockRef& ref);
  void keep(const BlockRef& ref, std::shared_ptr<const LayerBlock> block);

  Bucket bucket_;
  size_t capacity_;
  size_t memory_ = 0;
  std::list<Entry> by_use_;
  std::map<BlockRef, std::list<Entry>::iterator> by_ref_;
  std::set<BlockRef> loading_;
  Signal loaded_;
};

}  // namespace varve
