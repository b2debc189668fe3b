#include "node/collect/move_to_mirror.h"

#include <spdlog/spdlog.h>

#include "node/catalogue/continuity.h"
#include "node/catalogue/mirror_note.h"
#include "node/collect/inheritance.h"
#include "node/collect/jobs.h"
#include "node/collect/locker.h"
#include "node/collect/lost_commits.h"
#include "node/collect/mirrored_group.h"
#include "node/collect/roots.h"
#include "node/collect/turn.h"
#include "protocol/ship_messages.h"
#include "stored/catalogue/kept_catalogues.h"
#include "stored/catalogue/skipping.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 32;
constexpr size_t kCheckMemory = 64 * kMiB;
constexpr Duration kPatience = 30s;

// From when the mirror is the cluster's bucket until the move has ended: the groups that have lost commits.
constexpr const char* kMovingKey = "moving";
constexpr const char* kMovingTurnKey = "moving-turn";
constexpr Duration kLookForMoveEvery = 1min;

// By group: what the cluster or the mirror has now, and neither would have after the move.
Task<std::map<std::string, std::string>> find_losses(Bucket bucket,
                                                     const std::vector<MirroredGroup>& groups) {
  Inheritance found;
  for (const MirroredGroup& group : groups) {
    found.catalogues.push_back(group.mirrored);
    if (!group.loss.empty()) found.losses[group.ours.group.name] = group.loss;
  }
  co_await add_kept_moments(found, bucket);
  std::string doing;
  co_await add_lost_objects(found, bucket, kCheckMemory, doing);
  for (const std::string& name : co_await find_group_names(bucket)) {
    if (std::ranges::any_of(groups, [&](const MirroredGroup& live) { return live.ours.group.name == name; }))
      continue;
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

// A reader may have pinned a timeline that was never mirrored. Its moment is held in the group's own.
Task<> renew_pinned_timelines(Kv& kv) {
  std::map<GroupId, Timeline> timelines;
  for (Catalogue& catalogue : (co_await load_roots(kv)).catalogues)
    timelines[catalogue.group.id] = std::move(catalogue.timeline);
  for (const KvEntry& entry : (co_await kv.list(std::string(kPinsPrefix))).entries) {
    while (true) {
      auto pin = co_await load<Pin>(kv, entry.key);
      for (auto& [group, timeline] : pin.value.timelines) timeline = timelines[group.id];
      if (!pin.exists() || co_await replace(kv, entry.key, pin.revision, pin.value)) break;
    }
  }
}

// Until a check has healed the present, each new point needs the lost commits too. It needs the leaders to
// ship.
Task<> heal(ClusterClient& cluster, std::vector<std::string> groups) {
  if (groups.empty()) co_return;
  co_await parallel_for(groups.size(), kGroupsAtOnce * kGroupsAtOnce, [&](size_t index) -> Task<> {
    const std::string& name = groups[index];
    for (const Instant end = now() + 4 * kPatience; now() < end; co_await sleep_for(1s)) {
      try {
        co_await cluster.call_leader(name, WaitShippedRequest{.patience = kPatience}, 2 * kPatience);
        co_return;
      } catch (const Error& error) {
        spdlog::debug("{} does not ship to the mirror yet: {}", name, error.what());
      }
    }
  });
  try {
    co_await await_job(cluster, CheckRequest{}, kPatience);
  } catch (const Error& error) {
    throw Error(ErrorCode::kFailed,
                "the cluster has moved, but its new points are not whole yet ({}). It keeps trying, and "
                "`varve adopt` waits for that",
                error.what());
  }
}

AdoptReport describe(const std::vector<Catalogue>& catalogues) {
  AdoptReport report{.found = AdoptReport::Found::kMirror};
  for (const Catalogue& catalogue : catalogues) {
    if (catalogue.deleted) continue;
    AdoptedGroup& group =
        report.groups.emplace_back(catalogue.group.name, newest_exact_point(catalogue.state));
    for (const auto& [id, volume] : catalogue.state.volumes) group.hosts[volume.name] = volume.host;
  }
  return report;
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
  AdoptReport report = describe(catalogues);
  ClusterClient cluster(parts.rpc, parts.directory.addresses());
  std::vector<MirroredGroup> groups;
  co_await parallel_for(catalogues.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    if (!catalogues[index].deleted)
      groups.push_back(co_await MirroredGroup::examine(bucket, cluster, catalogues[index]));
  });
  report.losses = co_await find_losses(bucket, groups);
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
  co_await parallel_for(groups.size(), kGroupsAtOnce,
                        [&](size_t index) { return groups[index].join(parts, owner.era); });
  co_await drop_kept_catalogues(bucket, Timestamp::max());
  co_await renew_pinned_timelines(kv);
  co_await give_up_lost_commits(parts);
  co_await outnumber_roster(kv, bucket, owner.era);
  std::vector<std::string> behind;
  for (const MirroredGroup& group : groups) {
    if (!group.loss.empty()) behind.push_back(group.ours.group.name);
  }
  for (bool is_saved = false; !is_saved;) {
    auto [saved, revision] = co_await load_owner(kv);
    if (saved.stamps == owner.stamps) saved.stamps.clear();
    KvTransaction taking{.expect = {{std::string(kOwnerKey), revision}},
                         .changes = {{std::string(kOwnerKey), encode(saved)}, {kMovingKey, encode(behind)}}};
    is_saved = (co_await kv.commit(std::move(taking))).has_value();
  }
  co_await finish_move_to_mirror(parts, false);
  co_return report;
}

Task<std::optional<AdoptReport>> finish_move_to_mirror(const Collector::Parts& parts, bool dry_run) {
  auto behind = co_await load<std::vector<std::string>>(parts.kv, kMovingKey);
  if (!behind.exists()) co_return std::nullopt;
  const std::vector<Catalogue> catalogues = (co_await load_roots(parts.kv)).catalogues;
  if (dry_run) co_return describe(catalogues);
  co_await confirm_ownership(parts.kv, parts.bucket);  // It stamps the bucket.
  co_await parallel_for(catalogues.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    co_await mend_catalogue(parts.kv, parts.bucket, catalogues[index].group.name);
  });
  co_await bring_lock_pass_forward(parts.kv);
  ClusterClient cluster(parts.rpc, parts.directory.addresses());
  co_await heal(cluster, std::move(behind.value));
  co_await parts.kv.commit({.changes = {{kMovingKey, std::nullopt}}});
  co_return describe(catalogues);
}

// The command's own attempt gets the time between two looks. Another beside it would only repeat its steps.
Task<> end_abandoned_moves(const Collector::Parts& parts) {
  Turn turn(parts.kv, kMovingTurnKey, parts.self);
  bool was_moving = false;
  co_await sleep_for(kLookForMoveEvery);
  co_await repeat("ending a move to a mirror", kLookForMoveEvery, [&]() -> Task<> {
    const bool is_moving = (co_await parts.kv.get(kMovingKey)).has_value();
    if (!std::exchange(was_moving, is_moving) || !is_moving) co_return;
    if (co_await turn.try_to_take())
      co_await turn.use([&]() -> Task<> { co_await finish_move_to_mirror(parts, false); });
  });
}

}  // namespace varve
