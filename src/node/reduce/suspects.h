// The writes that were being unfolded when this node's process ended. Should one of them have ended it, the
// next process would meet it again in the journal, so they are stored as they came.
#pragma once

#include <list>

#include "base/runtime/sync.h"
#include "node/reduce/reducer.h"

namespace varve {

// Its file is a row of fingerprints, which ends at a zero. A slow, full or damaged disk costs only this
// guard.
class Suspects {
 public:
  // `disk` may be null.
  explicit Suspects(Disk* disk) : disk_(disk) {}

  using Work = std::function<Task<>(std::vector<size_t> admitted)>;

  // Runs `work` on the indexes of the writes that may be unfolded. Until it ends, they are suspects for the
  // next process. Calls may overlap, and their work begins in their order.
  Task<> watch(std::span<const HostWrite> writes, Work work);

 private:
  Task<> load();
  Task<> note();
  Task<> attempt(Task<> step);

  Disk* disk_;
  std::unique_ptr<File> file_;
  std::vector<uint32_t> known_;               // Sorted. They come first in the file.
  std::list<std::vector<uint32_t>> watched_;  // Of each call.
  Semaphore noting_{1};
  Instant resting_until_;
};

}  // namespace varve
