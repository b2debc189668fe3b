#include "stored/timeline/touched.h"

#include <algorithm>

#include "stored/timeline/objects.h"
#include "stored/timeline/view.h"

namespace varve {

Task<> Touched::add_shipped(BlockCache& cache, const Timeline& timeline) {
  const VolumeId volume = bounds_.from.volume;
  const uint64_t wanted = volume == bounds_.to.volume ? volume_bit(volume) : UINT64_MAX;
  Mark reached = kLogStart;  // No change up to here is missing.
  co_await for_each_span(cache.bucket(), timeline, after_, until_, [&](const Span& span) -> Task<> {
    if (!after_.includes(span.base.mark) && reached != span.base.mark) {
      const bool by_position = after_.time == Timestamp::max();
      co_await add_layers(cache, span.base,
                          std::max(reached.position, by_position ? after_.position : Position{}));
    }
    std::vector<SegmentRef> segments;
    std::ranges::copy_if(segments_between(span, after_, until_), std::back_inserter(segments),
                         [&](const SegmentRef& segment) { return (segment.volumes & wanted) != 0; });
    co_await for_each_segment(cache.bucket(), segments, [&](const Changes& changes) { add(changes); });
    reached = span.last();
  });
}

void Touched::add(const Changes& changes) {
  std::span<const Piece> pieces = changes.pieces;
  for (const Change& change : changes.list) {
    const std::span<const Piece> recipe =
        std::exchange(pieces, pieces.subspan(change.pieces)).first(change.pieces);
    if (!until_.includes(change.mark) || after_.includes(change.mark)) continue;
    if (!with_copies_ && (change.is_copy || change.kind == Change::Kind::kAdd)) continue;
    add_range({.volume = change.volume, .offset = change.offset, .length = change.length});
    if (on_piece) report_pieces(change, recipe);
  }
}

void Touched::report_pieces(const Change& write, std::span<const Piece> recipe) const {
  uint64_t offset = write.offset;
  for (const Piece& piece : recipe) {
    const Extent extent{.volume = write.volume, .offset = offset, .length = piece.length, .piece = piece};
    if (!piece.is_zeros() && extent.range().overlaps(bounds_)) on_piece(extent.cut_to(bounds_));
    offset += piece.length;
  }
}

void Touched::finish() {
  ranges_ = flatten_extents(ranges_);
  if (ranges_.size() > limit_) {
    bounds_.to = ranges_[limit_].first();
    ranges_.resize(limit_);
  }
}

void Touched::add_range(const Extent& range) {
  if (range.length == 0 || !range.range().overlaps(bounds_)) return;
  ranges_.push_back(range.cut_to(bounds_));
  if (ranges_.size() >= 2 * limit_) finish();
}

// The bottom layer does not say where zeros were written, so if it is too new, anything may have changed.
Task<> Touched::add_layers(BlockCache& cache, const Checkpoint& checkpoint, Position after) {
  is_exact_ = false;
  View newer{.layers = checkpoint.layers};
  if (std::erase_if(newer.layers, [&](const LayerRef& layer) { return layer.last <= after; }) == 0) {
    for (const auto& [id, shape] : checkpoint.volumes) add_range({.volume = id, .length = kMaxVolumeSize});
    co_return;
  }
  for (Spot at = bounds_.from; at < bounds_.to;) {
    const Scan scan = co_await newer.scan(cache, {at, bounds_.to});
    co_await offload(Pool::kCompute, [&] {
      for (const Extent& extent : scan.extents)
        add_range({.volume = extent.volume, .offset = extent.offset, .length = extent.length});
    });
    at = scan.end;
  }
}

}  // namespace varve
