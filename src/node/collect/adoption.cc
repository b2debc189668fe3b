#include "node/collect/adoption.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "clients/s3/fit_store.h"
#include "node/catalogue/condemned.h"
#include "node/catalogue/foreign_history.h"
#include "node/catalogue/ownership.h"
#include "node/collect/hollow.h"
#include "node/collect/inheritance.h"
#include "node/collect/journal_census.h"
#include "node/collect/kept_note.h"
#include "node/collect/mark.h"
#include "node/collect/move_to_mirror.h"
#include "node/collect/roll_call.h"
#include "node/collect/roots.h"
#include "node/collect/start_over.h"
#include "node/collect/versions.h"
#include "node/lock/put_back.h"
#include "node/log/inherited_tail.h"
#include "stored/catalogue/hidden_history.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 128;  // Each is a few round trips.
constexpr size_t kRoomForMarking = 64;
constexpr Duration kRetriesLast = 20s;
constexpr Duration kRetryPause = 1s;

constexpr std::string_view kOvertaken = "another adoption is under way: try again when it has ended";

struct LastOwner {
  uint32_t era = 0;
  Label label;
};

// The roster shows the last era that shipped, also if labels are lost. If it is lost too, the catalogues do.
Task<LastOwner> find_last_owner(Bucket bucket) {
  const Series series = roster_series(bucket);
  const auto roster = (co_await series.survey()).readable;
  std::optional<LastOwner> last;
  if (roster) last = {static_cast<uint32_t>(decode<Roster>(roster->content).sequence / kEraLength)};
  if (!roster) {
    if (const auto era = co_await find_last_listed_era(bucket)) last = {*era};
  }
  for (uint32_t era = last ? last->era : 0;; ++era) {
    const bool is_known = last && last->era == era;
    std::optional<Label> label;
    try {
      label = co_await read_label(bucket, era);
    } catch (const Error& error) {
      if (!is_unreadable_label(error) || !is_known) throw;
    }
    if (label) last = {era, *label};
    if (!label && !is_known) break;
  }
  if (!last)
    throw Error(ErrorCode::kFailed, "the bucket holds no Varve history, so there is nothing to adopt");
  co_return *last;
}

Task<bool> has_had_groups(Kv& kv) {
  for (const std::string& prefix : {group_key(""), catalogue_key("")}) {
    if (!(co_await kv.list(prefix)).entries.empty()) co_return true;
  }
  co_return false;
}

[[noreturn]] void throw_has_groups() {
  throw Error(ErrorCode::kFailed,
              "only a cluster that has no groups, and has shipped none, can adopt a bucket: this one stays "
              "as it is. If its groups were made by mistake, delete them first");
}

// Its log goes on from the last shipped record, with a gap that lasts until its volumes are copied again.
// Before the gap comes what the journals still have, unless the bucket `is_put_back` to be rid of that.
Task<> take_over_group(const Collector::Parts& parts, uint32_t era, Catalogue catalogue, bool is_put_back,
                       std::set<NodeName> holders) {
  const std::string key = catalogue_key(catalogue.group.name);
  if (co_await parts.kv.get(key)) co_return;
  catalogue.sequence = era * kEraLength;
  KvTransaction transaction{.expect = {{key, {}}},
                            .changes = {{key, encode(CatalogueRecord{{}, catalogue})}}};
  if (catalogue.deleted) {
    co_await parts.kv.commit(std::move(transaction));
    co_return;
  }
  transaction.changes.push_back(
      {bookmarks_key(catalogue.group.id), encode(BookmarkList{catalogue.bookmarks})});
  if (!is_put_back) {
    co_return co_await parts.logs.adopt_group(catalogue.group, catalogue.state, era, std::move(holders),
                                              std::move(transaction));
  }
  GroupState state = catalogue.state;
  if (!state.volumes.empty()) state.lose_history(state.time);
  co_await parts.logs.continue_group(catalogue.group, std::move(state), era, std::move(transaction));
}

