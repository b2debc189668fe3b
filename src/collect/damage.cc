#include "collect/damage.h"

namespace varve {
namespace {

constexpr std::string_view kPrefix = "collection/damage/";

std::string key_of(PackId pack) { return fmt::format("{}{}", kPrefix, pack); }

}  // namespace

Task<std::map<PackId, Damage>> load_damage(Kv& kv) {
  std::map<PackId, Damage> all;
  for (const KvEntry& entry : (co_await kv.list(std::string(kPrefix))).entries)
    all.insert(decode<std::pair<PackId, Damage>>(entry.value));
  co_return all;
}

Task<> save_damage(Kv& kv, PackId pack, Damage damage) {
  co_await kv.commit({.changes = {{key_of(pack), encode(std::pair(pack, std::move(damage)))}}});
}

Task<> clear_damage(Kv& kv, PackId pack) { co_await kv.commit({.changes = {{key_of(pack), std::nullopt}}}); }

}  // namespace varve
