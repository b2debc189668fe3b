#include "node/collect/collection.h"

#include "base/runtime/offload.h"
#include "base/util/units.h"
#include "node/collect/candidates.h"
#include "node/collect/damage.h"
#include "node/collect/earlier_versions.h"
#include "node/collect/hold.h"
#include "node/collect/hollow.h"
#include "node/collect/kept_note.h"
#include "node/collect/mark.h"
#include "node/collect/old_checkpoints.h"
#include "node/collect/pace.h"
#include "node/collect/read_back.h"
#include "node/collect/versions.h"
#include "stored/catalogue/writer_id.h"

namespace varve {
namespace {

using enum Collection::Kind;

constexpr size_t kGroupsAtOnce = 32;
constexpr Duration kThinPatience = 2min;
constexpr Duration kLeaderPatience = 5s;

// About what the marks of a sparse pack take.
constexpr size_t kMemoryOfCandidate = 2 * kKiB;
constexpr size_t kLeastCandidates = 1024;

// Whose versions etcd may keep after their deletion, at about six bytes each.
constexpr uint64_t kMostSpentPacks = 50'000;

// Only a listing of everything finds what landed after it was swept.
constexpr uint64_t kObjectsAlwaysListed = 50'000;
constexpr Duration kListAllEvery = 24h;

Needs::Settings settings_of_needs(const Collection::Settings& settings) {
  constexpr std::array kUpkeep = {Upkeep::kLazy, Upkeep::kExact, Upkeep::kPretend, Upkeep::kNone,
                                  Upkeep::kLazy};
  return {kUpkeep.at(static_cast<size_t>(settings.kind)), settings.scrubs_timeline,
          settings.looks_inside_packs, settings.kind != kDryRun};
}

Task<Thinned> ask_to_thin(ClusterClient& cluster, std::string group, ThinRequest request) {
  Thinned reply = co_await cluster.call_leader(group, std::move(request), kThinPatience);
  if (!reply.trouble.empty()) throw Error(ErrorCode::kFailed, "{}", reply.trouble);
  co_return reply;
}

}  // namespace

Collection::Collection(const Collector::Parts& parts, ClusterClient& cluster, Condemned& condemned,
                       UpkeepClient& upkeep, Settings settings, std::string& doing)
    : parts_(parts),
      cluster_(cluster),
      condemned_(condemned),
      upkeep_(upkeep),
      settings_(settings),
      doing_(doing),
      ledger_(parts.kv, parts.bucket),
      needs_(parts, ledger_, condemned, helpers_, upkeep, settings_of_needs(settings)),
      dispatcher_(parts.rpc, live_nodes_, ledger_.table, report_),
      stock_(parts.bucket, ledger_.table) {}

Task<CollectReport> Collection::run(CollectorStatus& status) {
  doing_ = "applying retention";
  const uint32_t era = co_await confirm_ownership(parts_.kv, parts_.bucket);
  // Before the roots, so that its sheets are no newer than any of them.
  co_await ledger_.load(era);
  forgotten_ = co_await last_forgetting(parts_.kv);
  Roots roots = co_await first_roots(era);
  co_await condemned_.refresh();
  const CondemnedObjects condemned_before = condemned_.objects();
  co_await needs_.mark(roots);

  doing_ = "looking for garbage";
  co_await examine();
  co_await take_stock(condemned_before);
  if (settings_.kind == kDryRun) {
    for (const HollowJob& job : plan_hollowing()) {
      const auto left = static_cast<uint64_t>(job.share * static_cast<double>(job.size));
      ++report_.hollowed_packs;
      report_.hollowed_bytes += job.size - left;
      report_.uploaded_bytes += left;
    }
    report_totals();
    co_return report_;
  }
  co_await sweep(roots, condemned_before);
  if (settings_.kind == kWithoutUploads) co_return report_;
  co_await tidy(roots, condemned_before.enrolled, status);
  co_await strike_off(parts_.kv, parts_.bucket, era, roots.catalogues);
  co_return report_;
}

Task<Roots> Collection::first_roots(uint32_t era) {
  std::map<GroupId, Timeline> thinned;
  if (settings_.kind != kWithoutUploads) {
    report_.deleted_groups =
        co_await bury_deleted_groups(parts_.kv, parts_.bucket, era, settings_.kind == kDryRun);
    if (settings_.kind != kListing) thinned = co_await thin(era);
  }
  doing_ = "marking";
  co_await ask_open_objects();
  marked_at_ = parts_.logs.cluster_time();
  Roots roots = co_await current_roots();
  if (settings_.kind != kWithoutUploads) report_.pins = roots.pinned.size();
  // `group delete` buries a group itself. Its name stays on the roster until its history has been dropped.
  const Roster roster = (co_await load<Roster>(parts_.kv, std::string(kRosterKey))).value;
  for (const Catalogue& catalogue : roots.catalogues) {
    const std::string& name = catalogue.group.name;
    if (catalogue.deleted && std::ranges::binary_search(roster.names, name) &&
        std::ranges::count(report_.deleted_groups, name) == 0)
      report_.deleted_groups.push_back(name);
  }
  if (settings_.kind != kDryRun) co_return roots;
  for (Catalogue& catalogue : roots.catalogues) {
    if (thinned.contains(catalogue.group.id)) catalogue.timeline = thinned.at(catalogue.group.id);
    if (std::ranges::count(report_.deleted_groups, catalogue.group.name) > 0) catalogue.deleted = true;
  }
  co_return roots;
}

Task<Roots> Collection::current_roots() {
  return settings_.kind == kWithoutUploads ? load_unpublished_roots(parts_.kv, parts_.bucket)
                                           : load_roots(parts_.kv);
}

Task<> Collection::examine() {
  if (settings_.kind == kRoutine || settings_.kind == kOrdered) co_await dispatcher_.hear_news();
  // A pack that is being hollowed cannot be planned for, and a whole further round costs more than this wait.
  if (settings_.kind == kOrdered && dispatcher_.pending().size() > 0)
    co_await dispatcher_.wait_until_hollowed();
  co_await reenter(dispatcher_.outdated());
  const CandidateRules rules{
      .is_open =
          [&](PackId pack) {
            return std::ranges::any_of(open_, [&](const OpenObjects& node) { return node.contains(pack); });
          },
      .queued = dispatcher_.pending(),
      .looks_inside = settings_.looks_inside_packs,
      .most_sparse = std::max(parts_.options.mark_memory / kMemoryOfCandidate, kLeastCandidates),
      .economy = settings_.economy};
  Candidates candidates =
      co_await offload(Pool::kCompute, [&] { return choose_candidates(ledger_.table, rules); });
  has_more_ = candidates.has_more;
  met_earlier_jobs_ = rules.queued.size() > 0;
  co_await needs_.examine(std::move(candidates.packs));
}

// A check has rebuilt these, or another collection has heard that they were hollowed and did not live to say
// so.
Task<> Collection::reenter(const ObjectSet& outdated) {
  if (outdated.size() == 0) co_return;
  const Described described = co_await answer_describe(parts_.bucket, {outdated.encode()});
  for (const auto& [pack, description] : described.packs) {
    if (PackFacts* facts = ledger_.table.find(pack)) {
      *facts = description.facts;
      facts->serial = pack.serial;
    }
  }
}

Task<> Collection::take_stock(const CondemnedObjects& condemned_before) {
  ObjectSet known = needs_.objects();
  ObjectSet dead = needs_.candidates();
  dead -= known;
  known += dead;
  const Timestamp time = runtime().wall_time();
  if (settings_.kind == kListing || known.size() <= kObjectsAlwaysListed ||
      std::chrono::abs(time - ledger_.root.listed_at) >= kListAllEvery) {
    co_await stock_.list_all(known);
    ledger_.root.timeline_bytes = stock_.timeline_bytes();
    if (!stock_.has_more()) ledger_.root.listed_at = time;
  } else {
    co_await stock_.list_around(condemned_before.spared(stock_.unneeded(known, open_)), known);
  }
  has_more_ = has_more_ || stock_.has_more();
  co_await reenter(stock_.rewritten());
  co_await ask_open_objects();  // A node may have started since.
  held_ = co_await hold();
  doomed_ = stock_.unneeded(known, open_);
  doomed_ -= held_;
  garbage_ = co_await stock_.find(doomed_, condemned_before.spared(doomed_));
  dead -= held_;
  doomed_ += dead;
  for (const uint64_t writer : dead.writers()) {
    for (const PackId pack : dead.of_writer(writer)) {
      const PackFacts& facts = *ledger_.table.find(pack);
      garbage_.push_back({pack, true, facts.size, facts.version});
    }
  }
}

// It also notes that the candidates have been examined.
std::vector<HollowJob> Collection::plan_hollowing() {
  std::vector<HollowJob> jobs;
  if (!needs_.is_exact()) return jobs;
  ObjectSet packs = needs_.of_candidates().partly_needed_packs();
  packs &= needs_.candidates();
  packs -= held_;
  for (const uint64_t writer : packs.writers()) {
    for (const PackId pack : packs.of_writer(writer)) {
      const Cells& cells = *needs_.of_candidates().cells(pack);
      PackFacts& facts = *ledger_.table.find(pack);
      const double share = static_cast<double>(cells.count()) / std::max<uint32_t>(facts.held, 1);
      note_examined(facts, ledger_.table.named(pack), share, settings_.economy);
      if (facts.pays)
        jobs.push_back({pack, facts.version, facts.size, share, encode_bitmap(cells.bitmap()),
                        settings_.counts_on_upkeep_node, forgotten_});
    }
  }
  return jobs;
}

Task<> Collection::sweep(Roots roots, const CondemnedObjects& condemned_before) {
  doing_ = "condemning";
  ObjectSet to_hollow;
  for (const HollowJob& job : co_await offload(Pool::kCompute, [&] { return plan_hollowing(); }))
    to_hollow.add(job.pack);
  ObjectSet condemning = doomed_;
  condemning += to_hollow;
  co_await condemned_.add(std::move(condemning));
  ObjectSet kept = co_await load_packs_with_kept_versions(parts_.kv);
  if (settings_.kind != kWithoutUploads) {  // A hollowing's note may have landed on top.
    co_await for_each_object(ObjectSet(kept) -= doomed_, kGroupsAtOnce, [&](PackId pack) -> Task<> {
      if (!co_await has_kept_note(parts_.bucket.store, pack))
        co_await write_kept_note(parts_.bucket.store, pack);
    });
  }
  std::vector<std::string> keys = co_await stock_.find_superseded(std::move(kept), report_);
  if (!garbage_.empty() || to_hollow.size() > 0) {
    // From here on no commit can begin to need any of those. Some may have begun since the first mark.
    const uint64_t lost = needs_.lost().size();
    roots = co_await current_roots();
    co_await needs_.mark_again(roots);
    if (needs_.lost().size() > lost)
      throw Error(ErrorCode::kDamaged, "nothing was collected, as an object was lost meanwhile: try again");
    const ObjectSet needed = needs_.objects();
    std::erase_if(garbage_, [&](const StoredObject& object) { return needed.contains(object.id); });
    doomed_ -= needed;
  }
  if (settings_.kind == kWithoutUploads) {
    co_await confirm_ownership(parts_.kv, parts_.bucket);
    co_await ledger_.fence();
  } else {
    co_await secure_roots(parts_.kv, parts_.bucket, roots, helpers_);
    if (!garbage_.empty() || to_hollow.size() > 0) co_await ledger_.save_new_sheets();
  }

  doing_ = "sweeping";
  if (settings_.kind != kWithoutUploads) co_await choose_what_to_forget();
  std::vector<HollowJob> jobs = co_await offload(Pool::kCompute, [&] { return plan_hollowing(); });
  std::erase_if(jobs, [&](const HollowJob& job) { return !to_hollow.contains(job.pack); });
  co_await dispatcher_.hand_out(std::move(jobs));
  for (const StoredObject& object : garbage_) {
    keys.push_back(object.key());
    if (!object.is_pack || !condemned_before.contains(object.id)) continue;
    if (object.version < kMaxPackVersion) keys.push_back(pack_key(object.id, object.version + 1));
    keys.push_back(hollow_note_key(object.id));
  }
  if (!keys.empty()) co_await parts_.bucket.store.remove(std::move(keys));
  report_totals();
  co_await offload(Pool::kCompute, [&] { forget_dead(ledger_.table, doomed_, needs_.candidates()); });
}

// Forgetting voids the jobs that wait, so it is put off while any do. But a later collection finds no pack
// doomed whose writer has nothing left.
Task<> Collection::choose_what_to_forget() {
  ObjectSet spent = co_await find_allotted(parts_.kv, doomed_);
  if (spent.size() == 0) co_return;
  const std::vector<uint64_t> lasting = needs_.objects().writers();
  const auto lasts = [&](uint64_t writer) { return std::ranges::count(lasting, writer) > 0; };
  if (met_earlier_jobs_ && spent.size() < kMostSpentPacks && std::ranges::all_of(spent.writers(), lasts))
    co_return;
  forgotten_ = co_await begin_forgetting(parts_.kv, forgotten_);
  to_forget_ = std::move(spent);
}

// Retiring any writer is safe. Those that are retired here have nothing left that a commit could want.
Task<> Collection::tidy(const Roots& roots, std::set<uint64_t> enrolled, CollectorStatus& status) {
  Kv& kv = parts_.kv;
  const ObjectSet needed = needs_.objects();
  auto damage = co_await load_damage(kv);
  if (settings_.kind == kOrdered) {
    doing_ = "hollowing half-dead packs";
    co_await dispatcher_.wait_until_hollowed();
    // A pack that was already being hollowed has kept what an earlier collection needed of it.
    has_more_ = has_more_ || (met_earlier_jobs_ && dispatcher_.pending().size() == 0);
    co_await reenter(dispatcher_.outdated());
  } else if (settings_.kind == kRoutine) {
    co_await dispatcher_.scrub(settings_.scrub_share, status);
  }
  dispatcher_.note_scrubbed(status);
  std::set<PackId> suspects = to_check_;
  if (stock_.has_listed_all()) {
    ObjectSet expected = needed;
    expected -= needs_.unread();
    for (const auto& [object, known] : damage) {
      if (is_of_a_missing_object(known) || stock_.listed().contains(object)) expected.remove(object);
    }
    co_await record_damage(co_await compare_listing(std::move(expected)));
    status.listed_until = marked_at_;
  }
  for (const uint64_t writer : needs_.unrecorded().writers()) {
    for (const PackId pack : needs_.unrecorded().of_writer(writer)) suspects.insert(pack);
  }
  for (const PackId pack : suspects) {
    if (needed.contains(pack) && status.suspects.size() < CollectorStatus::kMostSuspects)
      status.suspects.insert(pack);
  }
  co_await parallel_for(
      2, 2, [&](size_t part) { return part == 0 ? ledger_.save() : prune_catalogues(parts_.bucket, roots); });

  for (const ObjectSet* objects : {&needed, &stock_.listed()}) {
    for (const uint64_t writer : objects->writers()) enrolled.erase(writer);
  }
  for (const OpenObjects& node : open_) enrolled.erase(node.first.writer);
  if (stock_.has_listed_all()) co_await condemned_.retire({enrolled.begin(), enrolled.end()});
  co_await drop_allotments(kv, to_forget_);
  for (const auto& [object, what] : damage) {
    if (!needed.contains(object)) co_await clear_damage(kv, object);
  }
}

// Thinning then waits for a check, which a routine collection begins at once.
Task<> Collection::record_damage(std::map<PackId, Damage> found) {
  if (found.empty()) co_return;
  const auto alone = co_await recording_.acquire();
  co_await ledger_.fence();  // Or another collection may have swept them.
  for (auto& [id, damage] : found) {
    if (!damage.stand_ins.empty()) to_check_.insert(id);
    co_await save_damage(parts_.kv, id, std::move(damage), {});
  }
}

// A listing may be late, so the store is asked about each object that it lacks, or shows with another size.
Task<std::map<PackId, Damage>> Collection::compare_listing(ObjectSet expected) {
  std::map<PackId, Damage> found;
  for (const PackId id : co_await stock_.find_missing(expected)) {
    const std::string key = ledger_.table.find(id) != nullptr ? pack_key(id) : timeline_key(id);
    found[id] = {key, fmt::format("{} is missing from the store", key)};
  }
  expected &= stock_.resized();
  for (const auto& [pack, why] : co_await answer_verify(parts_.bucket, {expected.encode()})) {
    found[pack] = {pack_key(pack), why};
    expected.remove(pack);
  }
  co_await reenter(expected);  // Healing has stored their last version again.
  co_return found;
}

void Collection::report_totals() {
  report_.stored_bytes = ledger_.root.timeline_bytes;
  ledger_.table.for_each(
      [&](PackId, const PackFacts& facts, uint32_t, bool) { report_.stored_bytes += facts.size; });
  report_.shares = needs_.shares_of(report_.stored_bytes);
  report_.downloaded_bytes += needs_.downloaded_bytes();
  report_.live_objects = needs_.objects().size();
  for (const StoredObject& object : garbage_) {
    report_.deleted_objects += object.size > 0 ? 1 : 0;
    report_.deleted_bytes += object.size;
  }
}

Task<ObjectSet> Collection::hold() {
  ObjectSet drawn = stock_.listed();
  drawn += needs_.objects();
  drawn += needs_.candidates();
  for (const OpenObjects& node : open_) drawn.add_before(node.first);
  // A listing may not show what a process stored last, before it ended.
  const CondemnedObjects& condemned = condemned_.objects();
  for (const uint64_t writer : condemned.enrolled) {
    if (std::ranges::count(open_, writer, [](const OpenObjects& node) { return node.first.writer; }) == 0)
      drawn.add({writer, kObjectsOfWriter});
  }
  const EarlierVersions earlier = co_await find_earlier_versions(parts_, ledger_.table, needs_);
  ObjectSet lost = needs_.lost();
  lost += earlier.away;
  HoldRequest request{lost, drawn, {}, settings_.accepted_losses, settings_.kind == kDryRun};
  for (const uint64_t writer : drawn.writers()) {
    if (!condemned.enrolled.contains(writer)) request.always.add_before({writer, kObjectsOfWriter + 1});
  }
  report_.lost = lost.encode();
  ObjectSet held = co_await renew_hold(parts_.kv, std::move(request));
  if (held.size() == 0) co_return earlier.bases;
  report_.problems.push_back(fmt::format(
      "all that is older than {} is kept until that is put back, no point needs it, or it is given up with "
      "`varve gc --accept-loss`",
      format_count(lost.size(), "lost object")));
  co_return held += earlier.bases;
}

Task<> Collection::ask_open_objects() {
  const std::vector<Address> nodes = parts_.directory.addresses();
  live_nodes_.clear();
  co_await parallel_for(nodes.size(), nodes.size(), [&](size_t index) -> Task<> {
    try {
      OpenObjects open = co_await parts_.rpc.call(nodes[index], OpenObjectsRequest{}, 2s);
      open_.push_back(std::move(open));
      live_nodes_.push_back(nodes[index]);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): what it has open counts as orphans, safely.
    }
  });
  std::ranges::sort(live_nodes_);
  helpers_ = Helpers(cluster_, live_nodes_);
}

