// The sampled hooks of which this node is the heir. They are only on its disk, until a peer asks for them.
#pragma once

#include "base/io/disk.h"
#include "base/runtime/sync.h"
#include "node/index/messages.h"

namespace varve {

class SpareHooks {
 public:
  // Past `limit` bytes, the oldest go.
  SpareHooks(Disk& disk, uint64_t limit) : disk_(disk), limit_(limit) {}

  // Takes the `spares` of each. A disk that fails costs only those.
  Task<> add(std::span<const AddHooksRequest> packs);

  // Frees the room of condemned packs' hooks, in all but the newest file.
  Task<> forget(const IsCondemned& is_condemned);

  Task<> clear();

 private:
  Task<uint32_t> keep_newest(uint64_t bytes);

  Disk& disk_;
  uint64_t limit_;
  std::unique_ptr<File> file_;  // Never one of an earlier process, whose end may be torn.
  uint64_t file_end_ = 0;
  Semaphore writing_{1};
};

}  // namespace varve
