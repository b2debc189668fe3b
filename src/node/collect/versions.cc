#include "node/collect/versions.h"

#include "base/runtime/runtime.h"
#include "stored/pack/pack_file.h"

namespace varve {
namespace {

constexpr std::string_view kAllottedPrefix = "collection/allotted/";
constexpr std::string_view kUsedPrefix = "collection/used/";
constexpr std::string_view kKeptPrefix = "collection/kept/";  // Before the key of a pack, with no value.
constexpr uint32_t kSerialsInRow = 1024;
constexpr size_t kDistinctSizes = 1024;

// Only release 0.1.0 wrote these.
constexpr std::array kOldKeys = {"collection/versions", "collection/unlisted"};

using Allotted = std::pair<PackId, uint32_t>;

// Millions of packs may have been hollowed, so neighbours share a key. Stored: fields may only be appended.
struct UsedVersions {
  uint64_t writer = 0;
  std::map<uint32_t, uint32_t> highest;  // By serial.
};

std::string key_of(PackId pack) { return fmt::format("{}{}", kAllottedPrefix, pack); }

std::string row_of(PackId pack) {
  return fmt::format("{}{}", kUsedPrefix, PackId{pack.writer, pack.serial / kSerialsInRow * kSerialsInRow});
}

// No pack has that id, so its row stays empty.
std::string forgetting_key() { return row_of(PackId{}); }

Task<uint32_t> highest_used(Kv& kv, PackId pack) {
  Versioned<UsedVersions> row = co_await load<UsedVersions>(kv, row_of(pack));
  co_return row.value.highest[pack.serial];
}

Task<> record_used(Kv& kv, PackId pack, uint32_t version) {
  while (true) {
    auto [row, revision] = co_await load<UsedVersions>(kv, row_of(pack));
    row.writer = pack.writer;
    row.highest[pack.serial] = std::max(row.highest[pack.serial], version);
    if (co_await replace(kv, row_of(pack), revision, row)) co_return;
  }
}

// A row that changes meanwhile is left for the next collection.
Task<> drop_used(Kv& kv, const ObjectSet& doomed) {
  const KvListing rows = co_await kv.list(std::string(kUsedPrefix));
  for (const KvEntry& entry : rows.entries) {
    co_await yield();
    auto row = decode<UsedVersions>(entry.value);
    const auto is_doomed = [&](const auto& used) { return doomed.contains({row.writer, used.first}); };
    if (std::erase_if(row.highest, is_doomed) == 0) continue;
    std::optional<Bytes> left;
    if (!row.highest.empty()) left = encode(row);
    co_await kv.commit({.expect = {{entry.key, entry.revision}}, .changes = {{entry.key, left}}});
  }
}

// A version enters its row before its allotment goes, so this and last_version() read the row last.
Task<std::optional<Allotment>> allot(Kv& kv, PackId pack, uint32_t stored, uint32_t highest) {
  while (true) {
    const auto [allotted, revision] = co_await load<Allotted>(kv, key_of(pack));
    const uint32_t version = std::max(stored, allotted.second) + 1;
    if (version > highest) co_return std::nullopt;
    const Allotted next(pack, version == kMaxPackVersion ? kLastIsHealings : version);
    const auto taken = co_await replace(kv, key_of(pack), revision, next);
    if (!taken) continue;
    stored = co_await highest_used(kv, pack);
    if (version > stored) co_return Allotment{pack, version, allotted.second, *taken};
  }
}

}  // namespace

Task<uint32_t> last_version(Kv& kv, PackId pack) {
  const uint32_t allotted = (co_await load<Allotted>(kv, key_of(pack))).value.second;
  co_return std::max(allotted, co_await highest_used(kv, pack));
}

Task<std::optional<Allotment>> allot_to_hollowing(Kv& kv, PackId pack, uint32_t stored) {
  return allot(kv, pack, stored, kMaxPackVersion - 1);
}

Task<std::optional<Allotment>> allot_to_healing(Kv& kv, PackId pack, uint32_t stored) {
  if (const auto allotment = co_await allot(kv, pack, stored, kMaxPackVersion)) co_return allotment;
  while (true) {
    const auto [allotted, revision] = co_await load<Allotted>(kv, key_of(pack));
    if (allotted.second < kLastIsHealings) co_return std::nullopt;
    if (const auto taken = co_await replace(kv, key_of(pack), revision, Allotted(pack, allotted.second + 1)))
      co_return Allotment{pack, kMaxPackVersion, allotted.second, *taken,
                          allotted.second + 1 - kLastIsHealings};
  }
}

// The padding is hooks, which are only hints. Each takes a byte, but a length that grows may skip a size.
Chain with_size_of_its_own(const Key& key, const Allotment& allotment, const Chain& object) {
  if (allotment.version < kMaxPackVersion) return object;
  const PackTail whole = open_whole(key, allotment.pack, flatten(object));
  std::vector<SealedFrame> frames;
  for (const FrameEntry& entry : whole.directory.frames)
    frames.push_back({entry.content, entry.bases, {whole.find(entry.stored).value()}});
  for (;; frames.front().hooks.push_back(0)) {
    Chain padded = assemble_pack(key, frames, whole.directory.kept_bytes);
    if (size_of(padded) % kDistinctSizes == allotment.repeats % kDistinctSizes) return padded;
  }
}

Task<Revision> last_forgetting(Kv& kv) {
  co_return (co_await load<UsedVersions>(kv, forgetting_key())).revision;
}

// If another collection has moved it meanwhile, this one may have planned for a pack that is dead by now.
Task<Revision> begin_forgetting(Kv& kv, Revision known) {
  if (const auto moved = co_await replace(kv, forgetting_key(), known, UsedVersions{})) co_return *moved;
  co_await kv.commit({.changes = {{forgetting_key(), encode(UsedVersions{})}}});
  co_return known;
}

Task<bool> claim_version(Kv& kv, Allotment& allotment, Revision forgotten) {
  const std::string key = key_of(allotment.pack);
  const Bytes same = encode(Allotted(allotment.pack, allotment.version));
  const auto moved = co_await kv.commit(
      {.expect = {{key, allotment.revision}, {forgetting_key(), forgotten}}, .changes = {{key, same}}});
  if (moved) allotment.revision = *moved;
  co_return moved.has_value();
}

Task<> release_version(Kv& kv, Allotment allotment, bool is_stored) {
  if (is_stored) co_await record_used(kv, allotment.pack, allotment.version);
  const std::string key = key_of(allotment.pack);
  std::optional<Bytes> left;
  if (!is_stored && allotment.before > 0) left = encode(Allotted(allotment.pack, allotment.before));
  co_await kv.commit({.expect = {{key, allotment.revision}}, .changes = {{key, left}}});
}

Task<> skip_version(Kv& kv, PackId pack, uint32_t version) {
  while (true) {
    const auto [allotted, revision] = co_await load<Allotted>(kv, key_of(pack));
    if (allotted.second >= version || co_await replace(kv, key_of(pack), revision, Allotted(pack, version)))
      co_return;
  }
}

Task<> keep_earlier_versions(Kv& kv, PackId pack) {
  co_await kv.commit({.changes = {{std::string(kKeptPrefix) + pack_key(pack), Bytes()}}});
}

Task<ObjectSet> load_packs_with_kept_versions(Kv& kv) {
  ObjectSet packs;
  const KvListing listing = co_await kv.list(std::string(kKeptPrefix));
  for (const KvEntry& entry : listing.entries) {
    if (const auto pack = parse_pack_key(entry.key.substr(kKeptPrefix.size()))) packs.add(*pack);
  }
  co_return packs;
}

Task<ObjectSet> find_allotted(Kv& kv, const ObjectSet& packs) {
  ObjectSet found = co_await load_packs_with_kept_versions(kv);
  for (const auto& [pack, version] : co_await load_all<Allotted>(kv, std::string(kAllottedPrefix)))
    found.add(pack);
  const KvListing rows = co_await kv.list(std::string(kUsedPrefix));
  for (const KvEntry& entry : rows.entries) {
    co_await yield();
    const auto row = decode<UsedVersions>(entry.value);
    for (const auto& [serial, version] : row.highest) found.add({row.writer, serial});
  }
  found &= packs;
  co_return found;
}

Task<> drop_allotments(Kv& kv, const ObjectSet& doomed) {
  std::vector<std::string> keys;
  ObjectSet kept = co_await load_packs_with_kept_versions(kv);
  kept &= doomed;
  for (const uint64_t writer : kept.writers()) {
    for (const PackId pack : kept.of_writer(writer))
      keys.push_back(std::string(kKeptPrefix) + pack_key(pack));
  }
  for (const auto& [pack, version] : co_await load_all<Allotted>(kv, std::string(kAllottedPrefix))) {
    if (doomed.contains(pack)) keys.push_back(key_of(pack));
  }
  for (const char* key : kOldKeys) {
    if (co_await kv.get(key)) keys.emplace_back(key);
  }
  for (const std::string& key : keys) co_await kv.commit({.changes = {{key, std::nullopt}}});
  co_await drop_used(kv, doomed);
}

}  // namespace varve
