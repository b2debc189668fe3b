#include "node/collect/old_checkpoints.h"

#include <spdlog/spdlog.h>

#include "node/catalogue/records.h"
#include "stored/timeline/fallbacks.h"

namespace varve {
namespace {

constexpr std::string_view kLinkedKey = "collection/linked";

// Stored: fields may only be appended.
struct LinkedGroups {
  uint32_t era = 0;
  std::set<GroupId> groups;
};

// A reader never takes a later checkpoint for an earlier one, so the oldest may be left out.
Timeline without_pages_up_to(Timeline timeline, const ObjectSet& given_up) {
  const std::vector<PageRef>& pages = timeline.pages;
  for (size_t page = 0; page < pages.size(); ++page) {
    const Mark end = page + 1 < pages.size() ? pages[page + 1].first : timeline.open.base.mark;
    if (given_up.contains(pages[page].id)) timeline.all_since = std::max(timeline.all_since, end.time);
  }
  return timeline;
}

}  // namespace

Task<Linking> link_old_checkpoints(const Collector::Parts& parts, ClusterClient& cluster, std::string group,
                                   ObjectSet given_up, bool dry_run) {
  const auto record = co_await load<CatalogueRecord>(parts.kv, catalogue_key(group));
  const Timeline timeline = without_pages_up_to(record.value.catalogue.timeline, given_up);
  MendRequest request;
  try {
    request.unlinked = co_await find_unlinked_checkpoints(parts.bucket, timeline);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    spdlog::info("looking for checkpoints of {} that have no fallback: {}", group, error.what());
    co_return Linking::kPageIsLost;
  }
  if (request.unlinked.empty()) co_return Linking::kFoundNone;
  if (!dry_run) co_await cluster.call_leader(group, std::move(request), 2min);
  co_return Linking::kFoundSome;
}

Task<std::set<GroupId>> load_linked_groups(Kv& kv, uint32_t era) {
  LinkedGroups linked = (co_await load<LinkedGroups>(kv, std::string(kLinkedKey))).value;
  if (linked.era != era) linked.groups.clear();
  co_return std::move(linked.groups);
}

Task<> save_linked_groups(Kv& kv, uint32_t era, std::set<GroupId> groups) {
  const LinkedGroups linked{era, std::move(groups)};
  co_await kv.commit({.changes = {{std::string(kLinkedKey), encode(linked)}}});
}

}  // namespace varve
