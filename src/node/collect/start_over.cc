#include "node/collect/start_over.h"

#include "node/catalogue/condemned.h"
#include "node/catalogue/ownership.h"
#include "node/catalogue/stored_bookmarks.h"
#include "node/collect/damage.h"
#include "node/collect/hold.h"
#include "node/collect/ledger.h"
#include "node/collect/lost_commits.h"
#include "node/collect/roots.h"
#include "protocol/cluster_client.h"
#include "protocol/ship_messages.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 32;
constexpr size_t kSamplesOfGroup = 8;
constexpr Duration kPatience = 30s;

// A cluster goes on committing to an emptied bucket until it notices, so objects this young prove nothing.
constexpr Duration kCommittedUnawares = 60s;

Task<bool> is_unlabelled(Bucket bucket, const Owner& owner) {
  if (!owner.labelled || owner.is_outdated || owner.adopting) co_return false;
  for (const uint32_t era : {0U, owner.era, owner.era + 1}) {
    if (co_await read_label(bucket, era)) co_return false;
  }
  const Series roster = roster_series(bucket);
  co_return !(co_await roster.survey()).readable;
}

// The oldest objects of a timeline, each with a time that its content is not older than.
std::vector<std::pair<ObjectId, Timestamp>> oldest_objects(const Timeline& timeline) {
  std::vector<std::pair<ObjectId, Timestamp>> objects;
  const Checkpoint& base = timeline.open.base;
  for (const LayerRef& layer : base.layers) objects.emplace_back(layer.root.object, base.mark.time);
  for (const PageRef& page : timeline.pages) objects.emplace_back(page.id, base.mark.time);
  for (const SegmentRef& segment : timeline.open.segments)
    objects.emplace_back(segment.id, segment.last.time);
  objects.resize(std::min(objects.size(), kSamplesOfGroup));
  return objects;
}

// It errs towards keeping: one old object of one group is enough.
Task<bool> history_remains(Bucket bucket, std::vector<Catalogue> catalogues) {
  bool has_old = false;
  bool lacks_any = false;
  co_await parallel_for(catalogues.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    const Catalogue& catalogue = catalogues[index];
    for (const auto& [id, time] : oldest_objects(catalogue.timeline)) {
      const bool is_there =
          (co_await bucket.store.get_tail(timeline_key(id), 1, Urgency::kMetadata)).has_value();
      has_old = has_old || (is_there && time + kCommittedUnawares < catalogue.state.time);
      lacks_any = lacks_any || !is_there;
    }
  });
  co_return has_old || !lacks_any;
}

Task<> save_owner(Kv& kv, std::function<void(Owner&)> edit) {
  while (true) {
    auto [owner, revision] = co_await load_owner(kv);
    edit(owner);
    if (co_await replace(kv, std::string(kOwnerKey), revision, owner)) co_return;
  }
}

// From here on no commit can lean on a pack that was stored before, whichever node still has it in a cache.
Task<> forget_objects(Kv& kv) {
  Condemned condemned(kv);
  co_await condemned.refresh();
  const std::set<uint64_t>& writers = condemned.objects().enrolled;
  co_await condemned.retire({writers.begin(), writers.end()});
  for (const std::string_view prefix : {kPinsPrefix, kDamagePrefix, kHoldKey, kLedgerKey}) {
    for (const KvEntry& entry : (co_await kv.list(std::string(prefix))).entries)
      co_await kv.commit({.changes = {{entry.key, std::nullopt}}});
  }
}

// The history of a log that has reached `state`, if it began there.
Timeline empty_timeline(const GroupState& state) {
  Timeline timeline{.end = {state.time, state.position}, .all_since = state.time};
  timeline.open.base.mark = timeline.end;
  for (const auto& [id, volume] : state.volumes) timeline.open.base.volumes[id] = {volume.name, volume.size};
  return timeline;
}

