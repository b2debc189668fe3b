#include "node/collect/start_over.h"

#include "node/catalogue/condemned.h"
#include "node/catalogue/continuity.h"
#include "node/catalogue/ownership.h"
#include "node/catalogue/stored_bookmarks.h"
#include "node/collect/damage.h"
#include "node/collect/hold.h"
#include "node/collect/inheritance.h"
#include "node/collect/ledger.h"
#include "node/collect/lost_commits.h"
#include "node/collect/roots.h"
#include "node/collect/stray_upkeep.h"
#include "protocol/cluster_client.h"
#include "protocol/orders.h"
#include "protocol/ship_messages.h"
#include "stored/format/strays.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 32;
constexpr size_t kObjectsAtOnce = 32;
constexpr Duration kSplitterPatience = 5s;
constexpr Duration kPatience = 30s;

// A cluster goes on committing to an emptied bucket until it notices, so objects this young prove nothing.
constexpr Duration kCommittedUnawares = 60s;

// An emptied bucket may have got a label or a roster that was on its way.
Task<bool> is_unlabelled(Kv& kv, Bucket bucket, const Owner& owner) {
  if (!owner.has_had_bucket() || owner.is_outdated || owner.adopting) co_return false;
  if (co_await read_label(bucket, owner.era + 1)) co_return false;
  const Series series = roster_series(bucket);
  const auto stored = (co_await series.survey()).readable;
  // Only a roster that our key opens tells a rotten label from a stranger's.
  const std::optional<Label> label =
      co_await (stored ? find_label(bucket, label_key(owner.era)) : read_label(bucket, owner.era));
  if ((label && label->cluster != owner.cluster) || co_await is_our_bucket(kv, bucket, owner))
    co_return false;
  if (!stored) co_return label || owner.era == 0 || !co_await read_label(bucket, 0);
  const Roster ours = (co_await load<Roster>(kv, std::string(kRosterKey))).value;
  co_return stored->sequence + 1 == ours.sequence || encode(decode<Roster>(stored->content)) == encode(ours);
}

// What a timeline still has in the bucket.
struct Remains {
  bool lacks_any = false;
  bool has_old = false;  // It has something that no cluster stored unawares.
};

// An emptied bucket has only what was stored last. So an object is old if it is from over a minute before the
// last commit, or if a later one is missing.
Task<Remains> find_remains(Bucket bucket, const Catalogue& catalogue) {
  const Timeline& timeline = catalogue.timeline;
  Remains remains;
  std::vector<Span> spans = {timeline.open};
  for (const PageRef& page : timeline.pages) {
    try {
      std::ranges::copy(co_await get_value<std::vector<Span>>(bucket, page.id), std::back_inserter(spans));
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;
      remains.lacks_any = true;
    }
  }
  std::map<ObjectId, Mark> objects;  // Each with the last record that it may cover.
  for (const Span& span : spans) {
    for (const SegmentRef& segment : span.segments) objects[segment.id] = segment.last;
    for (const LayerRef& layer : span.base.layers) {
      Mark& mark = objects[layer.root.object];
      mark = {std::min(mark.time, span.base.mark.time), layer.last};
    }
  }
  Position first_there{UINT64_MAX};
  Position last_missing;
  auto next = objects.begin();
  co_await parallel_for(objects.size(), kObjectsAtOnce, [&](size_t) -> Task<> {
    const auto [id, mark] = *next++;
    if (remains.has_old) co_return;
    if (co_await has_object(bucket, timeline_key(id))) {
      first_there = std::min(first_there, mark.position);
      remains.has_old = remains.has_old || mark.time + kCommittedUnawares < catalogue.state.time;
    } else {
      last_missing = std::max(last_missing, mark.position);
      remains.lacks_any = true;
    }
    remains.has_old = remains.has_old || first_there < last_missing;
  });
  co_return remains;
}

// It errs towards keeping: one old object of one group is enough.
Task<bool> history_remains(Bucket bucket, std::vector<Catalogue> catalogues) {
  Remains all;
  co_await parallel_for(catalogues.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    if (all.has_old) co_return;
    const Remains remains = co_await find_remains(bucket, catalogues[index]);
    all = {all.lacks_any || remains.lacks_any, all.has_old || remains.has_old};
  });
  co_return all.has_old || !all.lacks_any;
}

// A host that has lost power may lack saved writes that only the journals have, until its splitter is back.
Task<std::set<std::string>> find_silent_hosts(ClusterClient& cluster, std::string group,
                                              const GroupState& state) {
  std::set<std::string> hosts;
  auto next = state.volumes.begin();
  co_await parallel_for(state.volumes.size(), kObjectsAtOnce, [&](size_t) -> Task<> {
    const VolumeState& volume = next++->second;
    try {
      if (volume.attached && !volume.given_up)
        co_await give_order(cluster, group, volume.name, {}, kSplitterPatience);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kUnavailable) throw;
      hosts.insert(volume.host);
    }
  });
  co_return hosts;
}

