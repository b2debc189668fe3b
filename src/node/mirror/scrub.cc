#include "node/mirror/scrub.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "node/collect/pace.h"
#include "stored/pack/pack_file.h"

namespace varve::mirror {
namespace {

constexpr size_t kLeastPacks = 64;
constexpr size_t kPacksInBatch = 64;
constexpr size_t kPacksAtOnce = 8;

// The store could be wrong about itself, so some of what it vouches for is read too.
constexpr uint64_t kPacksForOneSampled = 32;

Task<bool> is_sound(Bucket bucket, StoredPack pack) {
  const std::string key = pack_key(pack.id, pack.version);
  try {
    const auto object = co_await of_pack(pack.id, bucket.store.get(key, Urgency::kBackground));
    if (object) co_await verify_pack(bucket.key, pack.id, *object);
    co_return object.has_value();
  } catch (const PackError& error) {
    spdlog::warn("the mirror's {} is copied again: {}", key, error.what());
  }
  co_return false;
}

// Readers turn to another version for what the damaged one cannot give.
Task<> copy_again(Route& route, StoredPack pack) {
  for (const std::optional<uint32_t> version : {std::optional(pack.version), std::optional<uint32_t>()}) {
    try {
      co_await copy_pack(route, pack.id, version);
      co_return;
    } catch (const PackError& error) {
      spdlog::debug("the first bucket cannot replace it: {}", error.what());
    }
  }
}

Task<> scrub_batch(Route& route, std::vector<StoredPack> packs, std::set<PackId>& damaged) {
  std::vector<std::string> keys;
  for (const StoredPack& pack : packs) keys.push_back(pack_key(pack.id, pack.version));
  const std::vector<ListedObject> vouched = co_await route.to.store.verify_in_place(keys);
  co_await parallel_for(packs.size(), kPacksAtOnce, [&](size_t index) -> Task<> {
    if (std::ranges::count(vouched, keys[index], &ListedObject::key) > 0 &&
        runtime().random() % kPacksForOneSampled != 0)
      co_return;
    if (co_await is_sound(route.to, packs[index])) co_return;
    damaged.insert(packs[index].id);
    co_await copy_again(route, packs[index]);
  });
}

}  // namespace

Task<Scrubbed> scrub(Route& route, const std::map<PackId, uint32_t>& versions, PackId after, Duration pause) {
  const double share = std::min(to_seconds(pause) / to_seconds(kScrubCycle), 1.0);
  const auto due = static_cast<size_t>(std::ceil(share * static_cast<double>(versions.size())));
  Scrubbed scrubbed{after};
  auto next = versions.upper_bound(after);
  for (size_t left = std::min(std::max(due, kLeastPacks), versions.size()); left > 0;) {
    std::vector<StoredPack> batch;
    for (; left > 0 && batch.size() < kPacksInBatch; --left, ++next) {
      if (next == versions.end()) next = versions.begin();
      batch.push_back({next->first, next->second});
    }
    scrubbed.last = batch.back().id;
    co_await scrub_batch(route, std::move(batch), scrubbed.damaged);
  }
  co_return scrubbed;
}

}  // namespace varve::mirror
