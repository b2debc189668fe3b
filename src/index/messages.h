// Calls from one node to another's shard of the index.
#pragma once

#include "index/index.h"
#include "net/rpc.h"

namespace varve {

struct HookEntry {
  Hook hook = 0;
  uint8_t frame = 0;
};

struct FindHooksRequest {
  static constexpr std::string_view kMethod = "index.find";
  using Reply = std::vector<FrameId>;
  std::vector<Hook> hooks;
};

struct AddHooksRequest {
  static constexpr std::string_view kMethod = "index.add";
  using Reply = Done;
  PackId pack;
  std::vector<HookEntry> entries;
};

}  // namespace varve
