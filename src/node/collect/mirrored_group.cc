#include "node/collect/mirrored_group.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "node/catalogue/condemned.h"
#include "node/catalogue/stored_bookmarks.h"
#include "node/catalogue/stored_points.h"
#include "node/collect/graft.h"
#include "node/collect/heal.h"
#include "node/collect/mark.h"
#include "node/ship/bookmarks.h"
#include "protocol/log_messages.h"
#include "stored/timeline/walk.h"

namespace varve {
namespace {

constexpr Duration kPatience = 15s;
constexpr size_t kObjectsAtOnce = 16;

// Within an era, etcd has made each catalogue from the one before. An adoption may have gone back.
bool descends_from(const Catalogue& ours, const Catalogue& mirrored) {
  const Span& open = ours.timeline.open;
  const Mark& last = mirrored.timeline.open.last();
  return ours.sequence >= mirrored.sequence &&
         (ours.sequence / kEraLength == mirrored.sequence / kEraLength || open.base.mark == last ||
          std::ranges::count(open.segments, last, &SegmentRef::last) > 0);
}

// A leader may have stopped between etcd's commit and the catalogue's upload.
Task<bool> is_unreleased(ClusterClient& cluster, const Catalogue& ours, const Catalogue& mirrored) {
  if (ours.sequence != mirrored.sequence + 1) co_return false;
  try {
    const LogStatus log = co_await cluster.call_leader(ours.group.name, LogStatusRequest{}, kPatience);
    co_return log.released <= mirrored.state.position;
  } catch (const Error& error) {
    spdlog::info("asking what the journals have of {}: {}", ours.group.name, error.what());
  }
  co_return false;
}

Task<ObjectSet> find_lost_objects(Bucket bucket, Timeline timeline) {
  ObjectSet lost;
  try {
    co_await walk_timeline(bucket, timeline,
                           {.reads_all = true, .lost = [&](const Loss& loss) { lost.add(loss.object); }});
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged || !timeline.points) throw;
    lost.add(*timeline.points);
  }
  co_return lost;
}

// Returns whether the timeline then has all its own objects. One that is put back may name more.
Task<bool> complete_from_nodes(const Collector::Parts& parts, Timeline timeline) {
  for (ObjectSet tried;;) {
    ObjectSet lost = co_await find_lost_objects(parts.bucket, timeline);
    if (lost.size() == 0) co_return true;
    tried += (lost -= tried);
    bool has_found_any = false;
    co_await for_each_object(lost, kObjectsAtOnce, [&](ObjectId id) -> Task<> {
      if (co_await put_back_from_nodes(parts, timeline_key(id))) has_found_any = true;
    });
    if (!has_found_any) co_return false;
  }
}

// The mirror's newest point may be the last whole one, so it stays even if the cluster had thinned it away.
Task<std::vector<Timestamp>> points_to_keep(Kv& kv, Bucket bucket, const MirroredGroup& group) {
  std::vector<Timestamp> points;
  try {
    points = (co_await recall_retention(kv, bucket, group.ours.group.id, group.ours.timeline)).points;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  const auto pinned = pinned_times((co_await load_bookmarks(kv, group.ours.group.id)).value);
  const Retention had = co_await load_retention(bucket, group.mirrored.timeline);
  GroupPolicy thinned_at_once = group.ours.group.policy;
  thinned_at_once.keep_all = {};
  const Timestamp end = group.mirrored.timeline.end.time;
  std::vector<Timestamp> mirrored =
      plan_retention(thinned_at_once, group.mirrored.state, had, end,
                     with_pins_of_log(pinned, group.ours.state), {}, group.ours.calendar)
          .points;
  mirrored.push_back(newest_point(group.mirrored.state).value_or(end));
  std::ranges::copy_if(mirrored, std::back_inserter(points),
                       [&](Timestamp point) { return point <= end && had.keeps(point); });
  co_return points;
}

}  // namespace

Task<MirroredGroup> MirroredGroup::examine(Bucket bucket, ClusterClient& cluster, Catalogue ours) {
  const std::string name = ours.group.name;
  MirroredGroup group{ours};
  const std::optional<Catalogue> found = co_await find_any_catalogue(bucket, name);
  if (found && !found->deleted && found->group.id != ours.group.id) {
    group.loss =
        "the mirror lacks all its points, and only the mirror has those of an earlier group of that name";
    co_return group;
  }
  if (found && !found->deleted) {
    if (!descends_from(ours, *found)) {
      throw Error(
          ErrorCode::kFailed,
          "the mirror has not followed {} since the first bucket was adopted or started over, so nothing "
          "was changed: let `varve mirror` catch up, or adopt the mirror with a new cluster",
          name);
    }
    group.mirrored = *found;
  }
  if (ours.timeline.open.last() == group.mirrored.timeline.open.last()) co_return group;
  group.can_ship_again = !group.mirrored.deleted && co_await is_unreleased(cluster, ours, group.mirrored);
  if (const auto newest = newest_point(group.mirrored.state); !group.can_ship_again)
    group.loss =
        "the mirror lacks " + (newest ? "its points after " + format_time(*newest) : "all its points");
  co_return group;
}

Task<> MirroredGroup::join(const Collector::Parts& parts, uint32_t era) const {
  if (mirrored.deleted || mirrored.sequence == ours.sequence) co_return;
  if (!can_ship_again && co_await complete_from_nodes(parts, ours.timeline)) co_return;
  const std::string key = catalogue_key(ours.group.name);
  auto [record, revision] = co_await load<CatalogueRecord>(parts.kv, key);
  Catalogue& next = record.catalogue;
  if (can_ship_again) {
    next.state = mirrored.state;
    next.timeline = mirrored.timeline;
    next.first_change = mirrored.first_change;
    next.last_change = mirrored.last_change;
    ObjectSet unused;
    for (const PackId pack : std::exchange(record.objects, {}).packs) unused.add(pack);
    co_await Condemned(parts.kv).add(std::move(unused));
  } else {
    ObjectId id{co_await Condemned(parts.kv).enrol(parts.bucket.key), 0};
    const auto next_id = [&] { return ObjectId{id.writer, ++id.serial}; };
    next.timeline = co_await graft(parts.bucket, next_id, mirrored.timeline, ours.timeline,
                                   co_await points_to_keep(parts.kv, parts.bucket, *this));
  }
  if (std::exchange(next.sequence, next_sequence(next.sequence, era)) != ours.sequence ||
      !co_await replace(parts.kv, key, revision, record)) {
    throw Error(ErrorCode::kFailed,
                "{} has just shipped to another bucket: give all nodes the mirror's store.url",
                ours.group.name);
  }
}

}  // namespace varve
