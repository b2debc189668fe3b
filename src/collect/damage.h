// The packs that are known to be missing or damaged, in etcd.
#pragma once

#include "collect/messages.h"
#include "control/kv.h"

namespace varve {

Task<std::map<PackId, Damage>> load_damage(Kv& kv);
Task<> save_damage(Kv& kv, PackId pack, Damage damage);
Task<> clear_damage(Kv& kv, PackId pack);

}  // namespace varve
