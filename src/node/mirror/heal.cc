#include "node/mirror/heal.h"

#include <spdlog/spdlog.h>

#include "node/catalogue/mirror_note.h"
#include "node/collect/kept_note.h"
#include "node/collect/mark.h"
#include "node/collect/store_check.h"
#include "node/mirror/copier.h"
#include "node/mirror/sweep.h"
#include "stored/catalogue/catalogue.h"
#include "stored/catalogue/layout.h"
#include "stored/pack/pack_file.h"

namespace varve::mirror {
namespace {

constexpr size_t kPacksAtOnce = 32;
constexpr size_t kGroupsAtOnce = 16;

Task<> remove_damaged_versions(Route& route, PackId pack, uint32_t first, uint32_t last) {
  for (uint32_t version = first; version <= last; ++version) {
    const auto object = co_await route.to.store.get(pack_key(pack, version), Urgency::kData);
    try {
      if (object) co_await verify_pack(route.to.key, pack, *object);
      continue;
    } catch (const PackError& error) {
      spdlog::info("deleting {}: {}", pack_key(pack, version), error.what());
    }
    co_await route.to.store.remove({pack_key(pack, version)});
  }
}

// A higher version would hide the one that is put back, which has all that it had.
Task<> put_back_pack(Route& route, PackId pack, std::map<PackId, uint32_t>& hollowed) {
  const uint32_t version = co_await copy_pack(route, pack);
  co_await remove_damaged_versions(route, pack, version + 1, kMaxPackVersion);
  if (version > 0) hollowed[pack] = version;
}

// A lower version has more, and its sound parts may be needed, so it goes only if no point does need them.
Task<> remove_fuller_versions(Route& route, std::map<PackId, uint32_t> hollowed) {
  std::vector<Timeline> timelines;
  for (const std::string& name : co_await find_group_names(route.to)) {
    if (const auto found = co_await find_any_catalogue(route.to, name); found && !found->deleted)
      timelines.push_back(found->timeline);
  }
  co_await read_through(route, hollowed, std::move(timelines));
  for (const auto& [pack, version] : hollowed) co_await remove_damaged_versions(route, pack, 0, version - 1);
}

Task<> put_back_timeline(Route& route, std::string group) {
  Copier copier(route);
  co_await copier.copy_timeline((co_await find_catalogue(route.to, group)).timeline, {});
}

Task<> unless_damaged(Task<> work) {
  try {
    co_await work;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    spdlog::info("not healed from the other bucket: {}", error.what());
  }
}

// A cluster may have moved onto it, or adopted it.
Task<bool> is_still_a_mirror(Bucket bucket) {
  const auto note = co_await read_mirror_note(bucket);
  if (!note || co_await bucket.store.get(std::string(kMovedKey), Urgency::kMetadata)) co_return false;
  co_return note->owners.empty() ||
      !co_await bucket.store.get(label_key(note->owners.rbegin()->first + 1), Urgency::kMetadata);
}

// A mirror is never ahead of a sound bucket. Only a cluster may store its catalogue again, so this puts back
// what that will need, and returns the groups that wait for it.
Task<std::vector<Damage>> put_back_later_history(Route& route, std::string only_group) {
  std::vector<Damage> behind;
  if (!co_await is_still_a_mirror(route.from)) co_return behind;
  const std::vector<std::string> names = co_await find_group_names(route.from);
  co_await parallel_for(names.size(), kGroupsAtOnce, [&](size_t i) -> Task<> {
    const std::string& name = names[i];
    if (!only_group.empty() && name != only_group) co_return;
    const auto held = co_await find_any_catalogue(route.from, name);
    std::optional<Catalogue> own;
    co_await unless_damaged([&]() -> Task<> { own = co_await find_any_catalogue(route.to, name); }());
    if (!held || held->deleted || (own && own->sequence >= held->sequence)) co_return;
    behind.push_back({.key = catalogue_series(route.to, name).key_of(held->sequence),
                      .what = fmt::format("the catalogue of {} is older than its mirror's. Run this with the "
                                          "cluster's config, or restore from the mirror",
                                          name)});
    Copier copier(route);
    co_await unless_damaged(copier.copy_timeline(held->timeline, {}));
    co_await unless_damaged(copier.copy_packs());
  });
  co_return behind;
}

}  // namespace

// What is put back may name more that is lost.
Task<Healed> heal_from(Bucket other, Bucket damaged, std::string group, bool read_data, size_t memory,
                       std::string& doing) {
  if (other.key != damaged.key)
    throw Error(ErrorCode::kUsage,
                "the kit of --heal-from has another encryption key, so it is no copy of this bucket");
  Route route{other, damaged};
  doing = "comparing the buckets' catalogues";
  const std::vector<Damage> behind = co_await put_back_later_history(route, group);
  bool has_filled_rebuilt = false;
  for (std::set<std::string> tried;;) {
    CheckReport report = co_await check_store(damaged, group, read_data, memory, doing);
    doing = "copying from the other bucket";
    const uint64_t before = route.copied_bytes;
    ObjectSet packs;
    std::set<std::string> groups;
    for (const Damage& damage : report.damage) {
      if (!tried.insert(damage.key).second) continue;
      if (const auto pack = parse_pack_key(damage.key)) {
        packs.add(*pack);
      } else {
        for (const SpoiledPoints& spoiled : damage.spoils) groups.insert(spoiled.group);
      }
    }
    for (const std::string& name : groups) co_await unless_damaged(put_back_timeline(route, name));
    // A sound pack is blamed for text that the rebuilt version of its base lacks.
    if (packs.size() > 0 && !std::exchange(has_filled_rebuilt, true)) {
      co_await for_each_object(co_await list_kept_notes(damaged.store), kPacksAtOnce,
                               [&](PackId pack) -> Task<> {
                                 if (co_await copy_earlier_versions(route, pack, kMaxPackVersion))
                                   tried.insert(pack_key(pack));
                               });
    }
    std::map<PackId, uint32_t> hollowed;
    co_await for_each_object(packs, kPacksAtOnce, [&](PackId pack) {
      return unless_damaged(put_back_pack(route, pack, hollowed));
    });
    if (!hollowed.empty()) co_await unless_damaged(remove_fuller_versions(route, std::move(hollowed)));
    if (route.copied_bytes > before) continue;
    for (const Damage& damage : report.damage) tried.erase(damage.key);
    report.damage.insert(report.damage.end(), behind.begin(), behind.end());
    co_return Healed{{tried.begin(), tried.end()}, std::move(report)};
  }
}

}  // namespace varve::mirror
