// Calls from one node to another's shard of the index.
#pragma once

#include "index/index.h"
#include "net/rpc.h"

namespace varve {

// Of two nodes that are about to store the same data, the one with the later ticket waits for the other.
struct Ticket {
  Timestamp time;
  uint64_t node = 0;
  auto operator<=>(const Ticket&) const = default;
};

struct FoundHooks {
  std::vector<Hit> hits;
  uint32_t claimed = 0;  // Sampled hooks that are unknown, and that an earlier ticket is storing.
};

struct FindHooksRequest {
  static constexpr std::string_view kMethod = "index.find";
  using Reply = FoundHooks;
  std::vector<Hook> hooks;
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
};

}  // namespace varve
