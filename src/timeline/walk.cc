#include "timeline/walk.h"

#include <algorithm>

#include "base/scope.h"
#include "timeline/objects.h"
#include "timeline/pages.h"
#include "timeline/view.h"

namespace varve {
namespace {

constexpr size_t kSpansInFlight = 16;
constexpr uint64_t kWeightInFlight = 512 * kKiB;

struct WalkState {
  BlockCache cache;
  TimelineVisitor visitor;
  Retention kept;
  Semaphore reporting{1};
  Semaphore room{kWeightInFlight};
};

// What a moment shows of the writes up to an earlier one, that one showed too. So each retained moment adds
// only what it shows of the layers and changes since the one before, and each layer is read about once.
class SpanWalk {
 public:
  SpanWalk(WalkState& walk, Span span, std::vector<LayerRef> new_layers, Position seen)
      : walk_(walk), span_(std::move(span)), new_layers_(std::move(new_layers)), seen_(seen) {}

  Task<> run() {
    uint64_t weight = 0;
    for (const SegmentRef& segment : span_.segments) weight += segment.weight;
    for (const LayerRef& layer : new_layers_) weight += layer.extents;
    const auto permit = co_await walk_.room.acquire(std::min(weight, kWeightInFlight / 2));
    for (const SegmentRef& segment : span_.segments) walk_.visitor.object(segment.id);
    for (const LayerRef& layer : new_layers_) co_await visit_blocks(std::span(&layer.root, 1), layer.height);
    if (walk_.visitor.reads_all)
      co_await for_each_segment(walk_.cache.bucket(), span_.segments, [](const Changes&) {});
    if (walk_.visitor.pieces) co_await visit_pieces();
  }

 private:
  Task<> visit_blocks(std::span<const BlockRef> refs, uint8_t height) {
    for (const BlockRef& ref : refs) {
      if (std::exchange(last_object_, ref.object) != ref.object) walk_.visitor.object(ref.object);
    }
    while (!refs.empty() && (height > 0 || walk_.visitor.reads_all)) {
      const auto some = refs.first(std::min<size_t>(refs.size(), 64));
      refs = refs.subspan(some.size());
      for (const auto& block : co_await walk_.cache.get(std::vector(some.begin(), some.end()), height)) {
        std::vector<BlockRef> below(block->children.size());
        std::ranges::transform(block->children, below.begin(), &ChildBlock::block);
        if (height > 0) co_await visit_blocks(below, height - 1);
      }
    }
  }

  Task<> visit_pieces() {
    std::vector<Changes> segments;
    co_await for_each_segment(walk_.cache.bucket(), segments_between(span_, seen(), {}),
                              [&](const Changes& changes) { segments.push_back(changes); });
    for (const Timestamp point : points_in(span_, walk_.kept)) co_await visit_moment(segments, point);
    if (span_.end.time <= walk_.kept.all_since) co_return;
    co_await visit_moment(segments, std::max(walk_.kept.all_since, span_.base.mark.time));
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
  }

  Task<> visit_moment(const std::vector<Changes>& segments, Timestamp time) {
    OpenView opened{span_.base.layers, Replay(span_.base)};
    std::erase_if(opened.layers, [&](const LayerRef& layer) { return layer.last <= seen_; });
    co_await offload(Pool::kCompute, [&] {
      for (const Changes& changes : segments) {
        if (changes.list.back().mark.position > seen_) opened.replay.apply(changes, {time}, seen());
      }
    });
    if (opened.replay.position() <= seen_) co_return;
    seen_ = opened.replay.position();
    const View view = co_await opened.finish();
    co_await view.scan_all(walk_.cache, {}, [&](Extents extents) -> Task<> {
      std::vector<Piece> pieces(extents.size());
      std::ranges::transform(extents, pieces.begin(), &Extent::piece);
      co_await report(std::move(pieces), time);
    });
  }

  Task<> report(std::vector<Piece> pieces, Timestamp from) const {
    std::erase_if(pieces, [](const Piece& piece) { return piece.is_zeros(); });
    const auto turn = co_await walk_.reporting.acquire();
    if (!pieces.empty()) co_await walk_.visitor.pieces(std::move(pieces), from);
  }

  Mark seen() const { return {.position = seen_}; }

  WalkState& walk_;
  Span span_;
  std::vector<LayerRef> new_layers_;
  Position seen_;  // Whatever this span shows of the writes up to here is named by another walk, or has been.
  ObjectId last_object_;
};

// At or before the last retained moment of a span, without reading its segments.
Position last_retained(const Span& span, const Retention& kept) {
  if (span.end.time > kept.all_since) return span.last().position;
  const auto points = points_in(span, kept);
  if (points.empty()) return {};
  Position last = span.base.mark.position;
  for (const SegmentRef& segment : span.segments) {
    if (segment.last.time <= points.back()) last = segment.last.position;
  }
  return last;
}

}  // namespace

Task<> walk_timeline(Bucket bucket, Timeline timeline, TimelineVisitor visitor, Position after) {
  if (!visitor.object) visitor.object = [](ObjectId) {};
  if (timeline.points) visitor.object(*timeline.points);
  for (const PageRef& page : timeline.pages) visitor.object(page.id);
  WalkState walk{BlockCache(bucket), std::move(visitor), co_await load_retention(bucket, timeline)};
  std::vector<SpanWalk> spans;
  std::vector<LayerRef> last_layers;
  co_await for_each_span(bucket, timeline, kBeforeLog, {}, [&](const Span& span) -> Task<> {
    std::vector<LayerRef> layers = span.base.layers;
    std::erase_if(layers, [&](const LayerRef& layer) { return std::ranges::count(last_layers, layer) > 0; });
    last_layers = span.base.layers;
    spans.emplace_back(walk, span, std::move(layers), after);
    after = std::max(after, last_retained(span, walk.kept));
    if (spans.size() < 4 * kSpansInFlight && !span.is_open()) co_return;
    co_await parallel_for(spans.size(), kSpansInFlight, [&](size_t i) { return spans[i].run(); });
    spans.clear();
  });
}

}  // namespace varve
