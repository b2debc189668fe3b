#include "node/wiring/index_pruning.h"

#include "node/catalogue/condemned.h"
#include "node/collect/collector.h"

namespace varve {
namespace {

constexpr Duration kAfterStart = 10min;
constexpr Duration kEvery = 24h;

}  // namespace

Task<> prune_index(Kv& kv, ClusterIndex& index) {
  co_await sleep_for(kAfterStart);
  co_await repeat("pruning the index", kEvery, [&]() -> Task<> {
    // A cluster that has never collected may have yet to adopt the bucket, and takes all its packs for
    // condemned.
    if (!(co_await load_collector_status(kv)).last_collection) co_return;
    Condemned condemned(kv);
    co_await condemned.refresh();
    co_await index.forget([&](PackId pack) { return condemned.objects().contains(pack); });
  });
}

}  // namespace varve
