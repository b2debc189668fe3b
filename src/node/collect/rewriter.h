// The part of hollowing that moves a pack's bytes. It decides nothing and deletes nothing, so it can run far
// from the cluster. It has two steps, since a version's key is claimed in etcd once its content is fixed.
#pragma once

#include "node/collect/messages.h"

namespace varve {

struct Rewritten {
  bool is_outdated = false;  // As Hollowed's.
  uint64_t downloaded_bytes = 0;
  uint64_t size = 0;
  uint64_t freed_bytes = 0;  // None if it is not worth uploading. It is then not kept.
  uint64_t checksum = 0;
};

struct RewriteRequest {
  static constexpr std::string_view kMethod = "upkeep.rewrite";
  using Reply = Rewritten;
  HollowJob job;
};

struct StoreRewrittenRequest {
  static constexpr std::string_view kMethod = "upkeep.store";
  using Reply = Done;
  PackId pack;
  uint32_t version = 0;
  uint64_t checksum = 0;
};

// `content` gets the new version. It holds one of `threads` while it computes.
Task<Rewritten> rewrite_pack(Bucket bucket, HollowJob job, Semaphore& threads, Chain& content);

}  // namespace varve
