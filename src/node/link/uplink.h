// Says when this node begins a batch, and how large. Too little under way leaves the link idle. Too much
// makes every pack arrive late, as they share the link, and so adds lag and frees the journals in lumps.
//
// While its packs arrive quickly, a node keeps a few seconds of what it has seen the link carry under way.
// Once the link holds one up, it queues with the other nodes, and begins a batch when it is granted one. It
// leaves the queue when its uploads have been quick for a while, or stop arriving.
#pragma once

#include "base/runtime/rate_meter.h"
#include "node/link/division.h"

namespace varve {

class Uplink {
 public:
  // What the shipper has seen.

  void reduced(uint64_t host_bytes, uint64_t pack_bytes, Duration elapsed);

  // A small object's time is the store's latency and the retries, whatever the link carries.
  void answered(uint64_t size, Duration elapsed);

  // A pack of `size` took `elapsed`, during which this node uploaded `carried` in all.
  void uploaded(uint64_t size, uint64_t carried, Duration elapsed);

  // What the shipper may do.

  uint64_t expected_pack_bytes(uint64_t host_bytes) const;

  // Whether another batch may begin beside so many pack bytes that are being reduced or uploaded.
  bool has_room(uint64_t under_way) const;

  // How long the link will be busy, with so many bytes of this node's packs to send.
  Duration busy_for(uint64_t pack_bytes) const;

  // If not, a batch may hold only small groups that someone waits for.
  bool may_ship_backlogs() const { return !grant_ || grant_->granted; }

  // In host bytes.
  uint64_t batch_bytes(uint64_t most) const;

  void begin_batch();

  // Whether it had a batch to begin lately, and the queue made it wait.
  bool is_held_back() const { return now() < held_back_until_; }

  // Of the whole queue, while it is held back.
  std::optional<Flow> queue_flow() const;

  // Its place in the queue.

  bool queues() const { return now() < queues_until_; }

  // Adds what it knows to what the shipper does.
  UplinkNeed ask(UplinkNeed need);

  // Without an answer, it paces itself.
  void follow(std::optional<UplinkGrant> grant);

 private:
  double reduction() const { return host_bytes_ / std::max(pack_bytes_, 1.0); }
  Duration lead_time() const;
  void join_queue(Duration elapsed);

  double link_rate_ = 16e6;  // As far as this node alone can tell.
  double host_bytes_ = 4;
  double pack_bytes_ = 1;
  double reduce_seconds_ = 0;
  Duration latency_{};

  UplinkNeed asked_;
  std::optional<UplinkGrant> grant_;
  double batch_factor_ = 1;
  Duration patience_{};
  Instant queues_until_;
  Instant held_back_until_;
  RateMeter sent_{5s};
};

}  // namespace varve
