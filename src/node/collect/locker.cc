#include "node/collect/locker.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "node/catalogue/stray_list.h"
#include "node/collect/damage.h"
#include "node/collect/earlier_versions.h"
#include "node/collect/hold.h"
#include "node/collect/needs.h"
#include "node/collect/turn.h"
#include "node/lock/lock_schedule.h"
#include "stored/catalogue/layout.h"

namespace varve {
namespace {

constexpr const char* kStatusKey = "locks/status";
constexpr const char* kNodesPrefix = "locks/nodes/";
constexpr const char* kBucketKey = "locks/bucket";  // The one that the status is about.
constexpr const char* kTurnKey = "locks/turn";

constexpr Duration kAskRuleEvery = 10min;
constexpr Duration kAskAgainInTrouble = 1min;
constexpr const char* kLocksNothing =
    "the bucket's objects are locked, but it has no default retention and this node has no store.lock, so "
    "what the "
    "node writes is not";
constexpr Duration kLongestBetweenLooks = 10s;
constexpr Duration kLongestRetryPause = 5min;
constexpr Duration kLeastMarkPatience = 10s;

// How a node locks what it writes. A cluster that has nothing to do with Object Lock has none of these.
// Stored: fields may only be appended.
struct NodeLocking {
  Duration period{};
  std::string trouble;

  bool operator==(const NodeLocking&) const = default;
};

Task<uint64_t> last_change_of_nodes(Kv& kv) {
  Revision last;
  for (const KvEntry& entry : (co_await kv.list(kNodesPrefix)).entries) last = std::max(last, entry.revision);
  co_return last.value;
}

// What the roots needed, and which versions of packs and catalogues had replaced others.
class Garbage {
 public:
  Garbage(const Bucket& bucket, const Roots& roots, ObjectSet needed, ObjectSet in_all_versions,
          PackTable table, std::vector<ListedObject> strays)
      : bucket_(bucket),
        needed_(std::move(needed)),
        in_all_versions_(std::move(in_all_versions)),
        table_(std::move(table)),
        strays_(std::move(strays)) {
    for (const Catalogue& catalogue : roots.catalogues)
      newest_[catalogue_series(bucket, catalogue.group.name).folder()] = catalogue.sequence;
    newest_[roster_series(bucket).folder()] = roots.roster;
  }

  bool contains(const OwnKey& own, std::string_view key) {
    if (own.kind == OwnKey::Kind::kLabel || own.kind == OwnKey::Kind::kRevocations) return false;
    if (own.kind == OwnKey::Kind::kStrays)
      return !std::ranges::binary_search(strays_, key, {}, &ListedObject::key);
    if (own.kind == OwnKey::Kind::kCatalogue) {
      const auto series = newest_.find(key.substr(0, key.rfind('/') + 1));
      return series == newest_.end() || Series(bucket_, series->first).is_superseded(key, series->second);
    }
    if (in_all_versions_.contains(own.id)) return false;
    const PackFacts* facts = own.kind == OwnKey::Kind::kPack ? table_.find(own.id) : nullptr;
    return !needed_.contains(own.id) || (facts != nullptr && own.version < facts->version);
  }

 private:
  Bucket bucket_;
  ObjectSet needed_;
  ObjectSet in_all_versions_;
  PackTable table_;
  std::vector<ListedObject> strays_;
  std::map<std::string, uint64_t, std::less<>> newest_;
};

Task<> save_status(Kv& kv, const LockStatus& status, std::optional<Bytes> bucket) {
  KvTransaction transaction{.changes = {{kStatusKey, encode(status)}}};
  if (bucket) transaction.changes.push_back({kBucketKey, std::move(bucket)});
  co_await kv.commit(std::move(transaction));
}

// A mirror or a copy has the same objects, but its own versions of them, with their own locks.
Task<Bytes> identify(VersionedStore& store) {
  std::string identity = "label";
  co_await store.list_versions(label_key(0), Urgency::kMetadata, [&](std::vector<KeyHistory> page) -> Task<> {
    for (const KeyHistory& history : page) identity += " " + history.versions.back().id;
    co_return;
  });
  co_return Bytes(std::move(identity));
}

Task<bool> is_bucket_of_status(Kv& kv, Bytes bucket) {
  const auto noted = co_await kv.get(kBucketKey);
  co_return noted && noted->value == bucket;
}

}  // namespace

Task<> bring_lock_pass_forward(Kv& kv) {
  while (true) {
    auto status = co_await load<LockStatus>(kv, kStatusKey);
    status.value.tried_at = {};
    if (!status.exists() || co_await replace(kv, kStatusKey, status.revision, status.value)) co_return;
  }
}

Task<std::optional<LockStatus>> load_lock_status(Kv& kv) {
  auto status = co_await load<LockStatus>(kv, kStatusKey);
  for (const KvEntry& entry : (co_await kv.list(kNodesPrefix)).entries) {
    const std::string node = entry.key.substr(std::string_view(kNodesPrefix).size());
    const std::string trouble = decode<NodeLocking>(entry.value).trouble;
    if (status.value.trouble.empty() && !trouble.empty() && co_await kv.get(node_key(node)))
      status.value.trouble = fmt::format("{}: {}", node, trouble);
  }
  co_return status.exists() || !status.value.trouble.empty() ? std::optional(status.value) : std::nullopt;
}

Locker::Locker(const Collector::Parts& parts, VersionedStore& store, BetweenCollections between_collections)
    : parts_(parts), store_(store), between_collections_(std::move(between_collections)) {
  tasks_.spawn(repeat("renewing locks", 250ms, [this] { return pass_when_due(); }));
}

Task<> Locker::ask_rule() {
  std::string trouble;
  try {
    rule_ = co_await store_.lock_rule();
    if (!rule_ && co_await store_.is_locked(label_key(0))) trouble = kLocksNothing;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDenied) throw;
    trouble = error.what();
  }
  // This throws for keys that are refused altogether, which is another cause.
  if (!trouble.empty()) co_await parts_.bucket.store.get(label_key(0), Urgency::kMetadata);
  trouble_ = std::move(trouble);
  ask_rule_at_ = now() + (trouble_.empty() ? kAskRuleEvery : kAskAgainInTrouble);
}

