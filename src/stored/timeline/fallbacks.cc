#include "stored/timeline/fallbacks.h"

#include <algorithm>
#include <set>

#include "base/runtime/offload.h"
#include "base/util/codec.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

constexpr Duration kRestAfterDamage = 2s;

constexpr Piece kUnnamed{.pack = kLostPack, .length = 16 * kMiB};

// Whether it shows `piece`, or a lost piece that names no fallback.
Task<bool> may_show(BlockCache& cache, Task<View> opening, Piece piece) {
  const auto is_wanted = [&](const Extent& extent) {
    return extent.piece == piece || extent.piece == kUnnamed;
  };
  try {
    const View view = co_await std::move(opening);
    for (SpotRange rest; !rest.empty();) {
      const Scan scan = co_await view.scan(cache, rest);
      if (std::ranges::any_of(scan.extents, is_wanted)) co_return true;
      rest.from = scan.end;
    }
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    co_return true;
  }
  co_return false;
}

Task<View> view_at(BlockCache& cache, const Timeline& timeline, Timestamp moment) {
  const OpenView opened = co_await open_view(cache, timeline, {moment});
  co_return co_await opened.finish();
}

Task<View> view_of(LayerRef layer) { co_return View{.layers = {layer}}; }

}  // namespace

Piece lost_piece(Timestamp fallback) {
  return {.pack = kLostPack, .length = 16 * kMiB, .checksum = piece_checksum(encode(fallback)) | 1};
}

// Writes only cover lost pieces, so the first retained moment shows all that any does. That moment may be a
// later fallback.
Task<std::vector<Timestamp>> keep_fallbacks(Bucket bucket, const Timeline& timeline, Retention& keep) {
  BlockCache cache(bucket);
  std::vector<Timestamp> needed;
  for (size_t left = timeline.fallbacks.size(); left > 0; --left) {
    const Timestamp fallback = timeline.fallbacks[left - 1];
    if (!keep.keeps(fallback)) {
      const auto later = std::ranges::upper_bound(keep.points, fallback);
      const Timestamp first = later == keep.points.end() ? keep.all_since : *later;
      if (!co_await may_show(cache, view_at(cache, timeline, first), lost_piece(fallback))) continue;
      keep.points.insert(later, fallback);
    }
    needed.insert(needed.begin(), fallback);
  }
  co_return needed;
}

Task<std::vector<Timestamp>> find_unlinked_checkpoints(Bucket bucket, const Timeline& timeline) {
  BlockCache cache(bucket);
  std::vector<Timestamp> times;
  co_await for_each_span(bucket, timeline, {timeline.all_since}, {}, [&](const Span& span) -> Task<> {
    const Timestamp time = span.base.mark.time;
    if (time <= timeline.all_since || span.base.layers.empty() ||
        std::ranges::binary_search(timeline.fallbacks, time))
      co_return;
    if (co_await may_show(cache, view_of(span.base.layers.back()), kUnnamed)) times.push_back(time);
  });
  co_return times;
}

// Retention must only shrink, so both moments must still be retained.
bool link_checkpoints(Timeline& timeline, const std::vector<Timestamp>& times) {
  std::set<Timestamp> all(timeline.fallbacks.begin(), timeline.fallbacks.end());
  for (const Timestamp time : times) {
    if (time > timeline.all_since) all.insert({time - 1ns, time});
  }
  return std::exchange(timeline.fallbacks, {all.begin(), all.end()}).size() != all.size();
}

bool Fallbacks::is_end_of_span(Timestamp fallback) const {
  return std::ranges::binary_search(timeline_.fallbacks, fallback - 1ns);
}

// The newest goes first, since it may show the lost pieces of earlier ones. A piece that names none belongs
// to the last linked checkpoint up to its moment, and to no earlier one.
Task<Scan> Fallbacks::fill_in(Scan scan, Mark moment) {
  for (size_t left = timeline_.fallbacks.size(); left > 0; --left) {
    const Timestamp fallback = timeline_.fallbacks[left - 1];
    if (fallback > moment.time) continue;
    const Piece lost = is_end_of_span(fallback) ? kUnnamed : lost_piece(fallback);
    const auto first = std::ranges::find(scan.extents, lost, &Extent::piece);
    if (first == scan.extents.end()) continue;
    const auto last = std::ranges::find(scan.extents.rbegin(), scan.extents.rend(), lost, &Extent::piece);
    const auto found = co_await scan_at(fallback, {first->first(), last->limit()});
    if (!moment.includes(opened_.at(fallback).end)) continue;
    if (!found && lost == kUnnamed) break;
    if (!found) continue;
    if (found->end < last->limit()) scan.end = found->end;
    scan.extents = co_await offload(Pool::kCompute, [&] {
      Extents before;
      append_within(scan.extents, {.to = scan.end}, before);
      Extents filled;
      for (const Extent& extent : before) {
        if (extent.piece == lost) append_within(found->extents, extent.range(), filled);
        if (extent.piece != lost) filled.push_back(extent);
      }
      return filled;
    });
  }
  co_return scan;
}

// A span's end is also the next one's checkpoint, so it is opened in a timeline that has no next one.
Task<> Fallbacks::open(Timestamp fallback, Opened& opened) {
  Timeline timeline = timeline_;
  if (is_end_of_span(fallback)) {
    const Mark inside{fallback - 1ns};
    co_await for_each_span(cache_.bucket(), timeline_, inside, inside, [&](const Span& span) -> Task<> {
      timeline = {.open = {span.base, span.segments}};
      opened.end = span.last();
      co_return;
    });
    if (opened.end.time != fallback) throw Error(ErrorCode::kDamaged, "a fallback has lost its last segment");
  }
  opened.view = co_await view_at(cache_, timeline, fallback);
}

Task<std::optional<Scan>> Fallbacks::scan_at(Timestamp fallback, SpotRange range) {
  Opened& opened = opened_[fallback];
  try {
    if (!opened.view) {
      const auto alone = co_await opening_.acquire();
      if (now() < opened.tries_again_at) co_return std::nullopt;
      if (!opened.view) co_await open(fallback, opened);
    }
    co_return co_await opened.view->scan(cache_, range);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    opened.tries_again_at = now() + kRestAfterDamage;
  }
  co_return std::nullopt;
}

}  // namespace varve
