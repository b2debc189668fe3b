#include "timeline/walk.h"

#include <algorithm>

#include "timeline/objects.h"
#include "timeline/pages.h"
#include "timeline/view.h"

namespace varve {
namespace {

// What a moment shows of the writes up to an earlier one, that one showed too. So each retained moment adds
// only what it shows of the layers and changes since the one before, and each layer is read about once.
class Walk {
 public:
  Walk(Bucket bucket, TimelineVisitor visitor, Retention kept, Position after)
      : cache_(bucket), visitor_(std::move(visitor)), kept_(std::move(kept)), seen_(after) {}

  Task<> visit(const Span& span) {
    for (const SegmentRef& segment : span.segments) visitor_.object(segment.id);
    for (const LayerRef& layer : span.base.layers) {
      if (std::ranges::find(last_layers_, layer) == last_layers_.end())
        co_await visit_blocks(std::span(&layer.root, 1), layer.height);
    }
    last_layers_ = span.base.layers;
    if (visitor_.reads_all) co_await for_each_segment(cache_.bucket(), span.segments, [](const Changes&) {});
    if (visitor_.pieces) co_await visit_pieces(span);
  }

 private:
  Task<> visit_blocks(std::span<const BlockRef> refs, uint8_t height) {
    for (const BlockRef& ref : refs) {
      if (std::exchange(last_object_, ref.object) != ref.object) visitor_.object(ref.object);
    }
    while (!refs.empty() && (height > 0 || visitor_.reads_all)) {
      const auto some = refs.first(std::min<size_t>(refs.size(), 64));
      refs = refs.subspan(some.size());
      for (const auto& block : co_await cache_.get(std::vector(some.begin(), some.end()), height)) {
        std::vector<BlockRef> below(block->children.size());
        std::ranges::transform(block->children, below.begin(), &ChildBlock::block);
        if (height > 0) co_await visit_blocks(below, height - 1);
      }
    }
  }

  Task<> visit_pieces(const Span& span) {
    std::vector<Changes> segments;
    co_await for_each_segment(cache_.bucket(), segments_between(span, seen(), {}),
                              [&](const Changes& changes) { segments.push_back(changes); });
    for (const Timestamp point : points_in(span, kept_)) co_await visit_moment(span, segments, point);
    if (span.end.time <= kept_.all_since) co_return;
    co_await visit_moment(span, segments, std::max(kept_.all_since, span.base.mark.time));
    for (const Changes& changes : segments) {
      std::vector<Piece> pieces;
      std::optional<Timestamp> from;
      auto piece = changes.pieces.begin();
      for (const Change& change : changes.list) {
        if (change.mark.position > seen_) {
          std::copy_n(piece, change.pieces, std::back_inserter(pieces));
          from = from.value_or(change.mark.time);
        }
        piece += change.pieces;
      }
      if (from) co_await report(std::move(pieces), *from);
    }
    seen_ = std::max(seen_, span.last().position);
  }

  Task<> visit_moment(const Span& span, const std::vector<Changes>& segments, Timestamp time) {
    OpenView opened{span.base.layers, Replay(span.base)};
    std::erase_if(opened.layers, [&](const LayerRef& layer) { return layer.last <= seen_; });
    co_await offload(Pool::kCompute, [&] {
      for (const Changes& changes : segments) {
        if (changes.list.back().mark.position > seen_) opened.replay.apply(changes, {time}, seen());
      }
    });
    if (opened.replay.position() <= seen_) co_return;
    seen_ = opened.replay.position();
    const View view = co_await opened.finish();
    co_await view.scan_all(cache_, {}, [&](Extents extents) -> Task<> {
      std::vector<Piece> pieces(extents.size());
      std::ranges::transform(extents, pieces.begin(), &Extent::piece);
      co_await report(std::move(pieces), time);
    });
  }

  Task<> report(std::vector<Piece> pieces, Timestamp from) const {
    std::erase_if(pieces, [](const Piece& piece) { return piece.is_zeros(); });
    if (!pieces.empty()) co_await visitor_.pieces(std::move(pieces), from);
  }

  Mark seen() const { return {.position = seen_}; }

  BlockCache cache_;
  TimelineVisitor visitor_;
  Retention kept_;
  Position seen_;  // Whatever a later moment shows of the writes up to here has been named.
  std::vector<LayerRef> last_layers_;
  ObjectId last_object_;
};

}  // namespace

Task<> walk_timeline(Bucket bucket, Timeline timeline, TimelineVisitor visitor, Position after) {
  if (!visitor.object) visitor.object = [](ObjectId) {};
  if (timeline.points) visitor.object(*timeline.points);
  for (const PageRef& page : timeline.pages) visitor.object(page.id);
  Walk walk(bucket, std::move(visitor), co_await load_retention(bucket, timeline), after);
  co_await for_each_span(bucket, timeline, kBeforeLog, {},
                         [&](const Span& span) { return walk.visit(span); });
}

}  // namespace varve
