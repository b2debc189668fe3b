#include "node/admin/older_releases.h"

#include "node/admin/membership.h"
#include "node/catalogue/ownership.h"

namespace varve {
namespace {

constexpr std::string_view kOldNodesPrefix = "nodes/";
constexpr std::string_view kOldOwnerKey = "bucket/owner";
constexpr std::string_view kMoved = "moved";  // No release can decode it.

// It sorts before every name, so an old node that reads the list stops at it, and knows of no node at all.
std::string bar_key() { return fmt::format("{}!moved", kOldNodesPrefix); }

constexpr Duration kConnectPatience = 2s;
constexpr Duration kTimeToEnd = 1s;
constexpr size_t kNodesInTransaction = 120;

// A node of this release listens only once the old list is empty.
Task<size_t> count_running(Network& network, const std::vector<KvEntry>& listed, const NodeName& self) {
  size_t running = 0;
  co_await parallel_for(listed.size(), listed.size(), [&](size_t index) -> Task<> {
    const auto node = decode<NodeInfo>(listed[index].value);
    if (node.name == self) co_return;
    try {
      co_await with_timeout(kConnectPatience, "connecting", network.connect(node.address));
      ++running;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it is down.
    }
  });
  co_return running;
}

Task<> move_owner(Kv& kv) {
  while (true) {
    const auto old = co_await kv.get(std::string(kOldOwnerKey));
    if (old && old->value.text() == kMoved) co_return;
    KvTransaction move{.expect = {{std::string(kOldOwnerKey), old ? old->revision : Revision{}}},
                       .changes = {{std::string(kOldOwnerKey), Bytes(std::string(kMoved))}}};
    if (old) move.changes.push_back({std::string(kOwnerKey), old->value});
    co_await kv.commit(std::move(move));
  }
}

// A node that saw another leave the list before it would take that one's disk for lost, so all leave at once.
Task<> move_nodes(Kv& kv, std::vector<KvEntry> listed) {
  KvTransaction unlist;
  for (const KvEntry& entry : listed) {
    const NodeName name = decode<NodeInfo>(entry.value).name;
    const bool is_copied =
        (co_await kv.commit({.expect = {{entry.key, entry.revision}},
                             .changes = {{node_key(name), entry.value}, admission_of(name)}}))
            .has_value();
    if (!is_copied) co_return;
    if (unlist.changes.size() < kNodesInTransaction) unlist.changes.push_back({entry.key, std::nullopt});
  }
  co_await kv.commit(std::move(unlist));
}

}  // namespace

Task<bool> try_to_shut_out_older_releases(Kv& kv, Network& network, NodeName self) {
  while (true) {
    std::vector<KvEntry> listed = (co_await kv.list(std::string(kOldNodesPrefix))).entries;
    if (!listed.empty() && listed.front().key == bar_key()) co_return true;
    const size_t running = co_await count_running(network, listed, self);
    if (2 * running > listed.size()) co_return false;
    co_await move_owner(kv);
    if (listed.empty()) {
      co_await kv.commit({.changes = {{bar_key(), Bytes(std::string(kMoved))}}});
      co_return true;
    }
    co_await move_nodes(kv, std::move(listed));
    if (running > 0) co_await sleep_for(kTimeToEnd);  // One that meets the bar first is harmless, but stays.
  }
}

}  // namespace varve