// The old collector deletes only what these catalogues do not name, and leaves a note before it hollows.
Task<ObjectSet> find_lasting_packs(const Collector::Parts& parts, const std::vector<Catalogue>& catalogues) {
  Marks named(kMiB, 0);
  Semaphore room{kRoomForMarking};
  co_await parallel_for(catalogues.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    const Timeline& timeline = catalogues[index].timeline;
    const auto turn = co_await room.acquire(cost_of_marking(timeline));
    Marks marks = named.fresh();
    try {
      co_await mark_timeline(parts.bucket, timeline, {}, marks, {.lost = [](const Loss&) {}});
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;  // More is condemned, which deletes nothing.
    }
    named.add(marks);
  });
  ObjectSet lasting = named.packs();
  co_await for_each_object(named.packs(), 128, [&](PackId pack) -> Task<> {
    if (co_await has_hollow_note(parts.bucket.store, pack)) lasting.remove(pack);
  });
  co_return lasting;
}

AdoptReport describe(const std::vector<Catalogue>& catalogues, std::map<std::string, std::string> losses) {
  AdoptReport report{.losses = std::move(losses)};
  for (const Catalogue& catalogue : catalogues) {
    if (catalogue.deleted) continue;
    GroupState state = catalogue.state;
    state.judge_only({});
    const std::optional<Timestamp> newest = newest_exact_point(state);
    AdoptedGroup& group = report.groups.emplace_back(catalogue.group.name, newest);
    for (const auto& [id, volume] : state.volumes) {
      group.hosts[volume.name] = volume.host;
      if (volume.rollback) group.rolling_back_to = volume.rollback->target;
    }
    for (const FirstCopy& copy : catalogue.state.copying) {
      if (newest && copy.when.contains(*newest)) group.unfinished.push_back(copy.volume);
    }
  }
  return report;
}

// An adoption that was cut short goes on with its time.
std::optional<Timestamp> time_to_adopt(const Collector::Parts& parts, const AdoptRequest& request,
                                       const Owner& owner) {
  if (!request.as_of) return owner.adopting ? owner.as_of : std::nullopt;
  if (owner.adopting && owner.as_of != request.as_of)
    throw Error(ErrorCode::kUsage, "an adoption of another time has begun: finish it, without --as-of");
  if (parts.options.versions != nullptr && *request.as_of > parts.options.versions->time())
    throw Error(ErrorCode::kUsage, "--as-of {} is in the future", format_time(*request.as_of));
  return request.as_of;
}

// Elsewhere, to hide what is later would be to delete it.
Task<> require_versions(VersionedStore* store) {
  if (store != nullptr && co_await store->keeps_versions()) co_return;
  throw Error(
      ErrorCode::kUsage,
      "--as-of needs a bucket that keeps versions, and this one does not, so it stays as it is: adopt it "
      "without --as-of, and restore the moment that you want");
}

[[noreturn]] void throw_overtaken() { throw Error(ErrorCode::kFailed, "{}", kOvertaken); }

Task<> save_owner(Kv& kv, Versioned<Owner>& owner) {
  const auto saved = co_await replace(kv, std::string(kOwnerKey), owner.revision, owner.value);
  if (!saved) throw_overtaken();
  owner.revision = *saved;
}

// No group can be made once etcd has `adopter`, but one may have been since the adoption first looked.
Task<> begin_adopting(Kv& kv, Versioned<Owner>& owner, Owner adopter) {
  Owner before = std::exchange(owner.value, std::move(adopter));
  co_await save_owner(kv, owner);
  if (!co_await has_had_groups(kv)) co_return;
  owner.value = std::move(before);
  co_await save_owner(kv, owner);
  throw_has_groups();
}