// Returns what must stay of the group's history, once the records of damage name what must stay besides.
Task<Retention> Collection::look_at_plan(const GroupInfo& group, Looks& looks) {
  const Thinned planned = co_await ask_to_thin(cluster_, group.name, {.dry_run = true, .only_plans = true});
  LastLook look = co_await looks.take(group, planned.plan);
  co_await record_damage(std::move(look.damage));
  if (look.to_keep != planned.plan) {
    report_.problems.push_back(
        fmt::format("{} keeps more history than its retention asks for, until its points have been read back",
                    group.name));
  }
  co_return std::move(look.to_keep);
}

// Thinning drops the history that a checkpoint without a fallback needs, unless it has been linked.
// A dry run stops at a lost page too, since `gc --accept-loss` gives up only what a dry run shows.
Task<> Collection::link_before_thinning(const GroupInfo& group) {
  ObjectSet given_up = co_await load_given_up(parts_.kv);
  given_up += settings_.accepted_losses;
  const Linking linking = co_await link_old_checkpoints(parts_, cluster_, group.name, std::move(given_up),
                                                        settings_.kind == kDryRun);
  if (linking == Linking::kPageIsLost)
    throw Error(
        ErrorCode::kDamaged,
        "a page of its timeline is lost: put that object back, or give it up with `varve gc --accept-loss`");
}

