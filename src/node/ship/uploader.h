// Names this node's objects, and gets its packs into the store however long that takes.
#pragma once

#include <deque>
#include <set>

#include "base/runtime/scope.h"
#include "node/catalogue/object_ids.h"
#include "node/link/uplink.h"
#include "node/reduce/reducer.h"
#include "node/ship/tenancy.h"
#include "stored/format/bucket.h"

namespace varve {

class Uploader {
 public:
  // While it lives, the packs named since it was made count as open: collectors leave them alone.
  using Hold = std::shared_ptr<const PackId>;

  // `on_stored` is called for each pack that has arrived. None is sent until the bucket has been found to be
  // this cluster's.
  Uploader(Bucket bucket, Tenancy& tenancy, Uplink& uplink, ObjectIds& ids, uint64_t max_bytes,
           std::function<void(PackId)> on_stored);

  ObjectIds& ids() const { return ids_; }
  PackId next_pack();
  Hold hold();
  PackId first_open();

  void upload(NewPack pack);

  // It will never be stored. A commit that leans on it finds it missing, and is made again.
  void drop(PackId pack);

  // False from next_pack() until the pack has arrived. True for the packs of others.
  bool is_stored(PackId pack) const { return !unstored_.contains(pack); }

  // Whether the uplink will want more, after the `reducing` host bytes, by the time that is reduced too.
  // While the node queues for the link, this is a bound on memory only.
  bool has_room(uint64_t reducing) const;
  uint64_t under_way(uint64_t reducing) const {
    return pending_bytes_ + uplink_.expected_pack_bytes(reducing);
  }

  Uplink& uplink() const { return uplink_; }

  // Whether batches wait for the link.
  bool is_full() const { return !has_room(0) || uplink_.is_held_back(); }

  const std::string& trouble() const { return trouble_; }

 private:
  Task<> send(NewPack pack);

  Bucket bucket_;
  Tenancy& tenancy_;
  bool is_confirmed_ = false;
  Uplink& uplink_;
  ObjectIds& ids_;
  uint64_t max_bytes_;
  std::function<void(PackId)> on_stored_;
  std::deque<std::weak_ptr<const PackId>> holds_;
  std::set<PackId> unstored_;
  uint64_t pending_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  std::string trouble_;
  Scope tasks_;
};

}  // namespace varve
