#include "node/mirror/strays.h"

#include <spdlog/spdlog.h>

#include "base/runtime/offload.h"
#include "stored/catalogue/envelope.h"
#include "stored/catalogue/stray_objects.h"

namespace varve::mirror {

Task<> copy_strays(Route& route, Claim& claim) {
  const std::vector<ListedObject> listed = co_await list_strays(route.from, std::string(kStraysFolder));
  if (listed.empty()) co_return;
  const std::vector<ListedObject> held = co_await list_strays(route.to, std::string(kStraysFolder));
  for (const ListedObject& object : listed) {
    const std::string& key = object.key;
    if (!route.groups.contains(StrayName::parse(key).value().group) || std::ranges::count(held, object) > 0)
      continue;
    if (co_await route.to.store.get_tail(key, 1, Urgency::kMetadata)) continue;
    const std::optional<Bytes> content = co_await route.from.store.get(key, Urgency::kData);
    if (!content) continue;
    try {
      co_await offload(Pool::kCompute, [&] { unwrap(route.from.key, key, *content); });
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;
      spdlog::warn("the mirror goes without {}: {}", key, error.what());
      continue;
    }
    co_await claim.confirm();
    co_await route.to.store.put(key, {*content}, Urgency::kData);
    route.copied_bytes += content->size();
  }
}

Task<uint64_t> delete_strays(Route& route, Claim& claim) {
  const std::vector<ListedObject> held = co_await list_strays(route.to, std::string(kStraysFolder));
  std::vector<std::string> keys;
  for (const ListedObject& object : held) {
    if (!route.groups.contains(StrayName::parse(object.key).value().group)) keys.push_back(object.key);
  }
  if (keys.empty()) co_return 0;
  co_await claim.confirm();
  co_await route.to.store.remove(keys);
  co_return keys.size();
}

}  // namespace varve::mirror