Task<bool> Collection::can_thinning_wait(const GroupInfo& group) {
  if (settings_.kind != kRoutine || group.policy.keep.empty()) co_return false;
  const auto record = co_await load<CatalogueRecord>(parts_.kv, catalogue_key(group.name));
  const Timestamp all_since = record.value.catalogue.timeline.all_since;
  co_return !is_thinning_due(group.policy.keep_all, all_since, parts_.logs.cluster_time());
}

// A group that cannot be thinned now only keeps more than it must.
Task<std::map<GroupId, Timeline>> Collection::thin(uint32_t era) {
  // A tier keeps one point of each period, which cannot be chosen while it is not known what a loss spoils.
  bool awaits_check = false;
  const auto known = co_await load_damage(parts_.kv);
  for (const auto& [object, damage] : known) awaits_check = awaits_check || !damage.is_checked;
  const auto groups = co_await load_all<GroupInfo>(parts_.kv, group_key(""));
  const std::set<GroupId> linked_before = co_await load_linked_groups(parts_.kv, era);
  std::set<GroupId> linked;
  std::map<GroupId, Timeline> thinned;
  Looks looks(parts_, cluster_, upkeep_, ledger_.table.packs(), settings_.kind == kRoutine);
  const size_t at_once = std::max(kGroupsAtOnce, Looks::kMostAtOnce * parts_.directory.nodes().all().size());
  co_await parallel_for(groups.size(), at_once, [&](size_t index) -> Task<> {
    const GroupInfo& group = groups[index];
    if (linked_before.contains(group.id)) linked.insert(group.id);
    try {
      if (co_await can_thinning_wait(group)) co_return;
      if (awaits_check && !group.policy.keep.empty())
        throw Error(
            ErrorCode::kDamaged,
            "an object is damaged or missing, and `varve check` has yet to find which points that spoils");
      co_await cluster_.locate(group.name, kLeaderPatience);
      ThinRequest request{.dry_run = settings_.kind == kDryRun};
      if (!linked.contains(group.id)) {
        co_await link_before_thinning(group);
        linked.insert(group.id);
      }
      if (!request.dry_run && !group.policy.keep.empty() && parts_.options.takes_last_look)
        request.at_least = co_await look_at_plan(group, looks);
      thinned[group.id] = (co_await ask_to_thin(cluster_, group.name, std::move(request))).timeline.value();
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kNotFound)
        report_.problems.push_back(
            fmt::format("retention was not applied to {}: {}", group.name, error.what()));
    }
  });
  if (settings_.kind != kDryRun && linked != linked_before)
    co_await save_linked_groups(parts_.kv, era, std::move(linked));
  co_return thinned;
}

}  // namespace varve