// The record is read before the log forgets, so no commit can have gone past the state that replaces it.
Task<> restart_group(const Collector::Parts& parts, ClusterClient& cluster, uint32_t era, std::string name) {
  while (true) {
    auto [record, revision] = co_await load<CatalogueRecord>(parts.kv, catalogue_key(name));
    const Catalogue last = record.catalogue;
    if (last.sequence >= era * kEraLength) co_return;
    const auto group = co_await load<GroupInfo>(parts.kv, group_key(name));
    record.bookmarks.reset();
    record.catalogue = {.sequence = era * kEraLength, .group = last.group, .deleted = true};
    if (group.exists() && group.value.id == last.group.id) {
      const GroupState state = co_await cluster.call_leader(name, ForgetHistoryRequest{}, kPatience);
      record.catalogue = {.sequence = era * kEraLength,
                          .group = group.value,
                          .state = state,
                          .timeline = empty_timeline(state),
                          .clock = last.clock};
    }
    KvTransaction transaction{.expect = {{catalogue_key(name), revision}, {group_key(name), group.revision}},
                              .changes = {{catalogue_key(name), encode(record)}}};
    erase_bookmarks(last.group.id, transaction);
    if (co_await parts.kv.commit(std::move(transaction))) co_return;
  }
}

Task<> restart_roster(Kv& kv, uint32_t era) {
  while (true) {
    auto [roster, revision] = co_await load<Roster>(kv, std::string(kRosterKey));
    if (roster.sequence >= era * kEraLength) co_return;
    roster.sequence = era * kEraLength;
    co_await replace(kv, std::string(kRosterKey), revision, roster);
  }
}

// The first label shows every reader that the key is right.
Task<> label(Bucket bucket, const Owner& owner) {
  for (const uint32_t era : std::set{0U, owner.era}) co_await write_label(bucket, era, {owner.cluster});
}

Task<> publish_all(Kv& kv, Bucket bucket, uint32_t era, const std::vector<Catalogue>& catalogues) {
  co_await enrol(kv, bucket, era, {});
  co_await parallel_for(catalogues.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    co_await mend_catalogue(kv, bucket, catalogues[index].group.name);
  });
}

}  // namespace

Task<std::optional<AdoptReport>> start_over(const Collector::Parts& parts, bool dry_run, std::string& doing) {
  Kv& kv = parts.kv;
  const Bucket bucket = parts.bucket;
  Owner owner = (co_await load_owner(kv)).value;
  if (!owner.is_starting_over && !co_await is_unlabelled(bucket, owner)) co_return std::nullopt;
  std::vector<Catalogue> catalogues = (co_await load_roots(kv)).catalogues;
  const bool keeps = !owner.is_starting_over && co_await history_remains(bucket, catalogues);
  AdoptReport report{.found = keeps ? AdoptReport::Found::kUnlabelled : AdoptReport::Found::kEmpty};
  for (const Catalogue& catalogue : catalogues) {
    if (catalogue.deleted) continue;
    AdoptedGroup& group = report.groups.emplace_back(catalogue.group.name, newest_point(catalogue.state));
    for (const auto& [id, volume] : catalogue.state.volumes) group.hosts[volume.name] = volume.host;
  }
  if (dry_run) co_return report;

  if (!keeps) {
    doing = "giving up the lost history";
    if (!owner.is_starting_over) ++owner.era;
    co_await save_owner(kv, [&](Owner& saved) {
      if (saved.era < owner.era)
        saved = {.cluster = saved.cluster, .era = owner.era, .adopting = true, .is_starting_over = true};
    });
    co_await forget_objects(kv);
    co_await restart_roster(kv, owner.era);
    catalogues = (co_await load_roots(kv)).catalogues;
    ClusterClient cluster(parts.rpc, parts.directory.addresses());
    co_await parallel_for(catalogues.size(), kGroupsAtOnce, [&](size_t index) {
      return restart_group(parts, cluster, owner.era, catalogues[index].group.name);
    });
  }
  doing = "publishing the catalogues";
  co_await give_up_lost_commits(parts);
  co_await publish_all(kv, bucket, owner.era, catalogues);
  co_await label(bucket, owner);
  co_await save_owner(kv, [&](Owner& saved) {
    if (saved.era != owner.era) return;
    saved.adopting = saved.is_starting_over = saved.is_emptied = false;
    saved.labelled = true;
  });
  co_return report;
}

}  // namespace varve
