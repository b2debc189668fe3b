// Says which frames may hold data like this. It is only a hint: callers compare the bytes.
#pragma once

#include <vector>

#include "base/ids.h"
#include "base/task.h"

namespace varve {

// The key of one anchor in 128, so about one for every 32 KiB.
using Hook = uint64_t;
constexpr bool is_hook(uint64_t anchor_key) { return anchor_key % 128 == 0; }

// One hook in 8 is stored with its pack, and remembered for good. The others are remembered while recent.
constexpr bool is_sampled(Hook hook) { return hook % 1024 == 0; }

struct FrameId {
  PackId pack;
  uint8_t frame = 0;
  auto operator<=>(const FrameId&) const = default;
};

// The hooks of each frame of a pack.
using PackHooks = std::vector<std::vector<Hook>>;

// No call throws, or waits for long.
class Index {
 public:
  virtual ~Index() = default;

  // One frame for each hook that is known, in any order.
  virtual Task<std::vector<FrameId>> find(std::vector<Hook> hooks) = 0;

  virtual Task<> add(PackId pack, PackHooks hooks) = 0;
};

}  // namespace varve
