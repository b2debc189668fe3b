#include "node/collect/old_checkpoints.h"

#include <spdlog/spdlog.h>

#include "node/catalogue/records.h"
#include "stored/timeline/fallbacks.h"

namespace varve {

Task<bool> link_old_checkpoints(const Collector::Parts& parts, ClusterClient& cluster, std::string group) {
  const auto record = co_await load<CatalogueRecord>(parts.kv, catalogue_key(group));
  MendRequest request;
  try {
    request.unlinked = co_await find_unlinked_checkpoints(parts.bucket, record.value.catalogue.timeline);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    spdlog::info("looking for checkpoints of {} that have no fallback: {}", group, error.what());
  }
  if (request.unlinked.empty()) co_return false;
  co_await cluster.call_leader(group, std::move(request), 2min);
  co_return true;
}

}  // namespace varve
