#include "node/mirror/service.h"

#include <spdlog/spdlog.h>

#include "node/mirror/scrub.h"
#include "node/mirror/strays.h"
#include "node/mirror/sweep.h"
#include "stored/catalogue/envelope.h"
#include "stored/catalogue/kept_catalogues.h"
#include "stored/catalogue/skipping.h"

namespace varve::mirror {
namespace {

constexpr size_t kGroupsAtOnce = 32;
constexpr int kMaxAttempts = 8;
constexpr int kAuditsInDelay = 3;
constexpr Duration kLongestAuditPeriod = 24h;
constexpr Duration kAuditRetry = 1h;
constexpr Duration kLongestRest = 5min;
constexpr Duration kLookForStraysEvery = 1min;

class ReadOnly : public ReadingStore {
 public:
  explicit ReadOnly(ObjectStore& store) : store_(store) {}
  Task<std::vector<ListedObject>> list(std::string prefix) override { return store_.list(std::move(prefix)); }

 private:
  Task<std::optional<Bytes>> read(ReadObjectRequest request) override {
    return read_object(store_, std::move(request));
  }

  ObjectStore& store_;
};

Task<std::optional<Catalogue>> read_version(Bucket bucket, std::string group, uint64_t sequence) {
  const std::string key = catalogue_series(bucket, group).key_of(sequence);
  try {
    if (const auto stored = co_await bucket.store.get(key, Urgency::kMetadata))
      co_return decode<Catalogue>(unwrap(bucket.key, key, *stored));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  co_return std::nullopt;
}

[[noreturn]] void throw_other_history(std::string_view group, std::string_view why) {
  throw Error(
      ErrorCode::kFailed,
      "the mirror keeps history that the first bucket lacks, since {}. Mirror to a new prefix to keep "
      "both, or give up the mirror's with --once --accept-loss {}",
      why, group);
}

// The objects that `timeline` has lost, each with the time after which it may spoil points.
Task<std::map<ObjectId, Timestamp>> find_lost_objects(Bucket bucket, Timeline timeline) {
  std::map<ObjectId, Timestamp> lost;
  const auto note = [&](const Loss& loss) {
    Timestamp& from = lost.try_emplace(loss.object, loss.from).first->second;
    from = std::min(from, loss.from);
  };
  co_await walk_timeline(bucket, std::move(timeline), {.reads_all = true, .lost = note});
  co_return lost;
}

// A checkpoint lists old points in new objects. If those are lost, only `held` still leads to the points.
Task<> require_no_point_spoiled(Bucket bucket, const Catalogue& held, const Catalogue& next) {
  const auto newest = newest_point(held.state);
  const auto known = co_await find_lost_objects(bucket, held.timeline);
  for (const auto& [object, from] : co_await find_lost_objects(bucket, next.timeline)) {
    if (newest && from < *newest && !known.contains(object))
      throw Error(ErrorCode::kDamaged, "points that it has would come to need {}, which is lost",
                  timeline_key(object));
  }
}

// An adoption of the past brings points back, and so may a list of points that was made again.
Task<bool> regains_points(Route& route, Timeline held, Timeline next) {
  if (next.all_since < held.all_since) co_return true;
  if (next.points == held.points) co_return false;
  try {
    const Retention had = co_await load_retention(route.to, held);
    const Retention has = co_await load_retention(route.from, next);
    co_return !std::ranges::all_of(has.points, [&](Timestamp point) { return had.keeps(point); });
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  co_return true;
}

Duration audit_period(const MirrorNote& note) {
  return std::min<Duration>(note.delete_after / kAuditsInDelay, kLongestAuditPeriod);
}

}  // namespace

Service::Service(Bucket from, Bucket to, Options options)
    : source_(std::make_unique<ReadOnly>(from.store)),
      options_(std::move(options)),
      claim_({*source_, from.key}, to),
      target_(to.store, claim_, options_.remove_before),
      route_{{*source_, from.key}, {target_, to.key}, options_.scratch} {}

Task<> Service::take() {
  if (is_taken_) co_return;
  co_await claim_.take();
  co_await locks_.is_due();
  if (options_.delete_after > 0s && options_.delete_after != claim_.note().delete_after)
    co_await claim_.change([&](MirrorNote& note) { note.delete_after = options_.delete_after; });
  for (const std::string& name : co_await find_group_names(route_.to))
    groups_.try_emplace(name, route_.from, name);
  is_taken_ = true;
}

Task<> Service::find_groups() {
  co_await take();
  co_await claim_.copy_labels();
  for (const std::string& name : co_await find_group_names(route_.from))
    groups_.try_emplace(name, route_.from, name);
}

Task<> Service::for_each_group(std::function<Task<>(const std::string&, Group&)> visit) {
  std::vector<decltype(groups_)::value_type*> all;
  for (auto& entry : groups_) all.push_back(&entry);
  co_await parallel_for(all.size(), kGroupsAtOnce,
                        [&](size_t i) { return visit(all[i]->first, all[i]->second); });
}

Task<> Service::catch_up() {
  const auto follow_all = [this]() -> Task<> {
    co_await find_groups();
    co_await for_each_group(std::bind_front(&Service::step, this));
    co_await noting(strays_trouble_, "copying strays", copy_strays(route_, claim_));
    co_await noting(audit_trouble_, "the audit", audit_if_due());
  };
  co_await finally(follow_all(), noting(lock_trouble_, "renewing locks", renew_locks_if_due()));
}

Task<> Service::run() {
  Scope steps;
  Scope auditing;
  Scope locking;
  locking.spawn([this]() -> Task<> {
    for (;; co_await sleep_for(locks_.pause_between_looks()))
      co_await noting(lock_trouble_, "renewing locks", renew_locks_if_due());
  });
  Scope copying;
  copying.spawn([this]() -> Task<> {
    while (true) {
      co_await sleep_for(kLookForStraysEvery);
      co_await noting(strays_trouble_, "copying strays", copy_strays(route_, claim_));
    }
  });
  for (;; co_await sleep_for(options_.every)) {
    co_await noting(trouble_, "the mirror", find_groups());
    if (trouble_ && trouble_->code() == ErrorCode::kFenced) throw Error(*trouble_);
    if (trouble_) continue;
    for (auto& [name, group] : groups_) {
      if (group.turn.in_use() == 0 && group.rests_until <= now()) steps.spawn(step(name, group));
    }
    if (auditing.size() > 0) continue;
    auditing.spawn([this]() -> Task<> {
      co_await noting(audit_trouble_, "the audit", audit_if_due());
      if (audit_trouble_) co_await sleep_for(std::min(kAuditRetry, audit_period(claim_.note())));
    });
  }
}

Task<> Service::noting(std::optional<Error>& trouble, std::string what, Task<> work) {
  try {
    co_await work;
    trouble.reset();
  } catch (const Error& error) {
    if (!trouble || std::string_view(trouble->what()) != error.what())
      spdlog::warn("{}: {}", what, error.what());
    trouble = error;
  }
}

Status Service::status() const {
  Status status{{}, trouble_ ? trouble_ : audit_trouble_, route_.copied_bytes, deleted_objects_};
  if (!status.trouble) status.trouble = lock_trouble_ ? lock_trouble_ : strays_trouble_;
  for (const auto& [name, group] : groups_) {
    if (group.has_history() || group.trouble || !group.current_as_of)
      status.groups[name] = static_cast<const GroupStatus&>(group);
  }
  return status;
}

// Nothing pins what it copies. Damage that a collection explains is gone with a later catalogue.
Task<> Service::step(const std::string& name, Group& group) {
  const auto turn = co_await group.turn.acquire();
  const auto room = co_await stepping_.acquire();
  const auto attempts = [&]() -> Task<> {
    if (!group.is_loaded) co_await load(name, group);
    uint64_t damaged = 0;
    for (int attempt = 1;; ++attempt, group.watch.forget()) {
      const Timestamp asked = runtime().wall_time();
      const Catalogue next = co_await look(name, group);
      const bool is_last = damaged == next.sequence || attempt == kMaxAttempts;
      try {
        if (!co_await follow(group, next, {attempt == 1, is_last, damaged != 0})) continue;
        group.current_as_of = asked;
        co_return co_await update_roster(name, group.has_history());
      } catch (const Error& error) {
        if (error.code() != ErrorCode::kDamaged) throw;
        damaged = next.sequence;
        if (!is_last) continue;
        if (options_.accepted_losses.contains(name))
          throw Error(error.code(), "this mirror cannot hold that history ({}): mirror to a new prefix",
                      error.what());
        throw Error(ErrorCode::kDamaged,
                    "the first bucket cannot give all that the next catalogue needs ({}). Run `varve check "
                    "--read-data`, and if some points stay spoiled, go on with --once --accept-loss {}",
                    error.what(), name);
      }
    }
  };
  const Instant began = now();
  co_await noting(group.trouble, name, attempts());
  if (group.trouble) group.rests_until = now() + std::min<Duration>(now() - began, kLongestRest);
}

// It publishes what it finds again, since that may have been cut short.
Task<> Service::load(const std::string& name, Group& group) {
  const Series series = catalogue_series(route_.to, name);
  const auto found = (co_await series.survey()).readable;
  group.held.reset();
  if (found) {
    group.held = decode<Catalogue>(found->content);
    co_await claim_.confirm();
    co_await publish_skipping(route_.to, series, 0, group.held->sequence, found->content);
  }
  group.is_loaded = true;
  if (group.has_history()) route_.groups.insert(group.held->group.id);
}

Task<Catalogue> Service::look(const std::string& name, Group& group) {
  std::optional<Catalogue> newest;
  try {
    newest = co_await group.watch.look();
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
  }
  if (!newest) newest = co_await find_any_catalogue(route_.from, name);
  if (!newest && group.held) {
    if (group.held->deleted) co_return *group.held;
    if (!options_.accepted_losses.contains(name)) throw_other_history(name, "that has no such group");
    co_return Catalogue{.sequence = group.held->sequence + 1, .group = group.held->group, .deleted = true};
  }
  if (!newest || newest->later_is_damaged) {
    throw Error(ErrorCode::kDamaged,
                "the first bucket lacks this group's newest catalogue, so the mirror keeps its own: run "
                "`varve check`");
  }
  co_return *std::move(newest);
}

// Returns false if it has copied, but would rather prove a fresh catalogue.
Task<bool> Service::follow(Group& group, Catalogue next, Try attempt) {
  const std::string& name = next.group.name;
  const Catalogue held = group.held.value_or(Catalogue{.deleted = true});
  const bool accepts_loss = options_.accepted_losses.contains(name);
  if (held.deleted && next.deleted) co_return true;
  if (!next.deleted && claim_.note().deleted_since.contains(next.group.id))
    co_await claim_.change([&](MirrorNote& note) { note.deleted_since.erase(next.group.id); });
  if (next.sequence == held.sequence && next.timeline.end == held.timeline.end) co_return true;
  if (next.sequence <= held.sequence) {
    throw Error(
        ErrorCode::kFailed,
        "the first bucket is behind the mirror, which stays as it is: check --from-store, or heal that "
        "bucket with `varve check --heal-from`");
  }
  std::optional<Timeline> after;
  const bool is_same_group = !held.deleted && !next.deleted && next.group.id == held.group.id;
  if (is_same_group && co_await descends_from(held, next)) after = held.timeline;
  const bool replaces_history = !held.deleted && !after;
  if (replaces_history && !accepts_loss) {
    if (is_same_group) throw_other_history(name, "that has started over or gone back");
    if (!co_await may_forget(group, next)) co_return true;
  }
  // A history that has gone back may need what was hollowed out of the mirror's packs. That is no damage of
  // the first bucket, so it cannot be accepted.
  const bool accepts_damage = accepts_loss && attempt.is_last && !replaces_history;
  // What was proved of `held` stands only for a catalogue that etcd has made from it, and that has no more
  // past.
  const bool proves_anew = group.held && !replaces_history &&
                           (next.sequence / kEraLength != held.sequence / kEraLength ||
                            (after && co_await regains_points(route_, held.timeline, next.timeline)));
  if (accepts_damage || proves_anew) after.reset();
  using enum Copier::Packs;
  const Copier::Packs usual = attempt.follows_damage || replaces_history ? kAskedFor : kRecalled;
  Copier copier(route_, proves_anew ? kRefilled : usual);
  co_await copier.copy_timeline(next.timeline, after, accepts_damage);
  co_await copier.copy_packs();
  if (attempt.is_first && !copier.newly_partial().empty()) co_return false;
  if (accepts_damage) co_await require_no_point_spoiled(route_.to, held, next);
  if (!accepts_damage) co_await copier.read_back(next.timeline, after);

  // An adopter's era must lie above this catalogue's.
  co_await (claim_.note().owners.contains(next.sequence / kEraLength) ? claim_.confirm()
                                                                      : claim_.copy_labels());
  if (replaces_history) {
    co_await drop_kept_catalogues(route_.to, Timestamp::max(), held.group);
  } else if (!held.deleted) {
    co_await keep_catalogue(route_.to, held, next, earliest_and_latest_now(route_.to.store).second);
  }
  group.is_loaded = false;
  co_await publish_skipping(route_.to, catalogue_series(route_.to, name), held.sequence, next.sequence,
                            encode(next));
  group.is_loaded = true;
  route_.groups.erase(held.group.id);
  if (!next.deleted) route_.groups.insert(next.group.id);
  group.held = std::move(next);
  if (!after) group.is_proved = !accepts_damage;
  group.kept_until.reset();
  co_return true;
}

// Within an era, etcd has made each catalogue from the one before. An era begins with what its cluster found.
Task<bool> Service::descends_from(const Catalogue& held, const Catalogue& next) {
  const std::string& name = held.group.name;
  const auto has_its_writes = [&](const Catalogue& later) {
    return !held.first_change ||
           (later.first_change == held.first_change && later.last_change >= held.last_change);
  };
  bool descends = has_its_writes(next);
  const auto same = co_await read_version(route_.from, name, held.sequence);
  if (same && same->sequence == held.sequence && same->timeline.end != held.timeline.end) descends = false;
  for (uint64_t era = (held.sequence / kEraLength) + 1; descends && era <= next.sequence / kEraLength;
       ++era) {
    const auto first = co_await read_version(route_.from, name, era * kEraLength);
    descends = first && has_its_writes(*first);
  }
  co_return descends;
}

// Only a catalogue which says that this very group was deleted starts the delay.
Task<bool> Service::may_forget(Group& group, const Catalogue& next) {
  const GroupId id = group.held.value().group.id;
  const auto times = earliest_and_latest_now(route_.to.store);
  if (next.deleted && next.group.id == id && !claim_.note().deleted_since.contains(id))
    co_await claim_.change([&](MirrorNote& note) { note.deleted_since[id] = times.second; });
  if (claim_.note().deleted_since.contains(id))
    group.kept_until = claim_.note().deleted_since.at(id) + claim_.note().delete_after;
  if (group.kept_until && *group.kept_until <= times.first) co_return true;
  if (next.group.id != id) throw_other_history(next.group.name, "another group has taken the name");
  co_return false;
}

// The mirror has its own roster, so a group that cannot be copied hides no other. One version takes all the
// changes that have waited for it.
Task<> Service::update_roster(std::string name, bool is_listed) {
  roster_changes_[name] = is_listed;
  const auto alone = co_await enrolling_.acquire();
  const Series series = roster_series(route_.to);
  bool is_whole = true;
  if (!roster_) {
    const Series::Survey stored = co_await series.survey();
    roster_ = stored.readable ? decode<Roster>(stored.readable->content) : Roster{};
    roster_->sequence = stored.highest;
    is_whole = stored.is_whole;
  }
  std::set<std::string> names(roster_->names.begin(), roster_->names.end());
  if (is_whole && names.contains(name) == is_listed) co_return;
  for (const auto& [each, is_in] : roster_changes_) {
    names.erase(each);
    if (is_in) names.insert(each);
  }
  const std::vector sorted(names.begin(), names.end());
  const Roster next{std::exchange(roster_, {})->sequence + 1, sorted, sorted};
  co_await claim_.confirm();
  co_await publish_skipping(route_.to, series, next.sequence - 1, next.sequence, encode(next));
  roster_ = next;
}

// A pass over the locks needs one to tell it what is garbage.
Task<> Service::audit_if_due() {
  const Timestamp present = earliest_and_latest_now(route_.to.store).first;
  if (audit_trouble_ || std::chrono::abs(present - claim_.note().audited) >= audit_period(claim_.note()))
    co_return co_await audit();
  if (locks_.knows_needs()) co_return;
  if (co_await locks_.is_due()) co_await audit();
}

Task<> Service::renew_locks_if_due() {
  if (!is_taken_) co_return;
  if (co_await locks_.is_due()) co_await locks_.renew();
  locks_.require_known_rule();
}

// Directories name bases that were swept before the mirror could copy them. No proof of this process has had
// those, so one is enough for them.
Task<> Service::prove(const std::map<std::string, Timeline>& timelines, const std::set<PackId>& never_found) {
  Prover prover(route_.to, route_.scratch);
  for (const auto& [name, timeline] : timelines) {
    Group& group = groups_.at(name);
    std::set<PackId> doubted = unproven_;
    if (!group.is_proved) doubted.insert(never_found.begin(), never_found.end());
    co_await prover.read_back(timeline, {}, std::move(doubted));
    group.is_proved = true;
  }
  unproven_.clear();
}

// Steps go on beside it. Each group's catalogue is read between two of its steps, after `wanted` was emptied,
// so all that a later one needs is asked for by this walk or by a later step.
Task<> Service::audit() {
  const auto hollowed = co_await list_hollowed(route_.from);
  locks_.before_walk();
  route_.wanted = route_.refilled = {};
  route_.recollection.reset();
  std::map<std::string, Timeline> by_group;
  std::vector<Timeline> damaged;
  co_await for_each_group([&](const std::string& name, Group& group) -> Task<> {
    group.watch.forget();
    co_await step(name, group);
    const auto turn = co_await group.turn.acquire();
    if (group.trouble) throw Error(group.trouble->code(), "nothing is deleted while {} fails", name);
    co_await load(name, group);
    if (!group.held) co_return;
    if (group.has_history() && options_.accepted_losses.contains(name)) {
      damaged.push_back(group.held->timeline);
    } else if (group.has_history()) {
      by_group[name] = group.held->timeline;
    }
    co_await prune(route_.to, catalogue_series(route_.to, name), group.held->sequence);
  });
  std::vector<Timeline> timelines;
  for (const auto& [name, timeline] : by_group) timelines.push_back(timeline);
  Copier copier(route_);
  co_await copier.copy_timelines(timelines);
  for (const Timeline& timeline : damaged) co_await copier.copy_timeline(timeline, {}, true);
  co_await copier.copy_packs();
  locks_.after_walk(copier);
  std::set<PackId> never_found;
  for (const PackId pack : copier.newly_partial())
    (route_.found.contains(pack) ? unproven_ : never_found).insert(pack);
  const Duration pause = abs(earliest_and_latest_now(route_.to.store).first - claim_.note().audited);
  const bool is_first = claim_.note().audited == Timestamp{};  // All that it has was verified just now.
  Scrubbed scrubbed =
      co_await scrub(route_, copier.packs(), claim_.note().last_scrubbed, is_first ? 0s : pause);
  unproven_.merge(scrubbed.damaged);
  co_await prove(by_group, never_found);
  co_await claim_.change([&](MirrorNote& note) { note.last_scrubbed = scrubbed.last; });
  if (damaged.empty()) co_await follow_hollowing(route_, hollowed, timelines);
  const Timestamp expired = earliest_and_latest_now(route_.to.store).first - claim_.note().delete_after;
  co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
    if (part == 0) co_return co_await drop_kept_catalogues(route_.to, expired);
    const uint64_t deleted = co_await sweep(route_, claim_, claim_.note().delete_after, timelines);
    deleted_objects_ += deleted;
  });
  const uint64_t strays = co_await delete_strays(route_, claim_);
  deleted_objects_ += strays;
  co_await claim_.prune_notes();
  const auto alone = co_await enrolling_.acquire();
  roster_.reset();  // So that it is stored again if it is lost.
}

}  // namespace varve::mirror
