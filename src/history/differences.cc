#include "history/differences.h"

#include <algorithm>

#include "base/runtime/offload.h"

namespace varve {
namespace {

// The list of changes is exact, but it must be read and held whole. The layers since the older moment are
// sorted, but after a merge they also hold much that has not changed.
constexpr uint64_t kAlwaysListed = 64 * kKiB;
constexpr uint64_t kMostListed = kMiB;
constexpr uint64_t kExtentsPerListed = 4;

// Gives the extents of one side at rising addresses.
class Side {
 public:
  Side(const Extents& sorted, Spot from)
      : next_(std::ranges::upper_bound(sorted, from, {}, &Extent::limit)), end_(sorted.end()) {}

  // The one at the start of `range`, which lies in one volume, cut to it.
  Extent at(const SpotRange& range) {
    while (next_ != end_ && next_->limit() <= range.from) ++next_;
    if (next_ != end_ && next_->first() <= range.from) return next_->cut_to(range);
    const Spot limit = next_ == end_ ? range.to : std::min(range.to, next_->first());
    return {
        .volume = range.from.volume, .offset = range.from.offset, .length = limit.offset - range.from.offset};
  }

 private:
  Extents::const_iterator next_;
  Extents::const_iterator end_;
};

}  // namespace

CellPairs compare_maps(const Extents& candidates, const Extents& older, const Extents& newer,
                       SpotRange window) {
  CellPairs cells;
  Side older_side(older, window.from);
  Side newer_side(newer, window.from);
  Extents inside;
  append_within(candidates, window, inside);
  for (const Extent& candidate : inside) {
    for (SpotRange rest = candidate.range(); !rest.empty();) {
      const Extent before = older_side.at(rest);
      const Extent after = newer_side.at(before.range());
      rest.from = after.limit();
      if (before.cut_to(after.range()) == after) continue;
      cells.older.push_back(before.cut_to(after.range()));
      cells.newer.push_back(after);
    }
  }
  return cells;
}

Differences::Differences(Moment& older, Moment& newer, SpotRange bounds, FindTouched find_touched)
    : older_(older), newer_(newer), rest_(bounds), find_touched_(std::move(find_touched)) {}

Task<CellPairs> Differences::next() {
  if (candidates_.end <= rest_.from) candidates_ = co_await find_candidates();
  const Extents& candidates = candidates_.extents;
  const auto first = std::ranges::upper_bound(candidates, rest_.from, {}, &Extent::limit);
  if (first == candidates.end()) {
    rest_.from = candidates_.end;
    co_return CellPairs();
  }
  SpotRange window{std::max(rest_.from, first->first()), candidates.back().limit()};
  co_await parallel_for(2, 2, [&](size_t side) -> Task<> {
    if (sides_.at(side).end <= window.from)
      sides_.at(side) = co_await (side == 0 ? older_ : newer_).scan(window);
  });
  window.to = std::min({window.to, sides_[0].end, sides_[1].end});
  CellPairs cells = co_await offload(
      Pool::kCompute, [&] { return compare_maps(candidates, sides_[0].extents, sides_[1].extents, window); });
  rest_.from = window.to;
  co_return cells;
}

// Thinned history need not say that a volume was retired.
Task<Scan> Differences::find_candidates() {
  Scan scan = co_await find_written();
  const size_t written = scan.extents.size();
  for (const auto& [id, shape] : older_.volumes()) {
    const Extent whole{.volume = id, .length = kMaxVolumeSize};
    const SpotRange range{rest_.from, scan.end};
    if (!newer_.volumes().contains(id) && whole.range().overlaps(range))
      scan.extents.push_back(whole.cut_to(range));
  }
  if (scan.extents.size() > written)
    scan.extents = co_await offload(Pool::kCompute, [&] { return flatten_extents(scan.extents); });
  co_return scan;
}

Task<Scan> Differences::find_written() {
  const Position since = older_.position();
  if (!find_touched_) are_few_ = false;
  if (!are_few_) {
    const uint64_t records = newer_.position() - std::min(since, newer_.position());
    are_few_ = records <= kAlwaysListed;
    if (!*are_few_ && records <= kMostListed)
      are_few_ = records * kExtentsPerListed <= co_await newer_.count_extents_since(since);
  }
  Scan scan{.end = rest_.to};
  if (*are_few_) {
    const auto touched = co_await find_touched_(rest_);
    scan.end = std::min(scan.end, touched->bounds().to);
    append_within(touched->ranges(), rest_, scan.extents);
    co_return scan;
  }
  if (std::optional<Scan> written = co_await newer_.scan_since(since, rest_)) co_return *std::move(written);
  Shapes volumes = older_.volumes();
  volumes.insert(newer_.volumes().begin(), newer_.volumes().end());
  for (const auto& [id, shape] : volumes) {
    const Extent whole{.volume = id, .length = kMaxVolumeSize};
    if (whole.range().overlaps(rest_)) scan.extents.push_back(whole.cut_to(rest_));
  }
  co_return scan;
}

}  // namespace varve