// The hosts send the present again, but not these moments, which someone has asked for. Until the log
// forgets, they restore as far as the nodes have their bytes.
Task<std::vector<std::string>> find_unshipped_bookmarks(Kv& kv, const GroupInfo& group,
                                                        const GroupState& state) {
  const Catalogue last = (co_await load<CatalogueRecord>(kv, catalogue_key(group.name))).value.catalogue;
  const Timestamp shipped = last.group.id == group.id ? last.state.time : Timestamp{};
  std::vector<std::string> names;
  if (std::ranges::none_of(state.volumes, [&](const auto& one) { return one.second.written_at > shipped; }))
    co_return names;
  const StoredBookmarks stored = co_await load_bookmarks(kv, group.id);
  for (const Bookmark& bookmark : stored.value.bookmarks) {
    if (bookmark.time > shipped && (bookmark.pinned || !bookmark.scheduled)) names.push_back(bookmark.name);
  }
  co_return names;
}

Task<> note_losses(Kv& kv, ClusterClient& cluster, GroupInfo group,
                   std::map<std::string, std::string>& losses) {
  const LogStatus log = co_await cluster.call_leader(group.name, LogStatusRequest{}, kPatience);
  std::vector<std::string> found;
  if (const auto hosts = co_await find_silent_hosts(cluster, group.name, log.state); !hosts.empty()) {
    found.push_back(
        fmt::format("the splitter on {} is silent, and may need saved writes that only the journals have",
                    fmt::join(hosts, " and on ")));
  }
  if (const auto names = co_await find_unshipped_bookmarks(kv, group, log.state); !names.empty())
    found.push_back(fmt::format("only the journals have the last writes before {0}@{1}", group.name,
                                fmt::join(names, " and " + group.name + "@")));
  if (!found.empty()) losses[group.name] = fmt::to_string(fmt::join(found, ", and "));
}

Task<std::map<std::string, std::string>> find_losses(const Collector::Parts& parts, ClusterClient& cluster,
                                                     const AdoptRequest& request) {
  const auto groups = co_await load_all<GroupInfo>(parts.kv, group_key(""));
  std::map<std::string, std::string> losses;
  co_await parallel_for(groups.size(), kGroupsAtOnce * kGroupsAtOnce,
                        [&](size_t index) { return note_losses(parts.kv, cluster, groups[index], losses); });
  if (const auto refused = unaccepted(losses, request.accepted_losses)) {
    throw Error(
        ErrorCode::kFailed,
        "the bucket is empty, but protection does not start over yet: {}first start any such splitter, and "
        "restore and then delete any such bookmark, or give those writes up for good with{}",
        refused->what, refused->flags);
  }
  co_return losses;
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
  for (const std::string_view prefix : {kPinsPrefix, kDamagePrefix, kHoldKey, kLedgerKey, kStraysFolder}) {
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
      co_await set_aside_unreleased(parts.kv, parts.bucket, cluster, group.value, state.position);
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

Task<std::optional<AdoptReport>> start_over(const Collector::Parts& parts, const AdoptRequest& request,
                                            std::string& doing) {
  Kv& kv = parts.kv;
  const Bucket bucket = parts.bucket;
  Owner owner = (co_await load_owner(kv)).value;
  if (!owner.is_starting_over && !co_await is_unlabelled(kv, bucket, owner)) co_return std::nullopt;
  std::vector<Catalogue> catalogues = (co_await load_roots(kv)).catalogues;
  const bool keeps = !owner.is_starting_over && co_await history_remains(bucket, catalogues);
  AdoptReport report{.found = keeps ? AdoptReport::Found::kUnlabelled : AdoptReport::Found::kEmpty};
  for (const Catalogue& catalogue : catalogues) {
    if (catalogue.deleted) continue;
    AdoptedGroup& group =
        report.groups.emplace_back(catalogue.group.name, newest_exact_point(catalogue.state));
    for (const auto& [id, volume] : catalogue.state.volumes) group.hosts[volume.name] = volume.host;
  }
  ClusterClient cluster(parts.rpc, parts.directory.addresses());
  if (!keeps) report.losses = co_await find_losses(parts, cluster, request);
  if (request.dry_run) co_return report;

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
    co_await parallel_for(catalogues.size(), kGroupsAtOnce, [&](size_t index) {
      return restart_group(parts, cluster, owner.era, catalogues[index].group.name);
    });
  }
  doing = "publishing the catalogues";
  co_await give_up_lost_commits(parts);
  if (keeps) {
    co_await label(bucket, owner);  // A roster is published only beside it.
    co_await save_owner(kv, [](Owner& saved) { saved.stamps.clear(); });
  }
  co_await publish_all(kv, bucket, owner.era, catalogues);
  if (!keeps) co_await label(bucket, owner);
  co_await save_owner(kv, [&](Owner& saved) {
    if (saved.era != owner.era) return;
    saved.adopting = saved.is_starting_over = saved.is_emptied = false;
    saved.labelled = true;
  });
  co_await confirm_ownership(kv, bucket);  // It stamps the bucket.
  co_return report;
}

}  // namespace varve
