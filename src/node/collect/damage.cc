#include "node/collect/damage.h"

#include "protocol/directory.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

std::string key_of(PackId pack) { return fmt::format("{}{}", kDamagePrefix, pack); }

}  // namespace

Task<std::map<PackId, Damage>> load_damage(Kv& kv) {
  std::map<PackId, Damage> all;
  for (const KvEntry& entry : (co_await kv.list(std::string(kDamagePrefix))).entries)
    all.insert(decode<DamageRecord>(entry.value));
  co_return all;
}

Task<std::optional<Damage>> load_damage(Kv& kv, PackId object) {
  const std::optional<KvEntry> entry = co_await kv.get(key_of(object));
  if (!entry) co_return std::nullopt;
  co_return decode<DamageRecord>(entry->value).second;
}

Task<std::set<std::string>> load_unhealed_groups(Kv& kv) {
  std::set<std::string> groups;
  for (const auto& [object, damage] : co_await load_damage(kv)) {
    if (!damage.is_checked) co_return std::set<std::string>{""};
    for (const SpoiledPoints& spoiled : damage.spoils) {
      if (!spoiled.is_unhealed || groups.contains(spoiled.group)) continue;
      if (co_await kv.get(group_key(spoiled.group))) groups.insert(spoiled.group);
    }
  }
  co_return groups;
}

std::vector<SpoiledPoints> spoiled_stretches(const Damage& damage, std::string_view group) {
  std::vector<SpoiledPoints> stretches;
  for (SpoiledPoints rest : damage.spoils) {
    if (rest.group != group) continue;
    for (const Timestamp moment : std::exchange(rest.except, {})) {
      if (moment <= rest.from || moment >= rest.until.value_or(Timestamp::max())) continue;
      stretches.emplace_back(rest).until = moment - 1ns;
      rest.from = moment + 1ns;
    }
    stretches.push_back(std::move(rest));
  }
  return stretches;
}

// Many objects may be lost at once, and each commit carries the stretches, so those that overlap are joined.
Spoiled spoiled_by(const std::map<PackId, Damage>& damage, std::string_view group) {
  Spoiled spoiled;
  for (const auto& [object, each] : damage) {
    for (const auto& [name, moment] : each.stand_ins) {
      if (name == group) spoiled.whole_moments.push_back(moment);
    }
    for (const SpoiledPoints& points : spoiled_stretches(each, group)) {
      insert_stretch(spoiled.stretches,
                     {points.from - 1ns, points.until ? std::optional(*points.until + 1ns) : std::nullopt});
      if (points.whole_at) spoiled.whole_moments.push_back(*points.whole_at);
    }
  }
  return spoiled;
}

Task<Spoiled> load_spoiled(Kv& kv, std::string group) {
  co_return spoiled_by(co_await load_damage(kv), group);
}

bool is_of_a_missing_object(const Damage& damage) {
  return damage.what.ends_with("is missing from the store");
}

Task<> save_damage(Kv& kv, PackId pack, Damage damage, std::vector<std::string> checked) {
  const auto before = co_await load<DamageRecord>(kv, key_of(pack));
  const bool is_worse = is_of_a_missing_object(damage) && !is_of_a_missing_object(before.value.second);
  damage.is_checked = damage.is_checked || (before.value.second.is_checked && !is_worse);
  damage.stand_ins.insert(before.value.second.stand_ins.begin(), before.value.second.stand_ins.end());
  std::ranges::copy_if(
      before.value.second.spoils, std::back_inserter(damage.spoils),
      [&](const SpoiledPoints& spoiled) { return std::ranges::count(checked, spoiled.group) == 0; });
  co_await kv.commit({.changes = {{key_of(pack), encode(std::pair(pack, std::move(damage)))}}});
}

Task<> clear_damage(Kv& kv, PackId pack) { co_await kv.commit({.changes = {{key_of(pack), std::nullopt}}}); }

}  // namespace varve
