#include "node/catalogue/ownership.h"

#include <spdlog/spdlog.h>

#include <set>

#include "clients/s3/fit_store.h"
#include "node/catalogue/continuity.h"
#include "node/catalogue/foreign_history.h"
#include "node/catalogue/stored_bookmarks.h"

namespace varve {
namespace {

constexpr size_t kNamesInTransaction = 100;

constexpr std::string_view kOutdated =
    "etcd is an old copy or another cluster has taken over; nothing is written, collected or restored here: "
    "restore with `--from-store KIT`, or start a new cluster and run `varve adopt`";

// Others may write the record too, so it is tried until etcd has the verdict.
Task<> record_outdated(Kv& kv) {
  while (true) {
    auto [owner, revision] = co_await load_owner(kv);
    if (!trouble_of(owner)) owner.refused_since = runtime().wall_time();
    if (std::exchange(owner.is_outdated, true) ||
        co_await replace(kv, std::string(kOwnerKey), revision, owner))
      co_return;
  }
}

// `stored` must have been read before `decided`, or a commit in between would look like this.
// What a cluster of an earlier era has gone on writing does not count. Other groups may look current only
// because they were idle, so the verdict is recorded for all.
Task<> require_current(Kv& kv, const Series::Survey& stored, uint64_t decided, std::string what) {
  if (stored.highest <= decided) co_return;
  const Owner owner = (co_await load_owner(kv)).value;
  if (stored.highest < owner.era * kEraLength) co_return;
  const bool is_proven = stored.readable && stored.readable->sequence > decided;
  if (is_proven) co_await record_outdated(kv);
  throw Error(ErrorCode::kFailed, "the bucket has a newer {} than etcd knows, so {}", what, kOutdated);
}

std::vector<std::string> joined(const std::vector<std::string>& names, const std::vector<std::string>& more) {
  std::set<std::string> all(names.begin(), names.end());
  all.insert(more.begin(), more.end());
  return {all.begin(), all.end()};
}

// For a cluster that has no stamps yet: it is new, has just adopted the bucket, or was of an earlier release.
// A new bucket has no roster and no history, and ours has the label, or else the roster that etcd has.
Task<bool> may_stamp(Kv& kv, const Bucket& bucket, const Owner& owner) {
  if (const auto label = co_await find_label(bucket, label_key(owner.era)))
    co_return label->cluster == owner.cluster;
  const Series series = roster_series(bucket);
  const Series::Survey stored = co_await series.survey();
  const Roster ours = (co_await load<Roster>(kv, std::string(kRosterKey))).value;
  if (stored.readable)
    co_return !owner.is_emptied && encode(decode<Roster>(stored.readable->content)) == encode(ours);
  co_return stored.highest == 0 && !owner.has_had_bucket() && !co_await holds_history(bucket);
}

// An unfinished copy of the bucket may have two stamps, so one that lacks a proof must show its history too.
Task<bool> is_proven(Kv& kv, const Bucket& bucket, bool has_label,
                     const std::vector<size_t>& missing_stamps) {
  if (has_label && missing_stamps.empty()) co_return true;
  co_return proves_bucket(missing_stamps) && co_await shows_most_history(kv, bucket);
}

// What one look at the bucket has found.
struct Signs {
  std::optional<Label> label;
  std::optional<Error> unreadable;  // Why there is no label, unless it is absent.
  bool has_successor = false;  // In the next era, or in this one if it adopted the bucket at the same time.
  std::vector<size_t> missing_stamps;
  bool is_ours = false;
};

bool is_rivals(const std::optional<Label>& label, const Owner& owner) {
  return owner.era > 0 && label && label->cluster != owner.cluster;
}

// Until etcd has the era's roster, the adopter may have yet to write its label, or to hide a thief's.
Task<bool> has_lost_adoption(Kv& kv, const Bucket& bucket, const Owner& owner) {
  const Roster roster = (co_await load<Roster>(kv, std::string(kRosterKey))).value;
  if (owner.is_starting_over || roster.sequence < owner.era * kEraLength) co_return false;
  if (is_rivals(co_await find_label(bucket, label_key(owner.era)), owner)) co_return true;
  co_return (co_await find_label(bucket, label_key(owner.era + 1))).has_value();
}

Task<Signs> read_signs(Kv& kv, const Bucket& bucket, const Owner& owner) {
  Signs signs;
  co_await parallel_for(3, 3, [&](size_t part) -> Task<> {
    if (part == 0) signs.missing_stamps = co_await find_missing_stamps(bucket, owner.stamps);
    if (part == 1) signs.has_successor = (co_await read_label(bucket, owner.era + 1)).has_value();
    try {
      if (part == 2) signs.label = co_await read_label(bucket, owner.era);
    } catch (const Error& error) {
      if (!is_unreadable_label(error) || !owner.labelled) throw;
      signs.unreadable = error;
    }
  });
  signs.has_successor = signs.has_successor || is_rivals(signs.label, owner);
  signs.is_ours =
      co_await (owner.stamps.empty() ? may_stamp(kv, bucket, owner)
                                     : is_proven(kv, bucket, signs.label.has_value(), signs.missing_stamps));
  co_return signs;
}

void require_no_stranger(const Signs& signs, const Owner& owner) {
  if (is_rivals(signs.label, owner)) return;
  if (signs.label ? signs.label->cluster != owner.cluster : !signs.is_ours && !owner.has_had_bucket()) {
    throw Error(ErrorCode::kFailed,
                "the bucket belongs to another cluster: use an empty bucket or prefix, or take this one over "
                "with `varve adopt`");
  }
  if (!signs.is_ours && signs.unreadable && !signs.has_successor && !owner.is_outdated)
    throw Error(signs.unreadable->code(), "{}. If the bucket is the right one, run `varve adopt`",
                signs.unreadable->what());
}

// Stores what our bucket lacks, and returns the stamps for etcd. New ones count only if the bucket then shows
// all three. The first have no others to vouch for them, so the bucket must also still be one to stamp.
Task<Stamps> mend_signs(Kv& kv, const Bucket& bucket, const Owner& owner, const Signs& signs) {
  try {
    if (!signs.label) co_await write_label(bucket, owner.era, {owner.cluster});
    if (signs.missing_stamps.empty()) co_return owner.stamps;
    Stamps stamps = co_await renew_stamps(bucket, owner.cluster, owner.stamps, signs.missing_stamps);
    if ((co_await find_missing_stamps(bucket, stamps)).empty() &&
        (!owner.stamps.empty() || co_await may_stamp(kv, bucket, owner)))
      co_return stamps;
    throw Error(ErrorCode::kUnavailable, "the bucket has just lost this cluster's label");
  } catch (const Error& error) {
    if (owner.stamps.empty()) throw;
    spdlog::debug("the bucket goes on without its label or a stamp: {}", error.what());
  }
  co_return owner.stamps;
}

}  // namespace

std::optional<BucketTrouble> trouble_of(const Owner& owner) {
  using enum BucketTrouble::Kind;
  if (owner.is_fenced) {
    return BucketTrouble{kFenced, owner.refused_since,
                         "another cluster has adopted the bucket, so nothing is shipped or restored here: "
                         "move the hosts to that cluster, and restore there or with `--from-store KIT`"};
  }
  if (owner.is_outdated) {
    return BucketTrouble{kOutrun, owner.refused_since,
                         fmt::format("the bucket is newer than etcd knows, so {}", kOutdated)};
  }
  if (!owner.is_emptied) return std::nullopt;
  return BucketTrouble{
      kEmptied, owner.refused_since,
      "the bucket has lost this cluster's label: it was emptied, or the store's address has "
      "changed; check the address, put the bucket's objects back, or start over with `varve adopt`"};
}

void require_not_superseded(const Owner& owner) {
  const auto trouble = trouble_of(owner);
  if (trouble && trouble->kind != BucketTrouble::Kind::kEmptied)
    throw Error(ErrorCode::kFailed, "{}", trouble->what);
}

Task<Versioned<Owner>> load_owner(Kv& kv) {
  while (true) {
    const auto owner = co_await load<Owner>(kv, std::string(kOwnerKey));
    if (owner.exists()) co_return owner;
    co_await replace(kv, std::string(kOwnerKey), {}, Owner{.cluster = runtime().random()});
  }
}

Task<bool> is_our_bucket(Kv& kv, const Bucket& bucket, const Owner& owner) {
  if (owner.stamps.empty()) co_return co_await may_stamp(kv, bucket, owner);
  bool has_label = false;
  std::vector<size_t> missing;
  co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
    if (part == 0) has_label = (co_await find_label(bucket, label_key(owner.era))).has_value();
    if (part == 1) missing = co_await find_missing_stamps(bucket, owner.stamps);
  });
  co_return co_await is_proven(kv, bucket, has_label, missing);
}