// This attempt may pause at any step, while another ends and the cluster begins to ship. So it changes only
// keys that it listed while it was still the latest, and no hollowing will use a key that it may yet hide.
Task<> put_bucket_back(const Collector::Parts& parts, const Versioned<Owner>& owner, PastBucket& past) {
  // No point needs the earlier labels or the notes of hollowing, so no check has asked for them.
  std::vector<std::string> unasked;
  for (uint32_t era = 0; era < owner.value.era; ++era) unasked.push_back(label_key(era));
  for (const auto& [key, id] : past.uncovered()) {
    const auto pack = parse_pack_key(key.substr(0, key.find('.')));
    if (pack && key != pack_key(*pack)) unasked.push_back(hollow_note_key(*pack));
  }
  co_await parallel_for(unasked.size(), kGroupsAtOnce,
                        [&](size_t i) -> Task<> { co_await past.get(unasked[i], Urgency::kMetadata); });
  const auto before_changing = [&](std::vector<OwnKey> hidden) -> Task<> {
    if ((co_await load_owner(parts.kv)).revision != owner.revision) throw_overtaken();
    std::erase_if(hidden, [](const OwnKey& own) { return own.version == 0; });
    co_await parallel_for(hidden.size(), kGroupsAtOnce,
                          [&](size_t i) { return skip_version(parts.kv, hidden[i].id, hidden[i].version); });
  };
  co_await put_back(*parts.options.versions, parts.bucket.key, owner.value.as_of.value(),
                    label_key(owner.value.era), before_changing, past.uncovered());
}

