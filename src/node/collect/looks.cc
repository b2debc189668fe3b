#include "node/collect/looks.h"

#include "node/catalogue/records.h"
#include "node/collect/mark.h"
#include "node/collect/pace.h"

namespace varve {
namespace {

constexpr size_t kLargeLooksAtOnce = 4;

// A look at so few extents is all round trips.
constexpr uint64_t kMostInSmallLook = 20'000;

// So a backlog is thinned in steps, which a restart does not undo. Each step verifies its packs anew.
Duration routine_look_lasts(const GroupPolicy& policy) {
  return std::max<Duration>(1min, thinning_period(policy.keep_all) / 24);
}

// The upkeep node is given up on after twice as long.
constexpr Duration kLongestAtUpkeepNode = 5min;

}  // namespace

Looks::Looks(const Collector::Parts& parts, ClusterClient& cluster, UpkeepClient& upkeep,
             const ObjectSet& entered, bool is_routine)
    : parts_(parts),
      cluster_(cluster),
      upkeep_(upkeep),
      opening_{runtime().random(), is_routine, entered.encode()},
      own_(parts.bucket, parts.bucket, parts.options.read_memory, nullptr) {}

// The ledger's packs take megabytes, so each node gets them once.
Task<> Looks::open() {
  const auto alone = co_await opening_turn_.acquire();
  if (nodes_) co_return;
  const std::vector<Address> all = parts_.directory.addresses();
  std::vector<Address> live;
  co_await parallel_for(all.size(), all.size(), [&](size_t index) -> Task<> {
    Helpers node(cluster_, {all[index]});
    if (co_await node.try_ask(0, opening_)) live.push_back(all[index]);
  });
  std::ranges::sort(live);
  helpers_ = Helpers(cluster_, live);
  nodes_ = std::move(live);
}

size_t Looks::memory_for(const Timeline& timeline) const {
  const bool are_many =
      parts_.directory.groups().all().size() > kLargeLooksAtOnce * parts_.directory.nodes().all().size();
  const bool is_small = are_many && count_open_extents(timeline) <= kMostInSmallLook;
  return parts_.options.read_memory / (is_small ? kMostAtOnce : kLargeLooksAtOnce);
}

Task<LastLook> Looks::take(const GroupInfo& group, Retention plan) {
  const auto record = co_await load<CatalogueRecord>(parts_.kv, catalogue_key(group.name));
  const Catalogue& catalogue = record.value.catalogue;
  LastLookRequest request{.catalogue = catalogue,
                          .policy = group.policy,
                          .plan = std::move(plan),
                          .memory = memory_for(catalogue.timeline),
                          .time = opening_.is_routine ? routine_look_lasts(group.policy) : Duration::max(),
                          .entered = opening_.entered,
                          .collection = opening_.collection,
                          .is_routine = opening_.is_routine};
  if (co_await upkeep_.is_usable()) {
    const auto turn = co_await at_upkeep_node_.acquire();
    LastLookRequest brief = request;
    if (brief.is_routine) brief.time = std::min(brief.time, kLongestAtUpkeepNode);
    if (std::optional<LastLook> look = co_await upkeep_.ask(std::move(brief))) co_return *std::move(look);
  }
  co_await open();
  LastLookRequest shared = request;
  shared.entered.clear();
  shared.nodes = nodes_.value();
  if (std::optional<LastLook> look = co_await helpers_.try_ask(turn_++, std::move(shared)))
    co_return *std::move(look);
  co_return co_await own_.serve(std::move(request));
}

}  // namespace varve
