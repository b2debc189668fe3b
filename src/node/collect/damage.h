// The packs and timeline objects that are known to be missing or damaged, in etcd.
#pragma once

#include <set>

#include "node/catalogue/records.h"
#include "node/collect/messages.h"

namespace varve {

constexpr std::string_view kDamagePrefix = "collection/damage/";
using DamageRecord = std::pair<PackId, Damage>;

Task<std::map<PackId, Damage>> load_damage(Kv& kv);
Task<std::optional<Damage>> load_damage(Kv& kv, PackId object);
// Those that exist, and whose present is still spoiled. One empty name stands for all.
Task<std::set<std::string>> load_unhealed_groups(Kv& kv);

// What `damage` may spoil of `group`, cut around the exceptions.
std::vector<SpoiledPoints> spoiled_stretches(const Damage& damage, std::string_view group);

Spoiled spoiled_by(const std::map<PackId, Damage>& damage, std::string_view group);
Task<Spoiled> load_spoiled(Kv& kv, std::string group);

bool is_of_a_missing_object(const Damage& damage);

// It keeps what is known of the groups that were not `checked`. An object that was only damaged, and is now
// missing, needs a new check.
Task<> save_damage(Kv& kv, PackId pack, Damage damage, std::vector<std::string> checked);
Task<> clear_damage(Kv& kv, PackId pack);

}  // namespace varve
