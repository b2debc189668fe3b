#include "node/collect/collector.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "node/collect/adoption.h"
#include "node/collect/cluster_check.h"
#include "node/collect/collection.h"
#include "node/collect/damage.h"
#include "node/collect/jobs.h"
#include "node/collect/journal_census.h"
#include "node/collect/ledger_store.h"
#include "node/collect/locker.h"
#include "node/collect/lost_commits.h"
#include "node/collect/mark.h"
#include "node/collect/move_to_mirror.h"
#include "node/collect/overtaken.h"
#include "node/collect/pace.h"
#include "node/collect/pack_queue.h"
#include "node/collect/read_back.h"
#include "node/collect/scrub_pass.h"
#include "node/collect/stray_upkeep.h"
#include "node/collect/trace.h"
#include "node/collect/turn.h"

namespace varve {
namespace {

constexpr std::string_view kStatusKey = "collection/status";

constexpr Duration kLeastPause = 3s;
constexpr int kMostAttempts = 4;
constexpr int kPausesPutOff = 3;
constexpr Duration kAskForRulesEvery = 10min;

constexpr size_t kTrialUpload = 256 * kKiB;
constexpr size_t kMaxProblemsKept = 20;
constexpr size_t kRoomForMarks = 3 * kCostOfLongMark;

Collector::Parts reading_from(ObjectStore& store, const Collector::Parts& parts) {
  const Bucket bucket{store, parts.bucket.key};
  return {parts.self, parts.kv,   parts.directory, parts.logs,   parts.journal,
          bucket,     parts.link, parts.rpc,       parts.server, parts.options};
}

struct Findings {
  bool met_damage = false;
  std::set<PackId> suspects;
};

// Of the totals, those of `later` stand.
CollectReport& operator+=(CollectReport& report, CollectReport later) {
  for (const auto count :
       {&CollectReport::deleted_objects, &CollectReport::deleted_bytes, &CollectReport::hollowed_packs,
        &CollectReport::hollowed_bytes, &CollectReport::uploaded_bytes, &CollectReport::downloaded_bytes})
    later.*count += report.*count;
  later.deleted_groups.insert(later.deleted_groups.end(), report.deleted_groups.begin(),
                              report.deleted_groups.end());
  return report = std::move(later);
}

class NodeCollector : public Collector {
 public:
  explicit NodeCollector(const Parts& parts)
      : parts_(reading_from(parts.link.store(Purpose::kOrdered), parts)),
        routine_(reading_from(parts.link.store(Purpose::kRoutine), parts)),
        cluster_(parts_.rpc, {parts_.directory.address_of(parts_.self)}),
        pins_(parts_.kv),
        condemned_(parts_.kv),
        upkeep_(parts_.rpc, parts_.bucket, parts_.options.upkeep_node, &parts_.kv),
        pack_queue_(routine_, condemned_, upkeep_) {
    RpcServer& server = parts_.server;
    server.handle<CollectRequest>({Role::kAdmin}, [this](const Identity&, CollectRequest request) {
      return collections_.follow(request.token,
                                 [this, request](std::string& doing) { return collect_now(request, doing); });
    });
    server.handle<CheckRequest>({Role::kAdmin, Role::kOperator, Role::kNode},
                                [this](const Identity& caller, const CheckRequest& request) {
                                  return checks_.follow(
                                      request.token,
                                      std::bind_front(&NodeCollector::check, this, request, caller.role));
                                });
    serve_census(parts_.journal, server);
    server.handle<AdoptRequest>({Role::kAdmin}, [this](const Identity&, AdoptRequest request) {
      return adoptions_.follow(request.token, [this, request](std::string& doing) {
        return adopt_bucket(parts_, request, doing);
      });
    });
    server.handle<CollectorStatusRequest>(
        kViewersAndUp, [this](Identity, CollectorStatusRequest) -> Task<CollectorStatus> {
          CollectorStatus status = co_await load_collector_status(parts_.kv);
          status.lifecycle_rules = lifecycle_rules_;
          co_return status;
        });
    server.handle<MarkRequest>({Role::kNode}, [this](Identity, MarkRequest request) -> Task<Marked> {
      const auto room = co_await marking_.acquire(cost_of_marking(request.timeline));
      co_return co_await answer_mark(parts_.bucket, std::move(request));
    });
    server.handle<SheetsRequest>({Role::kNode}, [this](Identity, SheetsRequest request) -> Task<Sheeted> {
      const auto room = co_await marking_.acquire(cost_of_marking(request.timeline));
      co_return co_await answer_sheets(routine_.bucket, std::move(request));
    });
    server.handle<DescribeRequest>({Role::kNode},
                                   [this](Identity, DescribeRequest request) -> Task<Described> {
                                     const auto room = co_await marking_.acquire(kCostOfLongMark);
                                     co_return co_await answer_describe(routine_.bucket, std::move(request));
                                   });
    server.handle<PackQueueRequest>({Role::kNode},
                                    [this](Identity, PackQueueRequest request) -> Task<PackQueueState> {
                                      co_return pack_queue_.answer(std::move(request));
                                    });
    server.handle<TraceRequest>({Role::kNode}, [this](Identity, TraceRequest request) -> Task<Traced> {
      const auto room =
          co_await marking_.acquire(kRoomForMarks / kTraceSlots * trace_slots(ObjectSet(request.packs)));
      co_return co_await answer_trace(routine_.bucket, parts_.options.read_memory, std::move(request));
    });
    server.handle<SecureCatalogueRequest>(
        {Role::kNode}, [this](const Identity&, SecureCatalogueRequest request) {
          return mend_catalogue(parts_.kv, parts_.bucket, std::move(request.group));
        });
    server.handle<VerifyPacksRequest>(
        {Role::kNode}, [this](Identity, VerifyPacksRequest request) -> Task<VerifyPacksRequest::Reply> {
          const auto alone = co_await reading_.acquire();
          co_return co_await answer_verify(parts_.bucket, std::move(request));
        });
    server.handle<ReadBackRequest>({Role::kNode}, [this](Identity, ReadBackRequest request) -> Task<bool> {
      const auto alone = co_await reading_.acquire();
      co_return co_await answer_read_back(parts_.bucket, parts_.options.read_memory, std::move(request));
    });
    const auto look = [this](const Identity&, auto request) { return looker_.serve(std::move(request)); };
    server.handle<OpenLooksRequest>({Role::kNode}, look);
    server.handle<LastLookRequest>({Role::kNode}, look);
    server.handle<FindIntactRequest>({Role::kNode}, look);
    server.handle<SalvageRequest>({Role::kNode}, [this](const Identity&, SalvageRequest request) {
      return parts_.journal.salvage(request.group, request.from, std::min(request.max_bytes, 16 * kMiB));
    });
    tasks_.spawn(end_abandoned_moves(parts_));
    tasks_.spawn(repeat("asking the upkeep node again", 1s, [this] { return withdraw_upkeep_trouble(); }));
    tasks_.spawn(repeat("dropping stale pins", kPinLifetime / 5, [this] { return pins_.reap(); }));
    tasks_.spawn(repeat("reading the bucket's lifecycle rules", kAskForRulesEvery, [this]() -> Task<> {
      lifecycle_rules_ = (co_await parts_.bucket.store.lifecycle_rules()).harmful;
    }));
    if (parts_.options.versions != nullptr)
      locker_.emplace(routine_, *parts_.options.versions, std::bind_front(&NodeCollector::in_turn, this));
    if (parts_.options.automatic)
      tasks_.spawn(repeat("collecting", 1s, [this] { return collect_when_due(); }));
  }

