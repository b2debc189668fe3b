#include "node/collect/lost_commits.h"

#include "node/catalogue/condemned.h"
#include "node/catalogue/continuity.h"
#include "node/collect/damage.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 16;

}  // namespace

Task<> give_up_lost_commits(const Collector::Parts& parts, std::string group) {
  const auto records = co_await load_all<CatalogueRecord>(parts.kv, catalogue_key(group));
  KeysById lost;
  co_await parallel_for(records.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    if (group.empty() || records[index].catalogue.group.name == group)
      lost.merge(co_await find_lost(parts.kv, parts.bucket, records[index]));
  });
  if (lost.empty()) co_return;
  const OtherNodes others{parts.self, parts.directory, parts.rpc};
  if (!(co_await others.compare(lost.begin()->second, false)).are_in_favour()) throw others.disagreement();
  ObjectSet given_up;
  const auto known = co_await load_damage(parts.kv);
  for (const auto& [id, key] : lost) {
    given_up.add(id);
    if (!known.contains(id))
      co_await save_damage(parts.kv, id, {key, fmt::format("{} is missing from the store", key)}, {});
  }
  co_await Condemned(parts.kv).add(std::move(given_up));
}

}  // namespace varve
