#include "stored/timeline/pages.h"

#include <algorithm>

#include "base/runtime/scope.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

constexpr uint64_t kSpansInPage = 512;
constexpr size_t kPagesInFlight = 8;

Task<std::optional<std::vector<Span>>> read_unless_lost(Bucket bucket, ObjectId page) {
  try {
    co_return co_await get_value<std::vector<Span>>(bucket, page);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  co_return std::nullopt;
}

// Returns whether anything went.
bool thin_spans(std::vector<Span>& spans, const Retention& keep) {
  bool changed = false;
  std::vector<Span> kept;
  for (Span& span : spans) {
    if (span.end.time <= keep.all_since && !is_read_to_its_end(span, keep)) {
      const auto points = points_in(span, keep);
      const size_t needed = points.empty() ? 0 : count_segments_to_reach(span, {points.back()});
      changed = changed || points.empty() || needed < span.segments.size();
      if (points.empty()) continue;
      span.segments.resize(needed);
    }
    kept.push_back(std::move(span));
  }
  spans = std::move(kept);
  return changed;
}

}  // namespace

std::optional<Neighbours> find_run_to_merge(std::span<const uint64_t> sizes, uint64_t limit) {
  std::optional<Neighbours> best;
  for (size_t first = 0; first < sizes.size(); ++first) {
    uint64_t total = 0;
    uint64_t largest = 0;
    for (size_t count = 1; first + count <= sizes.size(); ++count) {
      total += sizes[first + count - 1];
      largest = std::max(largest, sizes[first + count - 1]);
      if (total > limit) break;
      if (count >= 8 && 4 * largest <= total && (!best || count > best->count)) best = {first, count};
    }
  }
  return best;
}

Task<PageRef> put_page(Bucket bucket, ObjectId id, const std::vector<Span>& spans) {
  co_await put_value(bucket, id, spans);
  co_return PageRef{id, spans.front().base.mark, spans.size()};
}

Task<> merge_pages(Bucket bucket, const std::function<ObjectId()>& next_id, std::vector<PageRef>& pages) {
  while (true) {
    std::vector<uint64_t> sizes(pages.size());
    std::ranges::transform(pages, sizes.begin(), &PageRef::spans);
    const auto run = find_run_to_merge(sizes, kSpansInPage);
    if (!run) co_return;
    std::vector<std::vector<Span>> parts(run->count);
    co_await parallel_for(run->count, 2 * kPagesInFlight, [&](size_t i) -> Task<> {
      PageRef& page = pages[run->first + i];
      auto spans = co_await read_unless_lost(bucket, page.id);
      if (!spans) page.spans = kSpansInPage;  // So that it is never chosen again.
      if (spans) parts[i] = *std::move(spans);
    });
    if (std::ranges::any_of(parts, &std::vector<Span>::empty)) continue;
    std::vector<Span> spans;
    for (auto& part : parts) std::ranges::move(part, std::back_inserter(spans));
    const PageRef merged = co_await put_page(bucket, next_id(), spans);
    const auto first = pages.begin() + static_cast<ptrdiff_t>(run->first);
    *first = merged;
    pages.erase(first + 1, first + static_cast<ptrdiff_t>(run->count));
  }
}

Task<> thin_pages(Bucket bucket, const std::function<ObjectId()>& next_id, const Retention& keep,
                  Timeline& timeline) {
  std::vector<PageRef>& pages = timeline.pages;
  std::vector<Span> reaches(pages.size());
  for (size_t i = 0; i < pages.size(); ++i) {
    reaches[i].base.mark = pages[i].first;
    reaches[i].end = i + 1 < pages.size() ? pages[i + 1].first : timeline.open.base.mark;
  }
  co_await parallel_for(pages.size(), kPagesInFlight, [&](size_t i) -> Task<> {
    if (pages[i].first.time >= keep.all_since) co_return;
    auto spans = co_await read_unless_lost(bucket, pages[i].id);
    if (!spans && reaches[i].end.time <= keep.all_since && points_in(reaches[i], keep).empty())
      pages[i].spans = 0;
    if (!spans || !thin_spans(*spans, keep)) co_return;
    pages[i].spans = 0;
    if (!spans->empty()) pages[i] = co_await put_page(bucket, next_id(), *spans);
  });
  std::erase_if(pages, [](const PageRef& page) { return page.spans == 0; });
}

bool is_read_to_its_end(const Span& span, const Retention& keep) {
  return span.end.time <= keep.all_since && !span.segments.empty() && span.last() == span.end &&
         keep.keeps(span.end.time - 1ns) && keep.keeps(span.end.time);
}

std::span<const Timestamp> points_in(const Span& span, const Retention& keep) {
  return {std::ranges::lower_bound(keep.points, span.base.mark.time),
          std::ranges::lower_bound(keep.points, span.end.time)};
}

}  // namespace varve
