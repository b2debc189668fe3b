#include "stored/timeline/fallbacks.h"

#include <algorithm>

#include "base/runtime/offload.h"
#include "base/util/codec.h"

namespace varve {
namespace {

constexpr Duration kRestAfterDamage = 2s;

Task<bool> may_show(BlockCache& cache, const Timeline& timeline, Timestamp moment, Piece piece) {
  try {
    const OpenView opened = co_await open_view(cache, timeline, {moment});
    const View view = co_await opened.finish();
    for (SpotRange rest; !rest.empty();) {
      const Scan scan = co_await view.scan(cache, rest);
      if (std::ranges::count(scan.extents, piece, &Extent::piece) > 0) co_return true;
      rest.from = scan.end;
    }
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    co_return true;
  }
  co_return false;
}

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
      if (!co_await may_show(cache, timeline, first, lost_piece(fallback))) continue;
      keep.points.insert(later, fallback);
    }
    needed.insert(needed.begin(), fallback);
  }
  co_return needed;
}

// The newest goes first, since it may show the lost pieces of earlier ones.
Task<Scan> Fallbacks::fill_in(Scan scan) {
  for (size_t left = timeline_.fallbacks.size(); left > 0; --left) {
    const Timestamp fallback = timeline_.fallbacks[left - 1];
    const Piece lost = lost_piece(fallback);
    const auto first = std::ranges::find(scan.extents, lost, &Extent::piece);
    if (first == scan.extents.end()) continue;
    const auto last = std::ranges::find(scan.extents.rbegin(), scan.extents.rend(), lost, &Extent::piece);
    const auto found = co_await scan_at(fallback, {first->first(), last->limit()});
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

Task<std::optional<Scan>> Fallbacks::scan_at(Timestamp fallback, SpotRange range) {
  Opened& opened = opened_[fallback];
  try {
    if (!opened.view) {
      const auto alone = co_await opening_.acquire();
      if (now() < opened.tries_again_at) co_return std::nullopt;
      if (!opened.view) {
        const OpenView opening = co_await open_view(cache_, timeline_, {fallback});
        opened.view = co_await opening.finish();
      }
    }
    co_return co_await opened.view->scan(cache_, range);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    opened.tries_again_at = now() + kRestAfterDamage;
  }
  co_return std::nullopt;
}

}  // namespace varve
