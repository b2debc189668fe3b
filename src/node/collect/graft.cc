#include "node/collect/graft.h"

#include <set>

#include "stored/timeline/objects.h"
#include "stored/timeline/pages.h"

namespace varve {
namespace {

// What a timeline has after some record.
struct Sequel {
  Span first;               // The rest of that record's span. It has no base.
  std::vector<Span> spans;  // Those that shared a page with it.
  std::vector<PageRef> pages;
};

Task<Sequel> find_sequel(Bucket bucket, const std::function<ObjectId()>& next_id, const Timeline& timeline,
                         Position after) {
  const auto rest_of = [&](Span span) {
    std::erase_if(span.segments, [&](const SegmentRef& segment) { return segment.last.position <= after; });
    return span;
  };
  if (timeline.open.base.mark.position <= after) co_return Sequel{rest_of(timeline.open)};
  const auto later =
      std::ranges::find_if(timeline.pages, [&](const PageRef& page) { return page.first.position > after; });
  Sequel sequel{.pages = {later, timeline.pages.end()}};
  sequel.first.end = sequel.pages.empty() ? timeline.open.base.mark : later->first;
  if (later == timeline.pages.begin()) co_return sequel;
  std::vector<Span> spans;
  try {
    spans = co_await get_value<std::vector<Span>>(bucket, std::prev(later)->id);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    // Nothing knows its segments. One that is never stored stands for them, so their moments are refused.
    sequel.first.segments = {{.id = next_id(), .last = sequel.first.end, .weight = 1, .volumes = UINT64_MAX}};
  }
  const auto next =
      std::ranges::find_if(spans, [&](const Span& span) { return span.base.mark.position > after; });
  sequel.spans.assign(next, spans.end());
  if (next != spans.end()) sequel.first.end = next->base.mark;
  if (next != spans.begin() && std::prev(next)->end.position > after)
    sequel.first = rest_of(*std::prev(next));
  co_return sequel;
}

}  // namespace

Task<Timeline> graft(Bucket bucket, std::function<ObjectId()> next_id, Timeline mirrored, Timeline ours,
                     std::vector<Timestamp> points) {
  Sequel sequel = co_await find_sequel(bucket, next_id, ours, mirrored.end.position);
  Span joint = mirrored.open;
  // A reader of the idle time after a segment fetches the next, to see when that begins.
  if (joint.last().position < mirrored.end.position) {
    const Changes nothing{.list = {{.kind = Change::Kind::kLand, .mark = mirrored.end}}};
    joint.segments.push_back(co_await put_segment(bucket, next_id(), nothing));
  }
  std::ranges::copy(sequel.first.segments, std::back_inserter(joint.segments));
  joint.end = sequel.first.end;
  ours.pages = mirrored.pages;
  if (joint.is_open()) {
    ours.open = std::move(joint);
  } else {
    sequel.spans.insert(sequel.spans.begin(), std::move(joint));
    ours.pages.push_back(co_await put_page(bucket, next_id(), sequel.spans));
    std::ranges::copy(sequel.pages, std::back_inserter(ours.pages));
  }

  std::set<Timestamp> kept(ours.fallbacks.begin(), ours.fallbacks.end());
  kept.insert(mirrored.fallbacks.begin(), mirrored.fallbacks.end());
  ours.fallbacks.assign(kept.begin(), kept.end());
  kept.insert(points.begin(), points.end());
  const Retention had = co_await load_retention(bucket, mirrored);
  kept.insert(had.points.begin(), had.points.end());
  points.assign(kept.begin(), kept.lower_bound(ours.all_since));
  ours.points = points.empty() ? std::nullopt : std::optional(next_id());
  if (ours.points) co_await put_value(bucket, *ours.points, points);
  co_return ours;
}

}  // namespace varve
