#include "node/collect/roots.h"

#include "node/catalogue/stored_bookmarks.h"
#include "node/catalogue/stored_points.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 32;  // Each is a few round trips.

Task<std::vector<Catalogue>> load_catalogues(Kv& kv) {
  std::vector<Catalogue> catalogues;
  for (CatalogueRecord& record : co_await load_all<CatalogueRecord>(kv, catalogue_key("")))
    catalogues.push_back(std::move(record.catalogue));
  co_return catalogues;
}

Task<std::set<GroupId>> load_listed_groups(Kv& kv) {
  std::set<GroupId> listed;
  for (const GroupInfo& group : co_await load_all<GroupInfo>(kv, group_key(""))) listed.insert(group.id);
  co_return listed;
}

// Returns whether the group was gone, and still had history.
Task<bool> bury(Kv& kv, Bucket bucket, uint32_t era, GroupInfo group, bool dry_run) {
  while (true) {
    auto [record, revision] = co_await load_checked_record(kv, bucket, group.name);
    const auto listed = co_await load<GroupInfo>(kv, group_key(group.name));
    if (record.catalogue.deleted || record.catalogue.group.id != group.id || listed.value.id == group.id)
      co_return false;
    if (dry_run) co_return true;
    co_await publish(bucket, record.catalogue);
    record.catalogue = {
        .sequence = next_sequence(record.catalogue.sequence, era), .group = group, .deleted = true};
    record.bookmarks.reset();
    KvTransaction transaction{
        .expect = {{catalogue_key(group.name), revision}, {group_key(group.name), listed.revision}},
        .changes = {{catalogue_key(group.name), encode(record)}}};
    erase_bookmarks(group.id, transaction);
    if (co_await kv.commit(std::move(transaction))) {
      co_await publish(bucket, record.catalogue);
      co_return true;
    }
  }
}

}  // namespace

Task<Roots> load_roots(Kv& kv) {
  Roots roots{co_await load_catalogues(kv)};
  for (Pin& pin : co_await load_all<Pin>(kv, std::string(kPinsPrefix))) {
    for (auto& held : pin.timelines) roots.pinned.push_back(std::move(held));
  }
  roots.roster = (co_await load<Roster>(kv, std::string(kRosterKey))).value.sequence;
  co_return roots;
}

Task<Roots> load_unpublished_roots(Kv& kv, Bucket bucket) {
  Roots roots = co_await load_roots(kv);
  const std::set<GroupId> listed = co_await load_listed_groups(kv);
  const std::vector<Catalogue> committed = roots.catalogues;
  std::erase_if(roots.catalogues,
                [&](const Catalogue& catalogue) { return !listed.contains(catalogue.group.id); });
  const Series roster = roster_series(bucket);
  if ((co_await roster.survey()).highest >
      (co_await load<Roster>(kv, std::string(kRosterKey))).value.sequence)
    throw Error(ErrorCode::kFailed, "the bucket has a newer list of groups than etcd knows");
  co_await parallel_for(committed.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    const std::string& name = committed[index].group.name;
    const Series series = catalogue_series(bucket, name);
    const auto newest = co_await series.newest();
    co_await load_checked_record(kv, bucket, name);
    if (!newest) co_return;
    auto stored = decode<Catalogue>(newest->content);
    if (listed.contains(stored.group.id))
      roots.pinned.emplace_back(std::move(stored.group), std::move(stored.timeline));
  });
  co_return roots;
}

Task<std::vector<std::string>> bury_deleted_groups(Kv& kv, Bucket bucket, uint32_t era, bool dry_run) {
  const std::vector<Catalogue> catalogues = co_await load_catalogues(kv);
  const std::set<GroupId> listed = co_await load_listed_groups(kv);
  std::vector<std::string> buried;
  co_await parallel_for(catalogues.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    const Catalogue& catalogue = catalogues[index];
    if (catalogue.deleted || listed.contains(catalogue.group.id)) co_return;
    if (co_await bury(kv, bucket, era, catalogue.group, dry_run)) buried.push_back(catalogue.group.name);
  });
  std::ranges::sort(buried);
  co_return buried;
}

Task<Series::Survey> secure_catalogue(Kv& kv, Bucket bucket, std::string group, Helpers& helpers,
                                      size_t turn) {
  const auto here = [&](SecureCatalogueRequest request) {
    return mend_catalogue(kv, bucket, std::move(request.group));
  };
  co_return co_await helpers.ask(turn, SecureCatalogueRequest{std::move(group)}, here);
}

Task<> secure_roots(Kv& kv, Bucket bucket, const Roots& roots, Helpers& helpers) {
  const uint32_t era = co_await confirm_ownership(kv, bucket);
  co_await enrol(kv, bucket, era, {});
  co_await parallel_for(
      roots.catalogues.size(), kCataloguesForHelper * helpers.size(), [&](size_t index) -> Task<> {
        co_await secure_catalogue(kv, bucket, roots.catalogues[index].group.name, helpers, index);
      });
  // A cluster that adopts the bucket after this finds these catalogues, or later ones.
  co_await confirm_ownership(kv, bucket);
}

Task<> prune_catalogues(Bucket bucket, const Roots& roots) {
  std::map<std::string, uint64_t, std::less<>> newest;
  std::set<std::string> of_deleted;
  for (const Catalogue& catalogue : roots.catalogues) {
    newest[catalogue_series(bucket, catalogue.group.name).folder()] = catalogue.sequence;
    if (catalogue.deleted) of_deleted.insert(long_copy_key(bucket, catalogue.group.name));
  }
  newest[roster_series(bucket).folder()] = roots.roster;
  std::vector<std::string> superseded;
  for (ListedObject& object : co_await bucket.store.list(std::string(kCataloguesFolder))) {
    const auto series = newest.find(std::string_view(object.key).substr(0, object.key.rfind('/') + 1));
    if (of_deleted.contains(object.key) ||
        (series != newest.end() && Series(bucket, series->first).is_superseded(object.key, series->second)))
      superseded.push_back(std::move(object.key));
  }
  if (!superseded.empty()) co_await bucket.store.remove(std::move(superseded));
}

Task<> PinReaper::reap() {
  // While etcd does not answer nobody can renew, so a failure starts every count again.
  const auto before = std::exchange(first_seen_, {});
  decltype(first_seen_) seen;
  for (const KvEntry& entry : (co_await kv_.list(std::string(kPinsPrefix))).entries) {
    const std::pair pin(entry.key, entry.revision);
    const auto known = before.find(pin);
    const Instant since = seen[pin] = known == before.end() ? now() : known->second;
    if (now() - since >= kPinLifetime)
      co_await kv_.commit({.expect = {pin}, .changes = {{entry.key, std::nullopt}}});
  }
  first_seen_ = std::move(seen);
}

}  // namespace varve
