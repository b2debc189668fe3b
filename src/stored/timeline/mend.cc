#include "stored/timeline/mend.h"

#include "stored/timeline/fallbacks.h"
#include "stored/timeline/layer_writer.h"
#include "stored/timeline/objects.h"
#include "stored/timeline/pages.h"
#include "stored/timeline/salvage.h"

namespace varve {
namespace {

constexpr size_t kMostRangesInVolume = 10'000;
constexpr size_t kExtentsAtOnce = 4096;

// Splits `range` by volume. `inside` lies within the volume's size, and `beyond` past it.
Task<> for_each_volume(const GroupState& state, SpotRange range,
                       std::function<Task<>(VolumeId, Range inside, Range beyond)> use) {
  for (VolumeId id = std::max(range.from.volume, VolumeId{1});
       id <= std::min(range.to.volume, state.last_volume); id = id + 1) {
    const Range part = Range::between(id == range.from.volume ? range.from.offset : 0,
                                      id == range.to.volume ? range.to.offset : kMaxVolumeSize);
    const uint64_t size = state.volumes.contains(id) ? state.volumes.at(id).size : 0;
    co_await use(id, part.within({0, size}), part.within(Range::between(size, kMaxVolumeSize)));
  }
}

Task<> write_unknown(LayerWriter& writer, Piece lost, VolumeId volume, Range inside, Range beyond) {
  Extents extents;
  for (uint64_t at = inside.offset; at < inside.end(); at += lost.length) {
    const uint64_t length = std::min<uint64_t>(inside.end() - at, lost.length);
    extents.push_back({.volume = volume, .offset = at, .length = length, .piece = lost});
    if (extents.size() == kExtentsAtOnce) co_await writer.add(std::exchange(extents, {}));
  }
  if (!beyond.empty())
    extents.push_back({.volume = volume, .offset = beyond.offset, .length = beyond.length});
  co_await writer.add(extents);
}

// One layer takes the place of the lowest damaged one, of all above it, and of the segments.
Task<Checkpoint> make_checkpoint(BlockCache& cache, const std::function<ObjectId()>& next_id,
                                 size_t block_entries, const Span& open, const Salvage& salvage,
                                 const GroupState& state) {
  const Piece lost = lost_piece(fallback_of(open));
  Checkpoint fresh{.mark = open.last(), .layers = open.base.layers};
  for (const auto& [id, volume] : state.volumes) fresh.volumes[id] = {volume.name, volume.size};
  if (const auto damaged = salvage.damaged_layers(); !damaged.empty())
    fresh.layers.erase(std::ranges::find(fresh.layers, damaged.front()), fresh.layers.end());
  LayerWriter writer(cache.bucket(), next_id, block_entries, fresh.layers.empty());
  co_await salvage.scan_end(
      cache, fresh.layers.size(), [&](Extents extents) -> Task<> { co_await writer.add(extents); },
      [&](SpotRange range) {
        return for_each_volume(state, range, std::bind_front(write_unknown, std::ref(writer), lost));
      });
  if (const auto layer = co_await writer.finish(fresh.mark.position)) fresh.layers.push_back(*layer);
  co_return fresh;
}

}  // namespace

Task<Mending> mend_timeline(Bucket bucket, std::function<ObjectId()> next_id, const TimelineBudget& budget,
                            Timeline timeline, GroupState state) {
  BlockCache cache(bucket);
  Span& open = timeline.open;
  const Salvage salvage = co_await Salvage::examine(cache, open, state.last_volume);
  Mending mending;
  if (salvage.lost().empty()) co_return mending;

  co_await salvage.find_unknown(cache, [&](SpotRange range) {
    return for_each_volume(state, range, [&](VolumeId volume, Range inside, Range) -> Task<> {
      if (inside.empty()) co_return;
      auto& ranges = mending.unknown[volume];
      if (ranges.size() < kMostRangesInVolume) ranges.push_back({inside.offset, 0});
      ranges.back() = Range::between(ranges.back().offset, inside.end());
    });
  });
  if (!mending.unknown.empty()) {
    // Without a fallback it would spoil points for good, so it then waits for a commit that gives it one.
    if (!budget.is_overlong(open) || open.segments.empty() ||
        salvage.lost().contains(open.segments.back().id) ||
        !(co_await load_retention(bucket, timeline)).keeps(fallback_of(open)))
      co_return mending;
    timeline.fallbacks.push_back(fallback_of(open));
  }

  Checkpoint fresh = co_await make_checkpoint(cache, next_id, budget.block_entries, open, salvage, state);
  if (!open.segments.empty()) {
    open.end = open.last();
    for (const Changes& changes : salvage.sound_segments()) count_activity(changes, open.activity);
    const std::vector<Span> page{open};
    timeline.pages.push_back(co_await put_page(bucket, next_id(), page));
  }
  open = {.base = std::move(fresh)};
  mending.timeline = std::move(timeline);
  co_return mending;
}

Task<Timeline> relist_points(Bucket bucket, ObjectId id, Timeline timeline, std::vector<Timestamp> wanted) {
  Retention candidates{timeline.all_since};
  std::ranges::set_union(wanted, timeline.fallbacks, std::back_inserter(candidates.points));
  std::vector<Timestamp> points;
  co_await for_each_span(bucket, timeline, kBeforeLog, {timeline.all_since}, [&](const Span& span) -> Task<> {
    std::ranges::copy_if(points_in(span, candidates), std::back_inserter(points), [&](Timestamp point) {
      return point < timeline.all_since && (span.is_open() || point <= span.last().time);
    });
    co_return;
  });
  co_await put_value(bucket, id, points);
  timeline.points = id;
  co_return timeline;
}

}  // namespace varve
