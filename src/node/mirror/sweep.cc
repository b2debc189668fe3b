#include "node/mirror/sweep.h"

#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "node/collect/hollow.h"
#include "node/collect/mark.h"
#include "node/mirror/object_kinds.h"
#include "stored/catalogue/writer_id.h"

namespace varve::mirror {
namespace {

constexpr size_t kKeysInDelete = 1000;
constexpr size_t kPacksAtOnce = 8;

using Holdings = std::array<ObjectSet, kKinds>;

Task<Holdings> list_holdings(Bucket bucket) {
  Holdings holdings;
  const std::array folders = {"packs/", "timelines/", "hollowed/"};
  co_await parallel_for(16 * folders.size(), 16, [&](size_t part) -> Task<> {
    const std::string_view folder = folders.at(part % folders.size());
    for (const ListedObject& object :
         co_await bucket.store.list(fmt::format("{}{:x}", folder, part / folders.size()))) {
      if (const auto named = parse_object_key(object.key)) holdings.at(named->kind).add(named->id);
    }
  });
  for (ObjectSet& ids : holdings) {
    for (const uint64_t writer : ids.writers()) {
      if (!is_our_writer(bucket.key, writer)) ids.remove_writer(writer);
    }
  }
  co_return holdings;
}

ObjectSet packs_from(const Holdings& holdings, uint32_t version) {
  ObjectSet packs;
  for (; version <= kMaxPackVersion; ++version) packs += holdings.at(version);
  return packs;
}

// Of the packs that are hollowed.
std::map<PackId, uint32_t> highest_versions(const Holdings& holdings) {
  std::map<PackId, uint32_t> versions;
  for (uint32_t version = 1; version <= kMaxPackVersion; ++version) {
    for (const uint64_t writer : holdings.at(version).writers()) {
      for (const PackId pack : holdings.at(version).of_writer(writer)) versions[pack] = version;
    }
  }
  return versions;
}

// The mirror as it would be with those versions in place of its own.
class AfterHollowing : public ReadingStore {
 public:
  AfterHollowing(Route& route, const std::map<PackId, uint32_t>& versions)
      : route_(route), versions_(versions) {}

 private:
  Task<std::optional<Bytes>> read(ReadObjectRequest request) override {
    const auto pack = parse_stored_pack(request.key);
    if (!pack || !versions_.contains(pack->id))
      co_return co_await read_object(route_.to.store, std::move(request));
    if (pack->version != versions_.at(pack->id)) co_return std::nullopt;
    co_return co_await read_object(route_.from.store, std::move(request));
  }