Task<> Locker::note_own_locking(bool others_lock) {
  NodeLocking own{rule_.value_or(LockRule{}).period, trouble_};
  if (!rule_ && own.trouble.empty() && others_lock) own.trouble = kLocksNothing;
  const std::string key = kNodesPrefix + parts_.self;
  if ((co_await load<NodeLocking>(parts_.kv, key)).value == own) co_return;
  co_await parts_.kv.commit(
      {.changes = {{key, own == NodeLocking{} ? std::nullopt : std::optional(encode(own))}}});
}

Task<> Locker::pass_when_due() {
  if (now() < look_at_) co_return;
  look_at_ = now() + kLongestBetweenLooks;
  const auto status = co_await load<LockStatus>(parts_.kv, kStatusKey);
  // Another node may have seen the bucket's new rule first.
  const bool is_news = status.exists() && !rule_ && trouble_.empty();
  if (now() >= ask_rule_at_ || (is_news && std::exchange(asked_for_, status.revision) != status.revision))
    co_await ask_rule();
  co_await note_own_locking(status.exists());
  if (!rule_) {
    // Until the last lock has ended, the status shows that they are no longer renewed.
    if (status.exists() &&
        store_.time() > status.value.renewed_at.value_or(Timestamp{}) + status.value.period)
      co_await parts_.kv.commit({.changes = {{kStatusKey, std::nullopt}}});
    co_return;
  }
  const LockRule rule = *rule_;
  look_at_ = now() + std::min(kLongestBetweenLooks, rule.period / kPassesInPeriod / 4);
  if (!co_await is_due(rule)) co_return;
  Turn turn(parts_.kv, kTurnKey, parts_.self);
  co_await turn.take();
  co_await turn.use([&]() -> Task<> {
    if (co_await is_due(rule)) co_await pass(rule);
  });
}

// A cluster whose bucket looks emptied goes on, since that is what a thief leaves.
Task<bool> Locker::is_due(LockRule rule) {
  const Duration pause = rule.period / kPassesInPeriod;
  const LockStatus status = (co_await load<LockStatus>(parts_.kv, kStatusKey)).value;
  try {
    if (!has_compared_bucket_)
      has_compared_bucket_ = co_await is_bucket_of_status(parts_.kv, co_await identify(store_));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the pass asks again, and reports it.
  }
  // A node that has just begun to lock may have written objects without a lock.
  if (has_compared_bucket_ && status.period == rule.period &&
      co_await last_change_of_nodes(parts_.kv) <= status.nodes_as_of) {
    const Duration since = abs(store_.time() - status.tried_at);
    if (since < (status.trouble.empty() ? pause : std::min(pause / 4, kLongestRetryPause))) co_return false;
  }
  const Owner owner = (co_await load_owner(parts_.kv)).value;
  co_return (owner.labelled || owner.era > 0) && !owner.is_fenced;
}