// Other nodes look and mend at the same time. So a refusal or a change counts only if etcd's record is still
// the one that the bucket was compared with.
Task<Owner> confirm_owner(Kv& kv, const Bucket& bucket) {
  while (true) {
    const auto [owner, revision] = co_await load_owner(kv);
    if (owner.adopting && !owner.is_fenced && co_await has_lost_adoption(kv, bucket, owner)) {
      Owner loser = owner;
      loser.is_fenced = true;
      loser.refused_since = runtime().wall_time();
      co_await replace(kv, std::string(kOwnerKey), revision, loser);
      continue;
    }
    if (owner.adopting) {
      require_not_superseded(owner);
      throw Error(ErrorCode::kFailed,
                  "the bucket is being adopted; if that was cut short, run `varve adopt` again");
    }
    const Signs signs = co_await read_signs(kv, bucket, owner);
    if ((!signs.is_ours || !signs.missing_stamps.empty()) && (co_await load_owner(kv)).revision != revision)
      continue;
    require_no_stranger(signs, owner);
    Owner next = owner;
    next.is_fenced = signs.has_successor;
    next.is_emptied = !signs.is_ours;
    const auto trouble = trouble_of(next);
    if (trouble && !trouble_of(owner)) next.refused_since = runtime().wall_time();
    if (!trouble) {
      co_await refuse_unfit_store(bucket.store);  // Its stamps may be an earlier release's.
      next.labelled = true;
      next.stamps = co_await mend_signs(kv, bucket, owner, signs);
    }
    if (encode(next) != encode(owner) && !co_await replace(kv, std::string(kOwnerKey), revision, next))
      continue;
    if (trouble) throw Error(ErrorCode::kFailed, "{}", trouble->what);
    co_return next;
  }
}