  Route& route_;
  const std::map<PackId, uint32_t>& versions_;
};

Task<bool> has_sound_version_above(Bucket bucket, PackId pack, uint32_t version, const Holdings& holdings) {
  for (uint32_t higher = kMaxPackVersion; higher > version; --higher) {
    if (!holdings.at(higher).contains(pack)) continue;
    try {
      const auto object =
          co_await of_pack(pack, bucket.store.get(pack_key(pack, higher), Urgency::kBackground));
      if (object) co_await verify_pack(bucket.key, pack, *object);
      co_return object.has_value();
    } catch (const PackError& error) {
      spdlog::warn("the mirror keeps {}: {}", pack_key(pack, version), error.what());
      break;
    }
  }
  co_return false;
}

// Whether every point can be read from the highest versions of those packs. Points may have come back since
// these were copied.
Task<bool> can_do_without(const Route& route, const ObjectSet& packs, const Holdings& holdings,
                          const std::vector<Timeline>& timelines) {
  std::map<PackId, uint32_t> highest = highest_versions(holdings);
  std::erase_if(highest, [&](const auto& pack) { return !packs.contains(pack.first); });
  Route within{route.to, route.to, route.scratch};
  try {
    co_await read_through(within, std::move(highest), timelines);
    co_return true;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    spdlog::info("the mirror still needs some fuller packs: {}", error.what());
  }
  co_return false;
}

Task<uint64_t> remove(Route& route, ObjectSet ids, uint32_t kind, const Holdings& holdings) {
  ObjectSet replaced;
  co_await for_each_object(ObjectSet(ids) &= route.wanted, kPacksAtOnce, [&](PackId pack) -> Task<> {
    if (co_await has_sound_version_above(route.to, pack, kind, holdings)) replaced.add(pack);
  });
  const auto alone = co_await route.deleting.acquire();
  ids -= route.wanted;
  ids += replaced -= route.refilled;
  std::vector<std::string> keys;
  for (const uint64_t writer : ids.writers()) {
    for (const PackId id : ids.of_writer(writer)) keys.push_back(key_of(id, kind));
  }
  if (keys.empty()) co_return 0;
  const Defer forget([&] {
    if (kind <= kMaxPackVersion) route.recollection.reset();
  });
  co_await route.to.store.remove(keys);  // The quarantine confirms the claim.
  co_return keys.size();
}

}  // namespace

std::pair<Timestamp, Timestamp> earliest_and_latest_now(const ObjectStore& store) {
  const Timestamp own = runtime().wall_time();
  const auto date = store.last_date();
  const Timestamp stores = date ? date->time + (now() - date->at) : own;
  return {std::min(own, stores), std::max(own, stores)};
}

Task<std::map<PackId, uint32_t>> list_hollowed(Bucket bucket) {
  co_return highest_versions(co_await list_holdings(bucket));
}

Task<> read_through(Route& route, std::map<PackId, uint32_t> hollowed, std::vector<Timeline> timelines) {
  std::set<PackId> packs;
  for (const auto& [pack, version] : hollowed) packs.insert(pack);
  AfterHollowing after(route, hollowed);
  Prover prover({after, route.to.key}, route.scratch);
  for (const Timeline& timeline : timelines) co_await prover.read_back(timeline, {}, packs);
}

Task<> follow_hollowing(Route& route, std::map<PackId, uint32_t> hollowed, std::vector<Timeline> timelines) {
  if (hollowed.empty()) co_return;
  Holdings at_least = co_await list_holdings(route.to);
  for (uint32_t version = 0; version <= kMaxPackVersion; ++version)
    at_least.at(version) = packs_from(at_least, version);
  std::erase_if(hollowed, [&](const auto& pack) {
    return !route.wanted.contains(pack.first) || at_least.at(pack.second).contains(pack.first);
  });
  try {
    co_await read_through(route, hollowed, timelines);
    auto next = hollowed.begin();
    co_await parallel_for(hollowed.size(), kPacksAtOnce, [&](size_t) -> Task<> {
      const auto [pack, version] = *next++;
      co_await copy_pack(route, pack, version);
    });
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    spdlog::info("the mirror keeps its fuller packs until the next audit: {}", error.what());
  }
}

Task<uint64_t> sweep(Route& route, Claim& claim, Duration delay, std::vector<Timeline> timelines) {
  const Holdings holdings = co_await list_holdings(route.to);
  Holdings unneeded = holdings;
  for (uint32_t kind = 0; kind < kKinds; ++kind)
    unneeded.at(kind) -= (ObjectSet(route.wanted) -= packs_from(holdings, kind + 1));

  const auto [earliest, latest] = earliest_and_latest_now(route.to.store);
  ObjectSet due;
  for (const UnneededObjects& batch : claim.note().unneeded) {
    for (uint32_t version = 0; version <= kMaxPackVersion && batch.since + delay <= earliest; ++version)
      due += ObjectSet(batch.by_kind.at(version)) &= unneeded.at(version);
  }
  if (!co_await can_do_without(route, due &= route.wanted, holdings, timelines)) {
    for (uint32_t version = 0; version <= kMaxPackVersion; ++version) unneeded.at(version) -= due;
  }
  std::vector<UnneededObjects> batches = claim.note().unneeded;
  UnneededObjects& fresh = batches.emplace_back(latest);
  for (const ObjectSet& ids : unneeded) fresh.by_kind.push_back(ids.encode());
  std::vector<UnneededObjects> waiting;
  uint64_t deleted = 0;
  for (UnneededObjects& batch : batches) {
    uint64_t left = 0;
    for (uint32_t kind = 0; kind < kKinds; ++kind) {
      ObjectSet ids(batch.by_kind.at(kind));
      unneeded.at(kind) -= (ids &= unneeded.at(kind));
      batch.by_kind[kind] = ids.encode();
      if (batch.since + delay > earliest) {
        left += ids.size();
        continue;
      }
      for (ObjectSet& some : ids.split(kKeysInDelete))
        deleted += co_await remove(route, std::move(some), kind, holdings);
    }
    if (left > 0) waiting.push_back(std::move(batch));
  }
  const Timestamp audited = earliest;
  co_await claim.change([&](MirrorNote& note) {
    note.unneeded = waiting;
    note.audited = audited;
  });
  co_return deleted;
}

}  // namespace varve::mirror
