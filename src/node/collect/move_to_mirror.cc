#include "node/collect/move_to_mirror.h"

#include "base/util/units.h"
#include "node/catalogue/continuity.h"
#include "node/catalogue/mirror_note.h"
#include "node/collect/inheritance.h"
#include "node/collect/lost_commits.h"
#include "node/collect/roots.h"
#include "stored/catalogue/skipping.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 32;
constexpr size_t kCheckMemory = 64 * kMiB;

// The cluster goes on from its own catalogue. If that has other pages, or another list of points, the old
// history in the mirror would be out of its reach. So would a point for which it reads a later segment.
bool has_same_past(const Catalogue& ours, const Catalogue& mirrored) {
  const Timeline& one = ours.timeline;
  const Timeline& other = mirrored.timeline;
  const Mark newest{newest_point(mirrored.state).value_or(Timestamp{})};
  return ours.group.id == mirrored.group.id && ours.sequence >= mirrored.sequence &&
         one.points == other.points && one.open.base.mark == other.open.base.mark &&
         one.open.base.layers == other.open.base.layers &&
         segments_between(one.open, kLogStart, newest).size() <= other.open.segments.size() &&
         std::ranges::equal(one.pages, other.pages, {}, &PageRef::id, &PageRef::id);
}

Task<> add_mirrored(Bucket bucket, const Catalogue& ours, Inheritance& found) {
  const std::string& name = ours.group.name;
  Catalogue mirrored = (co_await find_any_catalogue(bucket, name)).value_or(Catalogue{.deleted = true});
  if (!mirrored.deleted && !has_same_past(ours, mirrored)) {
    throw Error(
        ErrorCode::kFailed,
        "the mirror of {} is too far behind for this cluster to go on from it, so nothing was changed: "
        "let `varve mirror` catch up, or if the first bucket is lost, adopt the mirror with a new cluster",
        name);
  }
  found.catalogues.push_back(mirrored);
  if (ours.timeline.open.last() == mirrored.timeline.open.last()) co_return;
  const auto newest = newest_point(mirrored.state);
  found.losses[name] =
      "the mirror lacks " + (newest ? "its points after " + format_time(*newest) : "all its points");
}

// By group: what the cluster or the mirror has now, and neither would have after the move.
Task<std::map<std::string, std::string>> find_losses(Bucket bucket, std::vector<Catalogue> ours) {
  std::erase_if(ours, [](const Catalogue& catalogue) { return catalogue.deleted; });
  Inheritance found;
  co_await parallel_for(ours.size(), kGroupsAtOnce,
                        [&](size_t index) { return add_mirrored(bucket, ours[index], found); });
  std::string doing;
  co_await add_lost_objects(found, bucket, kCheckMemory, doing);
  for (const std::string& name : co_await find_group_names(bucket)) {
    if (std::ranges::any_of(ours, [&](const Catalogue& live) { return live.group.name == name; })) continue;
    if (const auto kept = co_await find_any_catalogue(bucket, name); kept && !kept->deleted)
      found.losses[name] = "it was deleted, and only the mirror still has its points";
  }
  co_return std::move(found.losses);
}

// The mirror has numbered its own rosters, so the cluster's goes above both.
Task<> outnumber_roster(Kv& kv, Bucket bucket, uint32_t era) {
  const Series series = roster_series(bucket);
  const uint64_t stored = (co_await series.survey()).highest;
  while (true) {
    auto [roster, revision] = co_await load<Roster>(kv, std::string(kRosterKey));
    roster.sequence = next_sequence(std::max(roster.sequence, stored + 1), era);
    if (co_await replace(kv, std::string(kRosterKey), revision, roster))
      co_return co_await publish_skipping(bucket, series, stored, roster.sequence, encode(roster));
  }
}

}  // namespace

Task<std::optional<AdoptReport>> move_to_mirror(const Collector::Parts& parts, const AdoptRequest& request) {
  Kv& kv = parts.kv;
  const Bucket bucket = parts.bucket;
  const Owner owner = (co_await load_owner(kv)).value;
  if (owner.stamps.empty() || owner.adopting) co_return std::nullopt;
  const auto label = co_await find_label(bucket, label_key(owner.era));
  const auto note = co_await read_mirror_note(bucket);
  if (!note || (label && !note->owners.contains(owner.era))) co_return std::nullopt;
  const Bytes old_stamps = encode(owner.stamps);
  const auto moved = co_await bucket.store.get(std::string(kMovedKey), Urgency::kMetadata);
  if ((moved && *moved != old_stamps) || co_await read_label(bucket, owner.era + 1)) co_return std::nullopt;
  require_not_superseded(owner);
  if (!label || label->cluster != owner.cluster) {
    throw Error(ErrorCode::kFailed,
                "the bucket is a mirror that has nothing of this cluster: check store.url, or let `varve "
                "mirror` catch up");
  }

  std::vector<Catalogue> catalogues = (co_await load_roots(kv)).catalogues;
  AdoptReport report{.found = AdoptReport::Found::kMirror};
  for (const Catalogue& catalogue : catalogues) {
    if (catalogue.deleted) continue;
    AdoptedGroup& group = report.groups.emplace_back(catalogue.group.name, newest_point(catalogue.state));
    for (const auto& [id, volume] : catalogue.state.volumes) group.hosts[volume.name] = volume.host;
  }
  report.losses = co_await find_losses(bucket, catalogues);
  if (const auto refused = unaccepted(report.losses, request.accepted_losses)) {
    throw Error(ErrorCode::kFailed,
                "the cluster does not move to its mirror yet: {}let `varve mirror` catch up, heal the "
                "mirror with `varve check --heal-from`, or give those points up with{}",
                refused->what, refused->flags);
  }
  const OtherNodes others{parts.self, parts.directory, parts.rpc};
  const Series notes = mirror_series(bucket);
  if ((co_await others.compare(notes.copy_key_of((co_await notes.survey()).highest), true)).other > 0)
    throw Error(ErrorCode::kFailed, "some nodes still name another bucket: give all the mirror's store.url");
  if (request.dry_run) co_return report;

  co_await bucket.store.put(std::string(kMovedKey), {old_stamps}, Urgency::kMetadata);
  co_await give_up_lost_commits(parts);
  co_await outnumber_roster(kv, bucket, owner.era);
  for (bool is_saved = false; !is_saved;) {
    auto [saved, revision] = co_await load_owner(kv);
    if (saved.stamps == owner.stamps) saved.stamps.clear();
    is_saved = (co_await replace(kv, std::string(kOwnerKey), revision, saved)).has_value();
  }
  co_await confirm_ownership(kv, bucket);  // It stamps the bucket.
  co_await parallel_for(catalogues.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    co_await mend_catalogue(kv, bucket, catalogues[index].group.name);
  });
  co_return report;
}

}  // namespace varve
