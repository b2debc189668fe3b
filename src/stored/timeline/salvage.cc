#include "stored/timeline/salvage.h"

#include <algorithm>

#include "base/runtime/scope.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

constexpr size_t kBlocksAtOnce = 64;
constexpr size_t kSegmentsAtOnce = 16;

bool is_unknown(const Extent& extent) { return extent.piece.pack == kLostPack; }

struct LayerVisit {
  Task<> visit(std::span<const ChildBlock> blocks, uint8_t height) {
    for (const ChildBlock& child : blocks) {
      if (std::exchange(last_object, child.block.object) != child.block.object) on_object(last_object);
    }
    while (!blocks.empty() && (height > 0 || reads_leaves)) {
      const auto some = blocks.first(std::min(blocks.size(), kBlocksAtOnce));
      blocks = blocks.subspan(some.size());
      for (const auto& block : co_await read(some, height)) {
        if (height > 0 && block) co_await visit(block->children, height - 1);
        if (block && on_unknown && std::ranges::any_of(block->extents, is_unknown)) on_unknown();
      }
    }
  }

  // Null for each that is lost.
  Task<BlockCache::Blocks> read(std::span<const ChildBlock> blocks, uint8_t height) {
    std::vector<BlockRef> refs(blocks.size());
    std::ranges::transform(blocks, refs.begin(), &ChildBlock::block);
    try {
      co_return co_await cache.get(refs, height);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;
      if (blocks.size() == 1) {
        lost.emplace(refs[0].object, error.what());
        holes.push_back(blocks[0].range);
        co_return BlockCache::Blocks(1);
      }
    }
    BlockCache::Blocks each(blocks.size());
    co_await parallel_for(each.size(), each.size(), [&](size_t i) -> Task<> {
      each[i] = (co_await read(blocks.subspan(i, 1), height)).front();
    });
    co_return each;
  }

  BlockCache& cache;
  bool reads_leaves;
  std::function<void(ObjectId)> on_object;
  LostObjects& lost;
  std::function<void()> on_unknown;
  std::vector<SpotRange> holes;
  ObjectId last_object;
};

}  // namespace

Task<std::vector<SpotRange>> visit_layer(BlockCache& cache, LayerRef layer, bool reads_leaves,
                                         std::function<void(ObjectId)> on_object, LostObjects& lost,
                                         std::function<void()> on_unknown) {
  LayerVisit visit{cache, reads_leaves, std::move(on_object), lost, std::move(on_unknown)};
  const ChildBlock root{.range = {}, .block = layer.root};
  co_await visit.visit(std::span(&root, 1), layer.height);
  std::ranges::sort(visit.holes, {}, &SpotRange::from);
  co_return std::move(visit.holes);
}

// Inside a hole, only the layers above it can be believed, and what they leave out is unknown.
class Salvage::Scanner {
 public:
  // The levels below `top` have holes that count.
  Task<> scan(SpotRange range, size_t top) {
    if (range.empty()) co_return;
    if (top == first_layer) {
      if (use) co_await view_from(first_layer).scan_all(cache, range, use);
      co_return;
    }
    const std::vector<SpotRange>& holes = salvage.holes_[top - 1];
    for (auto hole = std::ranges::upper_bound(holes, range.from, {}, &SpotRange::to);
         hole != holes.end() && hole->overlaps(range); ++hole) {
      co_await scan({range.from, hole->from}, top - 1);
      co_await scan_hole({std::max(range.from, hole->from), std::min(range.to, hole->to)}, top);
      range.from = hole->to;
    }
    co_await scan(range, top - 1);
  }

  const Salvage& salvage;
  BlockCache& cache;
  size_t first_layer;
  Use use;
  OnUnknown on_unknown;
  View view;

 private:
  const View& view_from(size_t layer) {
    const auto& all = salvage.layers_;
    view.layers.assign(all.begin() + static_cast<ptrdiff_t>(std::min(layer, all.size())), all.end());
    return view;
  }

  Task<> scan_hole(SpotRange hole, size_t first_above) {
    Spot known_until = hole.from;
    co_await view_from(first_above).scan_all(cache, hole, [&](Extents extents) -> Task<> {
      Extents run;
      for (const Extent& extent : extents) {
        if (on_unknown && known_until < extent.first()) {
          if (use) co_await use(std::exchange(run, {}));
          co_await on_unknown({known_until, extent.first()});
        }
        known_until = extent.limit();
        run.push_back(extent);
      }
      if (use) co_await use(std::move(run));
    });
    if (on_unknown && known_until < hole.to) co_await on_unknown({known_until, hole.to});
  }
};

Task<Salvage> Salvage::examine(BlockCache& cache, Span span, VolumeId last_volume) {
  Salvage salvage;
  salvage.layers_ = span.base.layers;
  for (const LayerRef& layer : span.base.layers)
    salvage.holes_.push_back(co_await visit_layer(cache, layer, true, [](ObjectId) {}, salvage.lost_));
  co_await salvage.read_segments(cache.bucket(), span, last_volume);
  co_return salvage;
}

// All that is known of a lost segment is which volumes it may have changed.
Task<> Salvage::read_segments(Bucket bucket, const Span& span, VolumeId last_volume) {
  std::vector<std::optional<Changes>> read(span.segments.size());
  co_await parallel_for(read.size(), kSegmentsAtOnce, [&](size_t i) -> Task<> {
    try {
      co_await for_each_segment(bucket, std::span(span.segments).subspan(i, 1),
                                [&](const Changes& changes) { read[i] = changes; });
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;
      lost_.emplace(span.segments[i].id, error.what());
    }
  });
  segments_before_loss_ = std::ranges::find(read, false, &std::optional<Changes>::has_value) - read.begin();
  uint64_t unknown = 0;
  co_await offload(Pool::kCompute, [&] {
    for (size_t i = 0; i < read.size(); ++i) {
      if (read[i]) {
        Replay replay(span.base);
        replay.apply(sound_segments_.emplace_back(*std::move(read[i])), {});
        std::ranges::copy(replay.flatten(), std::back_inserter(recent_));
      } else {
        unknown |= span.segments[i].volumes;
        std::erase_if(recent_, [&](const Extent& extent) {
          return (volume_bit(extent.volume) & span.segments[i].volumes) != 0;
        });
      }
    }
    recent_ = flatten_extents(recent_);
  });
  auto& holes = holes_.emplace_back();
  for (VolumeId volume{1}; volume <= last_volume; volume = volume + 1) {
    if ((volume_bit(volume) & unknown) != 0) holes.push_back(range_of(volume, 0, kMaxVolumeSize));
  }
}

std::vector<LayerRef> Salvage::damaged_layers() const {
  std::vector<LayerRef> damaged;
  for (size_t i = 0; i < layers_.size(); ++i) {
    if (!holes_[i].empty()) damaged.push_back(layers_[i]);
  }
  return damaged;
}

Task<> Salvage::scan(BlockCache& cache, View view, Use use) const {
  const size_t first_layer = layers_.size() - view.layers.size();
  Scanner scanner{*this, cache, first_layer, std::move(use), {}, std::move(view)};
  co_await scanner.scan({}, layers_.size());
}

Task<> Salvage::scan_end(BlockCache& cache, size_t first_layer, Use use, OnUnknown on_unknown) const {
  Scanner scanner{*this, cache, first_layer, std::move(use), std::move(on_unknown), {.recent = recent_}};
  co_await scanner.scan({}, holes_.size());
}

Task<> Salvage::find_unknown(BlockCache& cache, OnUnknown on_unknown) const {
  return scan_end(cache, 0, {}, std::move(on_unknown));
}

}  // namespace varve
