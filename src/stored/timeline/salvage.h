// What can still be read of a span that has lost some of its objects.
#pragma once

#include "stored/timeline/view.h"

namespace varve {

// Objects that are missing or damaged, each with the reason.
using LostObjects = std::map<ObjectId, std::string>;

// Names each object of a layer, and reads its branches. Returns, in order, the ranges of the blocks that
// cannot be read, whose objects it adds to `lost`. It calls `on_unknown` if a leaf that it reads names
// kLostPack.
Task<std::vector<SpotRange>> visit_layer(BlockCache& cache, LayerRef layer, bool reads_leaves,
                                         std::function<void(ObjectId)> on_object, LostObjects& lost,
                                         std::function<void()> on_unknown = {});

class Salvage {
 public:
  // Reads every segment and every block. No volume's id is above `last_volume`.
  static Task<Salvage> examine(BlockCache& cache, Span span, VolumeId last_volume);

  const LostObjects& lost() const { return lost_; }
  const std::vector<Changes>& sound_segments() const { return sound_segments_; }
  size_t segments_before_loss() const { return segments_before_loss_; }

  // The span's layers that have lost blocks, oldest first.
  std::vector<LayerRef> damaged_layers() const;

  using Use = std::function<Task<>(Extents)>;
  using OnUnknown = std::function<Task<>(SpotRange)>;

  // Scans a view of the span's top layers from before any lost segment. It leaves out all that a lost block
  // may hide.
  Task<> scan(BlockCache& cache, View view, Use use) const;

  // Scans the span's last moment, without the layers below `first_layer`. Where what it holds is lost, it
  // calls `on_unknown`. All calls come in order.
  Task<> scan_end(BlockCache& cache, size_t first_layer, Use use, OnUnknown on_unknown) const;

  // Those calls to `on_unknown` alone, which takes much less reading.
  Task<> find_unknown(BlockCache& cache, OnUnknown on_unknown) const;

 private:
  class Scanner;

  Task<> read_segments(Bucket bucket, const Span& span, VolumeId last_volume);

  std::vector<LayerRef> layers_;
  std::vector<std::vector<SpotRange>> holes_;  // Of each layer, and then those that lost segments leave.
  std::vector<Changes> sound_segments_;
  size_t segments_before_loss_ = 0;
  Extents recent_;  // What the segments left, as far as no lost one may have changed it afterwards.
  LostObjects lost_;
};

}  // namespace varve