 private:
  Task<Versioned<CollectorStatus>> load_status() {
    return load<CollectorStatus>(parts_.kv, std::string(kStatusKey));
  }

  Task<> in_turn(std::function<Task<>()> work) {
    const auto alone = co_await collecting_.acquire();
    co_await turn_.take();
    co_await turn_.use(std::move(work));
  }

  // Only its first try is hurried, or two people could take the turn from each other for ever.
  Task<> in_turn_for_person(std::function<Task<>()> work) {
    const auto alone = co_await collecting_.acquire();
    co_await turn_.take(Turn::kLapsesForPeople);
    while (!co_await turn_.use_until_lost(work)) co_await turn_.take();
  }

  // It never waits for another node, since a person's collection would queue behind it.
  Task<bool> if_turn_is_free(std::function<Task<>()> work) {
    const auto alone = co_await collecting_.acquire();
    if (!co_await turn_.try_to_take()) co_return false;
    co_return co_await turn_.use_until_lost(std::move(work));
  }

  // Until it has a group, a cluster leaves an empty bucket alone: that may be meant for another site.
  Task<bool> has_yet_to_claim_bucket() {
    const Owner owner = (co_await load_owner(parts_.kv)).value;
    if (owner.has_had_bucket() || !(co_await parts_.kv.list(group_key(""))).entries.empty()) co_return false;
    if (co_await read_label(parts_.bucket, 0)) co_return false;
    co_return co_await is_our_bucket(parts_.kv, parts_.bucket, owner);
  }

