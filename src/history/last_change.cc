#include "history/last_change.h"

#include "history/moment.h"
#include "history/tail.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

Task<Change> last_change_in(Source& source, const Catalogue& catalogue, Mark until) {
  const Timeline& timeline = catalogue.timeline;
  Change last{.mark = timeline.open.last()};
  const auto look = [&](const Changes& changes) {
    for (const Change& change : changes.list) {
      if (until.includes(change.mark)) last = change;
    }
  };
  if (until.includes(timeline.end)) {
    if (source.has_cluster()) co_await for_each_unshipped(source, catalogue.state, until, look);
    co_return last;
  }
  std::optional<Span> span;
  co_await for_each_span(source.archive().bucket, timeline, until, until, [&](const Span& holder) -> Task<> {
    span = holder;
    co_return;
  });
  if (!span || (!span->is_open() && span->last().time < until.time && span->last().position < until.position))
    throw Error(ErrorCode::kNotRetained, "retention has thinned it away");
  last.mark = span->base.mark;
  co_await for_each_segment(source.archive().bucket, segments_between(*span, kLogStart, until), look);
  co_return last;
}

Task<Change> find_last(Source& source, Mark until) {
  Change last;
  const auto attempt = [&](std::shared_ptr<const Catalogue> catalogue) -> Task<> {
    last = co_await last_change_in(source, *catalogue, until);
  };
  co_await with_fresh_catalogue(source, co_await source.catalogue(), attempt);
  co_return last;
}

}  // namespace

Task<Mark> last_change(Source& source, Mark until) {
  const Change last = co_await find_last(source, until);
  if (last.kind == Change::Kind::kLeap)
    throw Error(ErrorCode::kInGap, "the log skipped it when it was recovered from disks");
  co_return last.mark;
}

Task<Mark> last_write(Source& source, Timestamp until) {
  using enum Change::Kind;
  while (true) {
    const Change last = co_await find_last(source, {until});
    if (last.kind == kWrite || last.kind == kZero || last.kind == kResize) co_return last.mark;
    until = last.mark.time - 1ns;
  }
}

}  // namespace varve
