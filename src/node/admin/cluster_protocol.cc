#include "node/admin/cluster_protocol.h"

#include "clients/net/protocol_version.h"
#include "node/catalogue/ownership.h"

namespace varve {
namespace {

// Where the list of nodes was up to 0.2.0, and in 0.3.0.
constexpr std::string_view kFirstListPrefix = "nodes/";
constexpr std::string_view kSecondListPrefix = "members/";

// These two sort before every name. 0.3.0 wrote the first, and starts only if it comes first.
constexpr std::string_view kMovedKey = "nodes/!moved";
constexpr std::string_view kBarKey = "nodes/!";

constexpr std::string_view kFirstOwnerKey = "bucket/owner";
constexpr size_t kNodesInTransaction = 120;

void require_no_later_release(uint8_t version) {
  if (version <= kProtocolVersion) return;
  throw Error(
      ErrorCode::kDenied,
      "the cluster has been upgraded to version {} of the protocol, and this program speaks {}: install "
      "the new release",
      version, kProtocolVersion);
}

Task<std::vector<KvEntry>> load_old_list(Kv& kv) {
  const bool has_moved = (co_await kv.get(std::string(kMovedKey))).has_value();
  auto listed = (co_await kv.list(std::string(has_moved ? kSecondListPrefix : kFirstListPrefix))).entries;
  std::erase_if(listed, [](const KvEntry& entry) { return entry.key.starts_with(kBarKey); });
  co_return listed;
}

// Makes the present list equal to the old one. An earlier attempt may have copied nodes that have left since.
Task<bool> copy_list(Kv& kv, KvTransaction guard, const std::vector<KvEntry>& old) {
  std::map<std::string, std::optional<Bytes>> values;
  for (const KvEntry& entry : (co_await kv.list(node_key(""))).entries) values[entry.key];
  for (const KvEntry& entry : old) values[node_key(decode<NodeInfo>(entry.value).name)] = entry.value;
  while (!values.empty()) {
    KvTransaction copy = guard;
    for (; !values.empty() && copy.changes.size() < kNodesInTransaction; values.erase(values.begin()))
      copy.changes.push_back({values.begin()->first, values.begin()->second});
    if (!co_await kv.commit(std::move(copy))) co_return false;
  }
  co_return true;
}

// A node that saw another leave the list before it would take that one's disk for lost. So as many leave with
// the switch as fit.
Task<bool> switch_from_unversioned(Kv& kv, KvTransaction change) {
  std::vector<KvEntry> old = co_await load_old_list(kv);
  if (!co_await copy_list(kv, {.expect = change.expect}, old)) co_return false;
  if (!co_await kv.get(std::string(kOwnerKey))) {
    const auto owner = co_await kv.get(std::string(kFirstOwnerKey));
    if (owner && owner->value.text() != "moved")
      change.changes.push_back({std::string(kOwnerKey), owner->value});
  }
  change.changes.push_back({std::string(kBarKey), Bytes(std::string("upgraded"))});
  do {
    for (; !old.empty() && change.changes.size() < kNodesInTransaction; old.pop_back())
      change.changes.push_back({old.back().key, std::nullopt});
    if (!co_await kv.commit(std::exchange(change, {}))) co_return false;
  } while (!old.empty());
  co_return true;
}

}  // namespace

bool ClusterProtocol::is_switched() const { return version.value == kProtocolVersion; }

Task<ClusterProtocol> load_protocol(Kv& kv) {
  ClusterProtocol found{co_await load<uint8_t>(kv, std::string(kProtocolKey))};
  require_no_later_release(found.version.value);
  if (found.is_switched()) co_return found;
  if (found.version.value > 0) {
    found.nodes = co_await load_all<NodeInfo>(kv, node_key(""));
    co_return found;
  }
  for (const KvEntry& entry : co_await load_old_list(kv))
    found.nodes.push_back(decode<NodeInfo>(entry.value));
  co_return found;
}

Task<bool> try_to_switch(Kv& kv, ClusterProtocol seen) {
  KvTransaction change{.expect = {{std::string(kProtocolKey), seen.version.revision}},
                       .changes = {{std::string(kProtocolKey), encode(kProtocolVersion)}}};
  if (seen.version.value == 0) co_return co_await switch_from_unversioned(kv, std::move(change));
  co_return (co_await kv.commit(std::move(change))).has_value();
}

Task<bool> settle_switch(Kv& kv) {
  while (true) {
    const ClusterProtocol seen = co_await load_protocol(kv);
    if (seen.is_switched()) co_return true;
    if (co_await replace(kv, std::string(kProtocolKey), seen.version.revision, seen.version.value))
      co_return false;
  }
}

Task<> watch_protocol(Kv& kv) {
  for (Mirror<uint8_t> version(kv, std::string(kProtocolKey));; co_await version.changed().wait()) {
    if (const uint8_t* found = version.find("")) require_no_later_release(*found);
  }
}

}  // namespace varve
