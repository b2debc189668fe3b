#include "node/mirror/walk_since.h"

namespace varve::mirror {

Task<> walk_since(Bucket bucket, const Timeline& timeline, const std::optional<Timeline>& after,
                  TimelineVisitor visitor) {
  if (!after || after->fallbacks != timeline.fallbacks)
    co_return co_await walk_timeline(bucket, timeline, std::move(visitor));
  std::vector<Span> spans;
  if (timeline.open.base.mark != after->open.base.mark)
    spans = co_await load_closed_spans(bucket, timeline, after->open.base.mark.position);
  std::erase_if(spans, [&](const Span& span) { return span.end.position <= after->open.base.mark.position; });
  spans.push_back(timeline.open);
  for (Span& span : spans) {
    std::erase_if(span.base.layers, [&](const LayerRef& layer) {
      return std::ranges::count(after->open.base.layers, layer) > 0;
    });
    std::erase_if(span.segments, [&](const SegmentRef& segment) {
      return std::ranges::count(after->open.segments, segment.id, &SegmentRef::id) > 0;
    });
  }
  visitor.object = [](ObjectId) {};
  co_await walk_spans(bucket, std::move(spans), co_await load_retention(bucket, timeline), std::move(visitor),
                      after->open.last().position);
}

}  // namespace varve::mirror