// `outcome` is set before the last change, which may take effect although the attempt fails.
Task<AdoptReport> try_adopting(const Collector::Parts& parts, const AdoptRequest& request, std::string& doing,
                               std::optional<AdoptReport>& outcome) {
  Kv& kv = parts.kv;
  const Bucket bucket = parts.bucket;
  doing = "reading the bucket";
  co_await refuse_unfit_store(bucket.store);
  auto owner = co_await load_owner(kv);
  const std::optional<Timestamp> as_of = time_to_adopt(parts, request, owner.value);
  if (!as_of) {
    if (auto report = co_await move_to_mirror(parts, request)) co_return *std::move(report);
    if (auto report = co_await start_over(parts, request, doing)) co_return *std::move(report);
  }
  if (as_of) co_await require_versions(parts.options.versions);
  std::optional<PastBucket> past;
  std::optional<WatchedBucket> present;
  ObjectStore* view = &bucket.store;
  if (VersionedStore* versions = parts.options.versions; as_of) {
    view = &past.emplace(*versions, bucket.key, *as_of);
  } else if (versions != nullptr) {
    view = &present.emplace(bucket.store, *versions, bucket.key);
  }
  const Bucket source{*view, bucket.key};
  const LastOwner last = co_await find_last_owner(source);
  owner = co_await load_owner(kv);
  const bool is_ours = as_of ? owner.value.adopting : last.label.cluster == owner.value.cluster;
  if (is_ours && !owner.value.adopting) {
    co_await enrol(kv, bucket, last.era, {});  // These throw if etcd is an old copy.
    for (const std::string& name : co_await find_group_names(bucket))
      co_await load_checked_record(kv, bucket, name);
    if (auto report = co_await finish_move_to_mirror(parts, request.dry_run)) co_return *std::move(report);
    co_return outcome.value_or(AdoptReport{.was_ours = true});
  }
  if (!is_ours && co_await has_had_groups(kv)) {
    if (owner.value.adopting && co_await kv.get(std::string(kRosterKey)))
      co_await confirm_ownership(kv, bucket);  // It throws, and records that another adopter has won.
    throw_has_groups();
  }
  // Damage is refused before the old cluster is fenced.
  Inheritance preview = co_await find_inheritance(parts, source);
  if (as_of && !is_ours) co_await add_lost_objects(preview, source, parts.options.read_memory, doing);
  if (!is_ours) co_await add_kept_moments(preview, source);
  preview.require_only_losses_of(request.accepted_losses);
  if (!is_ours && request.spares_live_owner) {
    doing = "asking whether the bucket's owner is alive";
    if (co_await is_owner_alive(bucket.store, owner.value.cluster, last.era)) {
      throw Error(
          ErrorCode::kFailed,
          "the cluster that owns this bucket is alive, so nothing was changed. To rehearse, use `varve "
          "restore --from-store KIT`. To take the bucket from it, so that it never ships again, add "
          "--fence");
    }
  }
  doing = "asking the nodes for their journals";
  JournalCensus census;
  if (!as_of)
    census = co_await take_census(parts, request, preview.catalogues, is_ours ? owner.value.era : 0);
  preview.losses.merge(census.losses);
  if (request.dry_run) co_return describe(preview.catalogues, preview.losses);

  if (!is_ours) {
    doing = "fencing the old cluster";
    const Owner adopter{
        .cluster = owner.value.cluster, .era = last.era + 1, .adopting = true, .as_of = as_of};
    co_await begin_adopting(kv, owner, adopter);
  } else if (as_of) {
    co_await save_owner(kv, owner);  // It stops an earlier attempt that puts objects back.
  }
  const uint32_t era = owner.value.era;
  co_await write_label(bucket, era, {owner.value.cluster});
  // Once there is a roster that has been done, and what is later is this cluster's own.
  if (as_of && (co_await load<Roster>(kv, std::string(kRosterKey))).value.sequence < era * kEraLength) {
    if (Inheritance again = preview; is_ours)  // The check is what finds the objects under a thief's markers.
      co_await add_lost_objects(again, source, parts.options.read_memory, doing);
    doing = "putting the bucket's objects back";
    co_await put_bucket_back(parts, owner, past.value());
  }

  doing = "taking over the groups";
  Inheritance found = co_await find_inheritance(parts, source);
  found.require_only_losses_of(request.accepted_losses);
  found.losses.merge(preview.losses);
  std::vector<std::string> names;
  for (const Catalogue& catalogue : found.catalogues) names.push_back(catalogue.group.name);
  co_await replace(kv, std::string(kRosterKey), {}, Roster{era * kEraLength, names, names});
  co_await parallel_for(found.catalogues.size(), kGroupsAtOnce, [&](size_t i) {
    return take_over_group(parts, era, found.catalogues[i], as_of.has_value(),
                           census.holders[found.catalogues[i].group.id]);
  });
  for (const GroupInfo& group : census.unshipped)
    co_await parts.logs.adopt_group(group, {}, era, census.holders[group.id], {});
  co_await kv.commit({.changes = {{kLogsAdoptedKey, encode(era)}}});
  // An earlier attempt may have taken over older catalogues than those just found.
  const std::vector<Catalogue> adopted = (co_await load_roots(kv)).catalogues;
  doing = "finding what the history needs";
  co_await for_each_object(co_await list_kept_notes(bucket.store), kGroupsAtOnce,
                           [&](PackId pack) { return keep_earlier_versions(kv, pack); });
  const ObjectSet lasting = co_await find_lasting_packs(parts, adopted);
  if (!co_await Condemned(kv).adopt(lasting, {std::string(kOwnerKey), owner.revision})) throw_overtaken();
  doing = "publishing the catalogues";
  co_await enrol(kv, bucket, era, {});
  co_await parallel_for(adopted.size(), kGroupsAtOnce,
                        [&](size_t i) -> Task<> { co_await publish(bucket, adopted[i]); });
  owner.value.adopting = false;
  outcome = describe(adopted, std::move(found.losses));
  co_await save_owner(kv, owner);
  co_return *outcome;
}

}  // namespace

// A change that etcd leaves unanswered may take effect or not, even during the next attempt, which then seems
// overtaken. Each attempt goes on from what it finds.
Task<AdoptReport> adopt_bucket(const Collector::Parts& parts, AdoptRequest request, std::string& doing) {
  std::optional<AdoptReport> outcome;
  for (std::optional<Instant> deadline;; co_await sleep_for(kRetryPause)) {
    try {
      co_return co_await try_adopting(parts, request, doing, outcome);
    } catch (const Error& error) {
      const bool may_pass =
          error.code() == ErrorCode::kUnavailable || (deadline && error.what() == kOvertaken);
      if (!deadline) deadline = now() + kRetriesLast;
      if (!may_pass || now() > *deadline) throw;
      spdlog::warn("the adoption is tried again: {}", error.what());
    }
  }
}

}  // namespace varve
