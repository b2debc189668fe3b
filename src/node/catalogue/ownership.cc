#include "node/catalogue/ownership.h"

#include <spdlog/spdlog.h>

#include <set>

#include "node/catalogue/continuity.h"
#include "node/catalogue/foreign_history.h"
#include "node/catalogue/labels.h"
#include "node/catalogue/stored_bookmarks.h"

namespace varve {
namespace {

constexpr size_t kNamesInTransaction = 100;

constexpr std::string_view kOutdated =
    "etcd is an old copy or another cluster has taken over; nothing is written, collected or restored here: "
    "restore with `--from-store KIT`, or start a new cluster and run `varve adopt`";

// Others may write the record too, so it is tried until etcd has the verdict.
Task<Owner> record_verdict(Kv& kv, std::function<void(Owner&)> verdict) {
  while (true) {
    auto [owner, revision] = co_await load_owner(kv);
    const Bytes before = encode(owner);
    const bool was_refused = trouble_of(owner).has_value();
    verdict(owner);
    if (!was_refused && trouble_of(owner)) owner.refused_since = runtime().wall_time();
    if (encode(owner) == before) co_return owner;
    if (co_await replace(kv, std::string(kOwnerKey), revision, owner)) co_return owner;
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
  if (is_proven) co_await record_verdict(kv, [](Owner& verdict) { verdict.is_outdated = true; });
  throw Error(ErrorCode::kFailed, "the bucket has a newer {} than etcd knows, so {}", what, kOutdated);
}

std::vector<std::string> joined(const std::vector<std::string>& names, const std::vector<std::string>& more) {
  std::set<std::string> all(names.begin(), names.end());
  all.insert(more.begin(), more.end());
  return {all.begin(), all.end()};
}

// For a bucket whose labels do not tell. A new one has no roster and no history, and ours has the one that
// etcd has.
Task<bool> roster_shows_it_is_ours(Kv& kv, const Bucket& bucket, const Owner& owner) {
  const Series series = roster_series(bucket);
  const Series::Survey stored = co_await series.survey();
  const Roster ours = (co_await load<Roster>(kv, std::string(kRosterKey))).value;
  if (stored.readable) co_return encode(decode<Roster>(stored.readable->content)) == encode(ours);
  co_return stored.highest == 0 && !owner.labelled && !co_await holds_history(bucket);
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

Task<uint32_t> confirm_ownership(Kv& kv, const Bucket& bucket) {
  Owner owner = (co_await load_owner(kv)).value;
  if (owner.adopting)
    throw Error(ErrorCode::kFailed,
                "the bucket is being adopted; if that was cut short, run `varve adopt` again");
  std::array<std::optional<Label>, 2> labels;
  std::optional<Label> spare;
  std::optional<Error> unreadable;
  co_await parallel_for(3, 3, [&](size_t later) -> Task<> {
    if (later == 2) {
      spare = co_await find_label(bucket, spare_label_key(owner.era));
      co_return;
    }
    try {
      labels.at(later) = co_await read_label(bucket, owner.era + static_cast<uint32_t>(later));
    } catch (const Error& error) {
      if (!is_unreadable_label(error) || later == 1 || !owner.labelled) throw;
      unreadable = error;
    }
  });
  auto& [ours, successor] = labels;
  bool is_ours = !ours && owner.stamps.empty() && co_await roster_shows_it_is_ours(kv, bucket, owner);
  // On a new bucket, another node may have written the label meanwhile, and then rosters.
  if (!ours && !is_ours && !owner.labelled) ours = co_await read_label(bucket, owner.era);
  is_ours = is_ours || proves(ours, owner) || proves(spare, owner);
  // Two nodes may each have stored one label again. A roster is published only beside a proven one, so an
  // empty bucket would have had to get all three while they were on their way.
  std::optional<uint64_t> stamp;
  if (!is_ours && ours && spare && ours->cluster == owner.cluster && spare->cluster == owner.cluster &&
      co_await roster_shows_it_is_ours(kv, bucket, owner)) {
    is_ours = true;
    stamp = ours->stamp;
  }
  if (ours ? ours->cluster != owner.cluster : !is_ours && !owner.labelled) {
    throw Error(ErrorCode::kFailed,
                "the bucket belongs to another cluster: use an empty bucket or prefix, or take this one over "
                "with `varve adopt`");
  }
  if (!is_ours && unreadable && !successor && !owner.is_outdated)
    throw Error(unreadable->code(), "{}. If the bucket is the right one, run `varve adopt`",
                unreadable->what());
  const uint32_t era = owner.era;
  const auto verdict = [&, is_fenced = successor.has_value()](Owner& recorded) {
    if (recorded.era != era) return;
    if (stamp) add_stamp(recorded, *stamp);
    recorded.is_fenced = is_fenced;
    recorded.is_emptied = !is_ours;
    recorded.labelled = recorded.labelled || !trouble_of(recorded);
  };
  const Bytes before = encode(owner);
  const bool was_labelled = owner.labelled;
  verdict(owner);
  if (!trouble_of(owner) && !stamp) {
    if (!ours && !proves(spare, owner)) co_await write_label(bucket, era, ours.emplace(owner.cluster));
    try {
      stamp = co_await mend_labels(bucket, owner, ours, spare);
    } catch (const Error& error) {
      if (!was_labelled) throw;
      spdlog::debug("the bucket goes on with one label: {}", error.what());
    }
  }
  if (stamp || encode(owner) != before) co_await record_verdict(kv, verdict);
  if (const auto trouble = trouble_of(owner)) throw Error(ErrorCode::kFailed, "{}", trouble->what);
  co_return era;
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
      if (!co_await has_proven_label(kv, bucket, era) && !(co_await load_owner(kv)).value.is_starting_over)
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