  Task<CheckReport> check(CheckRequest request, Role asked_by, std::string& doing) {
    if (co_await has_yet_to_claim_bucket()) {
      if (!request.group.empty()) throw Error(ErrorCode::kNotFound, "there is no group {}", request.group);
      co_return CheckReport{};
    }
    if (asked_by != Role::kNode) {
      co_await confirm_ownership(parts_.kv, parts_.bucket);
      co_await give_up_lost_commits(parts_, request.group);
    }
    co_return co_await check_and_heal(parts_, cluster_, request.group, request.read_data, request.suspects,
                                      doing);
  }

  Task<CollectReport> collect_now(CollectRequest request, std::string& doing) {
    CollectReport report;
    if (co_await has_yet_to_claim_bucket()) co_return report;
    CollectorStatus status = (co_await load_status()).value;
    Collection::Settings settings{.kind = Collection::Kind::kOrdered,
                                  .accepted_losses = ObjectSet(request.accepted_losses)};
    if (request.dry_run) {
      settings.kind = Collection::Kind::kDryRun;
      Collection collection(parts_, cluster_, condemned_, upkeep_, settings, doing);
      co_return co_await collection.run(status);
    }
    std::optional<Error> failure;
    try {
      do {
        CollectReport later = co_await make_room_and_collect(settings, status, doing);
        report += std::move(later);
      } while (status.has_more && status.last_report.deleted_bytes + status.last_report.hollowed_bytes > 0);
    } catch (const Error& error) {
      note_failure(status, error);
      failure = error;
    }
    co_await save(std::move(status));
    co_await hear_of_last();
    if (failure) throw Error(*failure);
    co_return report;
  }

  // A bucket that is over its quota still deletes.
  Task<CollectReport> make_room_and_collect(Collection::Settings settings, CollectorStatus& status,
                                            std::string& doing) {
    std::optional<Error> refusal;
    try {
      co_return co_await collect_in_the_end(settings, status, doing);
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kDamaged) throw;
      refusal = error;
    }
    if (!co_await refuses_uploads()) throw Error(*refusal);
    CollectReport report;
    {
      Collection collection(parts_, cluster_, condemned_, upkeep_, {Collection::Kind::kWithoutUploads, false},
                            doing);
      report = co_await collection.run(status);
    }
    spdlog::warn("the bucket takes no uploads; {} were freed without any", format_size(report.deleted_bytes));
    if (co_await refuses_uploads())
      throw Error(refusal->code(), "the bucket takes no uploads, so only deleted groups can be freed: {}",
                  refusal->what());
    // Its ledger still has what was just deleted.
    CollectReport whole = co_await collect(settings, status, doing);
    whole.deleted_objects = std::max(whole.deleted_objects, report.deleted_objects);
    whole.deleted_bytes = std::max(whole.deleted_bytes, report.deleted_bytes);
    co_return whole;
  }

  // A node that has lost its turn in a pause may end its collection under this one before it notices.
  Task<CollectReport> collect_in_the_end(Collection::Settings settings, CollectorStatus& status,
                                         std::string& doing) {
    for (int attempt = 1;; ++attempt) {
      try {
        co_return co_await collect(settings, status, doing);
      } catch (const Overtaken&) {
        if (settings.kind != Collection::Kind::kOrdered || attempt == kMostAttempts) throw;
      }
    }
  }

  // The next ledger that is saved deletes what this leaves.
  Task<bool> refuses_uploads() {
    const uint32_t era = co_await confirm_ownership(parts_.kv, parts_.bucket);
    try {
      co_await parts_.bucket.store.put(new_ledger_key(ledger_batch(era, {})),
                                       {Bytes(std::string(kTrialUpload, ' '))}, Urgency::kMetadata);
    } catch (const Error&) {
      co_return true;
    }
    co_return false;
  }

  // Whether thinning would choose a period's point among moments whose objects no listing has looked for.
  Task<bool> would_thin_unlisted(Timestamp listed_until) {
    const Timestamp time = parts_.logs.cluster_time();
    for (const auto& [name, group] : std::map(parts_.directory.groups().all())) {
      const Timestamp oldest_kept = time - group.policy.keep_all;
      if (group.policy.keep.empty() || (oldest_kept <= listed_until && listed_until <= time)) continue;
      const auto record = co_await load<CatalogueRecord>(parts_.kv, catalogue_key(name));
      if (record.value.catalogue.state.first_point.value_or(time) < oldest_kept) co_return true;
    }
    co_return false;
  }

