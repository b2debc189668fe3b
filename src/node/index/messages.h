// Calls from one node to another's shard of the index.
#pragma once

#include <map>

#include "clients/net/rpc.h"
#include "node/index/owners.h"

namespace varve {

// Names one batch of one node's process.
struct Ticket {
  uint64_t life = 0;
  uint64_t reservation = 0;
  auto operator<=>(const Ticket&) const = default;
};

// For each other life, how many of the hooks it is storing.
using Holders = std::map<uint64_t, uint32_t>;

struct FoundHooks {
  std::vector<Hit> hits;
  Holders holders;    // Of the hooks that no recent pack has.
  uint64_t life = 0;  // Of the node that answers.
};

struct FindHooksRequest {
  static constexpr std::string_view kMethod = "index.find";
  using Reply = FoundHooks;
  std::vector<Hook> hooks;
  Ticket ticket;
  bool reserves = true;  // Or only looks.
};

struct ReleaseHooksRequest {
  static constexpr std::string_view kMethod = "index.release";
  using Reply = Done;
  Ticket ticket;
};

struct HookEntry {
  Hook hook = 0;
  uint8_t frame = 0;
};

struct AddHooksRequest {
  static constexpr std::string_view kMethod = "index.add";
  using Reply = Done;
  PackId pack;
  std::vector<HookEntry> entries;
  std::vector<HookEntry> spares;  // Sampled hooks of which that node is the heir.
};

// What each of the nodes keeps of a pack.
inline std::vector<AddHooksRequest> share_out(const Owners& owners, PackId pack, const PackHooks& hooks) {
  std::vector<AddHooksRequest> requests(owners.size(), {pack});
  for (size_t frame = 0; frame < hooks.size(); ++frame) {
    for (const Hook hook : hooks[frame]) {
      const HookEntry entry{hook, static_cast<uint8_t>(frame)};
      const size_t owner = owners.of(hook);
      requests[owner].entries.push_back(entry);
      if (is_sampled(hook) && owners.size() > 1) requests[owners.of(hook, owner)].spares.push_back(entry);
    }
  }
  return requests;
}

// Whether no new write may copy from a pack any more. Any thread may call it.
using IsCondemned = std::function<bool(PackId)>;

struct HookFile {
  bool is_spare = false;
  uint32_t number = 0;
  auto operator<=>(const HookFile&) const = default;
};

struct HookCursor {
  HookFile file;
  uint64_t offset = 0;
};

struct HandedOver {
  std::vector<AddHooksRequest> packs;
  std::optional<HookCursor> next;
  bool is_whole = false;  // The shard that answers lacks nothing.
};

// For one page of a shard's files: the entries that `node` must keep among `members`, and did not `before`.
struct HandOverRequest {
  static constexpr std::string_view kMethod = "index.hand-over";
  using Reply = HandedOver;
  NodeName node;
  Members members;
  Members before;
  HookCursor from;
};

}  // namespace varve
