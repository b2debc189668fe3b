#include "stored/catalogue/kept_catalogues.h"

#include <spdlog/spdlog.h>

#include "base/runtime/scope.h"
#include "base/util/codec.h"
#include "stored/catalogue/envelope.h"
#include "stored/catalogue/layout.h"
#include "stored/timeline/retention.h"

namespace varve {
namespace {

constexpr std::string_view kFolder = "mirror/kept/";
constexpr std::string_view kBeforeNewPolicy = "-policy";
constexpr Duration kListingPatience = 10s;

std::string folder_of(const Bucket& bucket, const GroupInfo& group) {
  return std::string(kFolder) +
         catalogue_series(bucket, group.name).folder().substr(kCataloguesFolder.size());
}

Timestamp start_of(const std::string& key) {
  return Timestamp(Duration(std::strtoll(key.substr(key.rfind('-') + 1).c_str(), nullptr, 16)));
}

Task<std::optional<Catalogue>> read_kept(Bucket bucket, std::string key) {
  const auto stored = co_await bucket.store.get(key, Urgency::kMetadata);
  if (!stored) co_return std::nullopt;
  co_return decode<Catalogue>(unwrap(bucket.key, key, *stored));
}

// Within an era, a moment that one catalogue has dropped is in no later one.
Task<std::optional<Catalogue>> search(Bucket bucket, std::span<const std::string> keys, GroupId group,
                                      Timestamp moment) {
  std::optional<Catalogue> found;
  while (!keys.empty()) {
    const size_t middle = keys.size() / 2;
    std::optional<Catalogue> kept = co_await read_kept(bucket, keys[middle]);
    const bool covers = kept && kept->group.id == group && moment <= kept->state.time;
    if (covers && !(co_await load_retention(bucket, kept->timeline)).keeps(moment)) {
      keys = keys.first(middle);
      continue;
    }
    if (covers) found = std::move(kept);
    keys = keys.subspan(middle + 1);
  }
  co_return found;
}

}  // namespace

Task<> keep_catalogue(Bucket bucket, Catalogue held, const Catalogue& next, Timestamp since) {
  const bool is_new_policy = held.group.policy.keep_all != next.group.policy.keep_all ||
                             held.group.policy.keep != next.group.policy.keep;
  if (!is_new_policy && next.timeline.all_since == held.timeline.all_since &&
      next.timeline.points == held.timeline.points)
    co_return;
  const std::string key =
      fmt::format("{}{:016x}{}-{:016x}", folder_of(bucket, held.group), held.sequence,
                  is_new_policy ? kBeforeNewPolicy : "", since.time_since_epoch().count());
  co_await bucket.store.put(key, {wrap(bucket.key, key, encode(held))}, Urgency::kMetadata);
}

Task<bool> keeps_what_a_policy_dropped(Bucket bucket, Catalogue newest) {
  const Timestamp time = newest.state.time;
  for (const ListedObject& object : co_await bucket.store.list(folder_of(bucket, newest.group))) {
    if (object.key.find(kBeforeNewPolicy) == std::string::npos) continue;
    try {
      const std::optional<Catalogue> kept = co_await read_kept(bucket, object.key);
      if (!kept || kept->group.id != newest.group.id ||
          kept->sequence / kEraLength != newest.sequence / kEraLength)
        continue;
      const Retention had = co_await load_retention(bucket, kept->timeline);
      const Retention has = co_await load_retention(bucket, newest.timeline);
      const Retention would =
          plan_retention(kept->group.policy, newest.state, had, time, {}, {}, newest.calendar);
      const Timestamp first = std::max(would.all_since, kept->state.first_point.value_or(time));
      if ((first < has.all_since && first < kept->state.time) ||
          !std::ranges::all_of(would.points, [&](Timestamp point) { return has.keeps(point); }))
        co_return true;
    } catch (const Error& error) {  // Then it gives no moment either.
      if (error.code() != ErrorCode::kDamaged) throw;
    }
  }
  co_return false;
}

std::optional<Timestamp> kept_since(std::string_view key) {
  return key.starts_with(kFolder) ? std::optional(start_of(std::string(key))) : std::nullopt;
}

Task<> drop_kept_catalogues(Bucket bucket, Timestamp time, std::optional<GroupInfo> only) {
  std::vector<std::string> keys;
  for (ListedObject& object :
       co_await bucket.store.list(only ? folder_of(bucket, *only) : std::string(kFolder))) {
    if (start_of(object.key) <= time) keys.push_back(std::move(object.key));
  }
  if (!keys.empty()) co_await bucket.store.remove(std::move(keys));
}

Task<std::optional<Catalogue>> find_kept_catalogue(Bucket bucket, GroupInfo group, Timestamp moment) {
  const std::string folder = folder_of(bucket, group);
  std::map<uint64_t, std::vector<std::string>, std::greater<>> by_era;
  try {
    for (ListedObject& object :
         co_await with_timeout(kListingPatience, "listing", bucket.store.list(folder))) {
      const uint64_t sequence = std::strtoull(object.key.substr(folder.size()).c_str(), nullptr, 16);
      by_era[sequence / kEraLength].push_back(std::move(object.key));
    }
  } catch (const Error& error) {  // Any other bucket must be readable without listings.
    spdlog::warn("if this bucket is a mirror, it may still have that moment: {}", error.what());
  }
  for (auto& [era, keys] : by_era) {
    std::ranges::sort(keys);
    if (auto found = co_await search(bucket, keys, group.id, moment)) co_return found;
  }
  co_return std::nullopt;
}

}  // namespace varve