  Task<CollectReport> collect(Collection::Settings settings, CollectorStatus& status, std::string& doing) {
    const Instant began = now();
    const Parts& parts = settings.kind == Collection::Kind::kRoutine ? routine_ : parts_;
    CollectReport report;
    if (co_await would_thin_unlisted(status.listed_until)) {
      Collection listing(parts, cluster_, condemned_, upkeep_,
                         {Collection::Kind::kListing, false, 0, settings.accepted_losses}, doing);
      report = co_await listing.run(status);
    }
    Collection collection(parts, cluster_, condemned_, upkeep_, settings, doing);
    CollectReport later = co_await collection.run(status);
    report += std::move(later);
    co_await collect_strays(parts.kv, parts.bucket);
    co_await upkeep_.is_usable();  // Other nodes may have done all the jobs, and met its trouble alone.
    status.last_collection = runtime().wall_time();
    status.last_report = report;
    status.last_report.problems.resize(std::min(report.problems.size(), kMaxProblemsKept));
    status.trouble.clear();
    status.upkeep_node_trouble = upkeep_.trouble();
    reported_probe_ = upkeep_.has_failed_probe() ? upkeep_.trouble() : "";
    status.failing_since.reset();
    status.took = now() - began;
    status.has_more = collection.has_more();
    if (settings.looks_inside_packs) {
      status.last_look_inside = runtime().wall_time() - status.took;
      status.looked_at_bytes = collection.looked_at_bytes();
    }
    spdlog::info(
        "collected in {}: {} stored, {} deleted, {} freed inside packs for {} of uploads, {} looked into",
        format_rough_duration(status.took), format_size(report.stored_bytes),
        format_size(report.deleted_bytes), format_size(report.hollowed_bytes),
        format_size(report.uploaded_bytes), format_size(collection.looked_at_bytes()));
    co_return report;
  }

  // The next collection may be an hour away.
  Task<> withdraw_upkeep_trouble() {
    if (reported_probe_.empty() || !co_await upkeep_.is_usable()) co_return;
    auto status = co_await load_status();
    const bool is_ours = std::exchange(status.value.upkeep_node_trouble, {}) == reported_probe_;
    if (!is_ours || co_await replace(parts_.kv, std::string(kStatusKey), status.revision, status.value))
      reported_probe_.clear();
  }

  static void note_failure(CollectorStatus& status, const Error& error) {
    spdlog::warn("collecting: {}", error.what());
    status.trouble = error.what();
    if (!status.failing_since) status.failing_since = runtime().wall_time();
  }

  Task<> save(CollectorStatus status) {
    co_await parts_.kv.commit({.changes = {{std::string(kStatusKey), encode(status)}}});
  }

  Duration period() {
    Duration period = kLongestCollectionPeriod;
    for (const auto& [name, group] : parts_.directory.groups().all())
      period = std::min(period, collection_period(group.policy.keep_all));
    return period;
  }

  // Garbage piles up while a collection runs too, so its time counts toward the period.
  Duration pause_after(Duration took) { return std::max({period() - took, took / 4, kLeastPause}); }

  // A failure shows until a collection succeeds, so the next comes soon, and then ever more slowly.
  Duration pause_after(const CollectorStatus& last) {
    const Duration usual = last.has_more || !last.suspects.empty() ? kLeastPause : pause_after(last.took);
    if (!last.failing_since) return usual;
    return std::clamp<Duration>((runtime().wall_time() - *last.failing_since) / 4, kLeastPause, usual);
  }

  // Only routine collections scrub and heal, so `varve gc` puts them off for a while at most.
  bool is_due() {
    return now() >= last_seen_ + pause_after(last_.value) ||
           now() >= routine_seen_ + kPausesPutOff * (pause_after(last_.value.took) + last_.value.took);
  }

  // Each node counts from when it saw the last collection end, so no clocks are compared.
  Task<> collect_when_due() {
    if (pack_queue_.take_alarm()) co_await heal({.met_damage = true});  // While the journals may have it.
    if (!is_due()) co_return;
    co_await hear_of_last();
    if (!is_due()) co_return;
    std::optional<Findings> findings;
    const bool had_turn = co_await if_turn_is_free([&]() -> Task<> {
      co_await hear_of_last();
      if (is_due()) findings = co_await collect_routinely(last_.value);
    });
    if (!had_turn) co_return;
    co_await hear_of_last();
    if (findings) co_await heal(*std::move(findings));
    co_await hear_of_last();
    last_seen_ = now();
  }

  Task<> hear_of_last() {
    const Versioned<CollectorStatus> heard = co_await load_status();
    if (heard.revision != last_.revision) last_seen_ = now();
    if (heard.value.routines != last_.value.routines) routine_seen_ = now();
    last_ = heard;
  }