Task<> Locker::pass(LockRule rule) {
  LockStatus status = (co_await load<LockStatus>(parts_.kv, kStatusKey)).value;
  if (status.period != rule.period) status = {.period = rule.period};
  status.nodes_as_of = co_await last_change_of_nodes(parts_.kv);
  std::optional<Bytes> bucket;
  has_compared_bucket_ = true;
  try {
    const Bytes identity = co_await identify(store_);
    if (!co_await is_bucket_of_status(parts_.kv, identity)) status.renewed_at.reset();
    bucket = identity;
    // The store accepts no call from a clock that is far wrong, and this one must not be.
    co_await parts_.bucket.store.get("doctor/clock", Urgency::kMetadata);
    status.tried_at = store_.time();
    LockPass pass{rule, status.tried_at, status.renewed_at};
    co_await find_garbage(pass);
    co_await name_roots(pass);
    const LockTally tally = co_await run_lock_pass(store_, parts_.bucket.key, std::move(pass));
    status = {rule.period, status.tried_at,   status.tried_at, tally.locked_garbage_bytes, {},
              {},          status.nodes_as_of};
    spdlog::info("renewed {}, and deleted {} that had come out of lock", format_count(tally.renewed, "lock"),
                 format_size(tally.deleted_bytes));
  } catch (const Error& error) {
    spdlog::warn("renewing locks: {}", error.what());
    status.tried_at = store_.time();
    status.trouble = error.what();
    if (!status.failing_since) status.failing_since = status.tried_at;
  }
  co_await save_status(parts_.kv, status, bucket);
}

// Marking may fail, but what etcd names is needed in any case.
Task<> Locker::name_roots(LockPass& pass) {
  const Roots roots = co_await load_roots(parts_.kv);
  const auto add = [&](const Series& series, uint64_t sequence) {
    pass.needed_keys.insert({series.key_of(sequence), series.copy_key_of(sequence)});
  };
  add(roster_series(parts_.bucket), roots.roster);
  pass.needed_keys.insert({label_key(0), label_key((co_await load_owner(parts_.kv)).value.era)});
  for (const CatalogueRecord& record : co_await load_all<CatalogueRecord>(parts_.kv, catalogue_key(""))) {
    const Catalogue& catalogue = record.catalogue;
    if (catalogue.deleted) continue;
    add(catalogue_series(parts_.bucket, catalogue.group.name), catalogue.sequence);
    for (const PackId pack : record.objects.packs) pass.needed.add(pack);
    for (const PageRef& page : catalogue.timeline.pages) pass.needed.add(page.id);
    for (const SegmentRef& segment : catalogue.timeline.open.segments) pass.needed.add(segment.id);
  }
  Condemned condemned(parts_.kv);
  co_await condemned.refresh();
  pass.may_be_gone += ObjectSet(pass.needed) -= condemned.objects().spared(pass.needed);
  for (const auto& [id, damage] : co_await load_damage(parts_.kv)) pass.may_be_gone.add(id);
}

// Where it cannot be proved, nothing is garbage.
Task<> Locker::find_garbage(LockPass& pass) {
  pass.is_garbage = [](const OwnKey&, std::string_view) { return false; };
  const auto mark = [&]() -> Task<> {
    Ledger ledger(parts_.kv, parts_.bucket);
    co_await ledger.load(co_await confirm_ownership(parts_.kv, parts_.bucket));
    const Roots roots = co_await load_roots(parts_.kv);
    Condemned condemned(parts_.kv);
    Helpers helpers;
    UpkeepClient none(parts_.rpc, parts_.bucket, "");
    Needs needs(parts_, ledger, condemned, helpers, none, {.upkeep = Upkeep::kNone, .records_damage = false});
    co_await needs.mark(roots);
    const EarlierVersions earlier = co_await find_earlier_versions(parts_, ledger.table, needs);
    ObjectSet unread = needs.unread();
    unread += earlier.away;
    const std::optional<ObjectSet> held = co_await load_hold(parts_.kv, std::move(unread));
    if (!held) throw Error(ErrorCode::kDamaged, "an object that may be needed cannot be read");
    co_await secure_roots(parts_.kv, parts_.bucket, roots, helpers);
    ObjectSet needed = needs.objects();
    (needed += *held) += earlier.bases;
    pass.needed = needs.objects();  // A hold also names ids that were never used.
    StrayList strays = co_await load_strays(parts_.kv, std::string(kStraysFolder));
    const auto garbage = std::make_shared<Garbage>(parts_.bucket, roots, std::move(needed), earlier.packs,
                                                   std::move(ledger.table), std::move(strays.kept));
    pass.is_garbage = std::bind_front(&Garbage::contains, garbage);
  };
  try {
    co_await with_timeout(std::max(pass.rule.period / kPassesInPeriod / 2, kLeastMarkPatience), "marking",
                          between_collections_(mark));
  } catch (const Error& error) {
    spdlog::warn("garbage stays locked too, as it is not known what is needed: {}", error.what());
  }
}

}  // namespace varve
