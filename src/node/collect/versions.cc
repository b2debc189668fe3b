#include "node/collect/versions.h"

namespace varve {
namespace {

constexpr std::string_view kAllottedPrefix = "collection/allotted/";

// Only release 0.1.0 wrote these.
constexpr std::array kOldKeys = {"collection/versions", "collection/unlisted"};

using Allotted = std::pair<PackId, uint32_t>;

std::string key_of(PackId pack) { return fmt::format("{}{}", kAllottedPrefix, pack); }

}  // namespace

Task<Allotment> allot_version(Kv& kv, PackId pack, uint32_t stored) {
  while (true) {
    const auto [allotted, revision] = co_await load<Allotted>(kv, key_of(pack));
    const uint32_t version = std::max(stored, allotted.second) + 1;
    if (const auto taken = co_await replace(kv, key_of(pack), revision, Allotted(pack, version)))
      co_return Allotment{pack, version, allotted.second, *taken};
  }
}

Task<bool> claim_version(Kv& kv, Allotment& allotment) {
  const Allotted same(allotment.pack, allotment.version);
  const auto moved = co_await replace(kv, key_of(allotment.pack), allotment.revision, same);
  if (moved) allotment.revision = *moved;
  co_return moved.has_value();
}

Task<> release_version(Kv& kv, Allotment allotment, bool is_stored) {
  const std::string key = key_of(allotment.pack);
  std::optional<Bytes> left;
  if (!is_stored && allotment.before > 0) left = encode(Allotted(allotment.pack, allotment.before));
  co_await kv.commit({.expect = {{key, allotment.revision}}, .changes = {{key, left}}});
}

Task<bool> allot_first_version(Kv& kv, PackId pack) {
  co_return (co_await replace(kv, key_of(pack), {}, Allotted(pack, 1))).has_value();
}

Task<> skip_version(Kv& kv, PackId pack, uint32_t version) {
  while (true) {
    const auto [allotted, revision] = co_await load<Allotted>(kv, key_of(pack));
    if (allotted.second >= version || co_await replace(kv, key_of(pack), revision, Allotted(pack, version)))
      co_return;
  }
}

Task<> drop_allotments(Kv& kv, const ObjectSet& doomed) {
  std::vector<std::string> keys;
  for (const auto& [pack, version] : co_await load_all<Allotted>(kv, std::string(kAllottedPrefix))) {
    if (doomed.contains(pack)) keys.push_back(key_of(pack));
  }
  for (const char* key : kOldKeys) {
    if (co_await kv.get(key)) keys.emplace_back(key);
  }
  for (const std::string& key : keys) co_await kv.commit({.changes = {{key, std::nullopt}}});
}

}  // namespace varve