  Task<Findings> collect_routinely(CollectorStatus status) {
    const Timestamp time = runtime().wall_time();
    const Duration since_look = std::chrono::abs(time - status.last_look_inside) + 1ms;
    Collection::Settings settings{.economy = {parts_.options.prices}};
    for (const auto& [name, group] : parts_.directory.groups().all())
      settings.economy.allow_for(group.policy);
    settings.counts_on_upkeep_node = co_await upkeep_.is_usable();
    if (settings.counts_on_upkeep_node) settings.economy.prices.download = 0;
    settings.looks_inside_packs =
        settings.counts_on_upkeep_node ||
        to_seconds(since_look) * download_budget(parts_.options.uplink, parts_.options.prices) >=
            static_cast<double>(status.looked_at_bytes);
    const Duration since_scrub = std::max<Duration>(pause_after(status) + status.took, now() - routine_seen_);
    settings.scrub_share = std::min(to_seconds(since_scrub) / to_seconds(kScrubCycle), 1.0);
    settings.scrubs_timeline = [after = status.timelines_scrubbed_at.value_or(time), time](GroupId group) {
      return is_timelines_turn(group, after, time);
    };
    ++status.routines;
    std::string doing;
    Findings findings;
    try {
      co_await make_room_and_collect(settings, status, doing);
      status.timelines_scrubbed_at = time;
    } catch (const Error& error) {
      note_failure(status, error);
      findings.met_damage = error.code() == ErrorCode::kDamaged;
    }
    findings.suspects = status.suspects;
    co_await save(std::move(status));
    co_return findings;
  }

  // Healing may wait long for hosts, so it does not keep the turn from `varve gc`. It only puts off the other
  // nodes' routine collections, which would each find the same damage.
  Task<> heal(Findings findings) {
    std::set<std::string> groups = {""};
    if (!findings.met_damage && findings.suspects.empty()) groups = co_await load_unhealed_groups(parts_.kv);
    if (groups.empty()) co_return;
    Scope putting_off;
    putting_off.spawn(repeat("healing", pause_after(last_.value) / 2, [this]() -> Task<> {
      auto status = co_await load_status();
      ++status.value.routines;
      co_await replace(parts_.kv, std::string(kStatusKey), status.revision, status.value);
    }));
    std::string doing;
    for (const std::string& group : groups)
      co_await check_and_heal(routine_, cluster_, group, false, findings.suspects, doing);
    putting_off.cancel();
    co_await clear_suspects(std::move(findings.suspects));
  }

  // Only once a check has ended, and so has put on record what it found of them.
  Task<> clear_suspects(std::set<PackId> checked) {
    while (!checked.empty()) {
      auto status = co_await load_status();
      std::erase_if(status.value.suspects, [&](PackId pack) { return checked.contains(pack); });
      if (co_await replace(parts_.kv, std::string(kStatusKey), status.revision, status.value)) co_return;
    }
  }

  Parts parts_;  // For what a person has asked for.
  Parts routine_;
  ClusterClient cluster_;
  PinReaper pins_;
  Condemned condemned_;
  UpkeepClient upkeep_;
  std::string reported_probe_;  // The failed one that this node's last collection has put in the status.
  PackQueue pack_queue_;
  Looker looker_{parts_.bucket, routine_.bucket, parts_.options.read_memory, &cluster_};
  std::vector<std::string> lifecycle_rules_;
  Semaphore collecting_{1};
  Turn turn_{parts_.kv, "collection/turn", parts_.self};
  Semaphore marking_{kRoomForMarks};
  Semaphore reading_{1};
  Versioned<CollectorStatus> last_;
  Instant last_seen_ = now();
  Instant routine_seen_ = now();
  Jobs<CollectReport> collections_{std::bind_front(&NodeCollector::in_turn_for_person, this)};
  Jobs<CheckReport> checks_;
  Jobs<AdoptReport> adoptions_;
  std::optional<Locker> locker_;
  Scope tasks_;
};

}  // namespace

std::unique_ptr<Collector> Collector::start(Parts parts) { return std::make_unique<NodeCollector>(parts); }

Task<CollectorStatus> load_collector_status(Kv& kv) {
  CollectorStatus status = (co_await load<CollectorStatus>(kv, std::string(kStatusKey))).value;
  for (auto& [pack, damage] : co_await load_damage(kv)) status.damage.push_back(std::move(damage));
  status.locks = co_await load_lock_status(kv);
  co_return status;
}

}  // namespace varve