Task<uint32_t> confirm_ownership(Kv& kv, const Bucket& bucket) {
  co_return (co_await confirm_owner(kv, bucket)).era;
}

Task<Versioned<CatalogueRecord>> load_checked_record(Kv& kv, const Bucket& bucket, std::string group,
                                                     Series::Survey* survey) {
  const Series series = catalogue_series(bucket, group);
  const auto expected = co_await load<CatalogueRecord>(kv, catalogue_key(group));
  const auto stored = co_await series.survey_from(expected.value.catalogue.sequence);
  if (survey != nullptr) *survey = stored;
  auto record = co_await load_record(kv, group);
  co_await require_current(kv, stored, record.value.catalogue.sequence,
                           fmt::format("catalogue of {}", group));
  co_return record;
}

Task<Roster> enrol(Kv& kv, const Bucket& bucket, uint32_t era, std::vector<std::string> names) {
  const Series series = roster_series(bucket);
  const uint64_t expected = (co_await load<Roster>(kv, std::string(kRosterKey))).value.sequence;
  const auto stored = co_await series.survey_from(expected);
  while (true) {
    const auto [roster, revision] = co_await load<Roster>(kv, std::string(kRosterKey));
    co_await require_current(kv, stored, roster.sequence, "list of groups");
    if (roster.sequence > 0 && !stored.has(roster.sequence)) {
      // The bucket may have been emptied since it was confirmed. Only a start over on an empty bucket labels
      // it last.
      const Owner owner = (co_await load_owner(kv)).value;
      if (!owner.is_starting_over && !co_await is_our_bucket(kv, bucket, owner))
        throw Error(ErrorCode::kUnavailable, "the bucket has just lost this cluster's label");
      co_await series.publish(roster.sequence, encode(roster));
      co_await series.supersede(roster.sequence);
    }
    const Roster next{next_sequence(roster.sequence, era), joined(roster.names, names),
                      joined(roster.begun, names)};
    if (next.begun == roster.begun) co_return roster;
    co_await replace(kv, std::string(kRosterKey), revision, next);
  }
}

// A group that takes a name again replaces the record first, and looks at the roster afterwards.
Task<> strike_off(Kv& kv, const Bucket& bucket, uint32_t era, const std::vector<Catalogue>& catalogues) {
  const auto is_deleted = std::mem_fn(&Catalogue::deleted);
  for (auto next = std::ranges::find_if(catalogues, is_deleted); next != catalogues.end();) {
    auto [roster, revision] = co_await load<Roster>(kv, std::string(kRosterKey));
    KvTransaction transaction{.expect = {{std::string(kRosterKey), revision}}};
    for (; next != catalogues.end() && transaction.expect.size() <= kNamesInTransaction; ++next) {
      const std::string& name = next->group.name;
      if (!next->deleted || !std::ranges::binary_search(roster.names, name)) continue;
      const auto record = co_await load<CatalogueRecord>(kv, catalogue_key(name));
      if (record.value.catalogue.sequence != next->sequence) continue;
      transaction.expect.emplace_back(catalogue_key(name), record.revision);
      std::erase(roster.names, name);
      std::erase(roster.begun, name);
    }
    if (transaction.expect.size() == 1) co_return;
    co_await enrol(kv, bucket, era, {});  // A version is published before the next is decided.
    roster.sequence = next_sequence(roster.sequence, era);
    transaction.changes = {{std::string(kRosterKey), encode(roster)}};
    co_await kv.commit(std::move(transaction));
    co_await enrol(kv, bucket, era, {});
  }
}

Task<Series::Survey> mend_catalogue(Kv& kv, const Bucket& bucket, std::string group) {
  Series::Survey stored;
  const auto record = co_await load_checked_record(kv, bucket, group, &stored);
  const Catalogue& catalogue = record.value.catalogue;
  if (catalogue.sequence == 0 || stored.has(catalogue.sequence)) co_return stored;
  if (!stored.readable) co_await require_objects(kv, bucket, record.value);
  const Series series = catalogue_series(bucket, group);
  stored = co_await series.survey();
  if (stored.highest + 1 < catalogue.sequence) co_await series.bridge(catalogue.sequence, encode(catalogue));
  co_await publish(bucket, catalogue);
  co_return stored;
}

Task<size_t> publish(const Bucket& bucket, const Catalogue& catalogue) {
  const Series series = catalogue_series(bucket, catalogue.group.name);
  co_return co_await series.publish(catalogue.sequence, encode(catalogue));
}

}  // namespace varve
