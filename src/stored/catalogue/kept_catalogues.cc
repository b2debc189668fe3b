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

Task<> keep_catalogue(Bucket bucket, Catalogue catalogue, Timestamp since) {
  const std::string key = fmt::format("{}{:016x}-{:016x}", folder_of(bucket, catalogue.group),
                                      catalogue.sequence, since.time_since_epoch().count());
  co_await bucket.store.put(key, {wrap(bucket.key, key, encode(catalogue))}, Urgency::kMetadata);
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
