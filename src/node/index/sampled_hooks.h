// The sampled hooks of all packs, in generations that are filled one after the other.
//
// Lookups never touch the disk. Each generation has a file that lists what was added to it, which is read
// back at the start. The live hooks of one that is partly dead move to the newest. Past the limit on memory,
// the oldest generation goes.
#pragma once

#include <deque>

#include "base/io/disk.h"
#include "base/runtime/sync.h"
#include "node/index/generation.h"
#include "node/index/messages.h"

namespace varve {

class SampledHooks {
 public:
  SampledHooks(Disk& disk, size_t memory_limit) : disk_(disk), memory_limit_(memory_limit) {}

  // Call it first. Until it ends, nothing is found and add() waits. False if more than a tail was lost.
  Task<bool> load();

  // The newest entry for each.
  Task<std::vector<std::optional<FrameId>>> find(std::span<const Hook> hooks);

  // Every hook must be a sampled one. A disk that fails costs only the entries' survival.
  Task<> add(std::span<const AddHooksRequest> packs);

  // Frees the memory and the files of condemned packs' hooks, in the generations that are full by now.
  Task<> forget(const IsCondemned& is_condemned);

  size_t memory() const;

 private:
  Task<bool> load_generation(uint32_t number, bool is_last);
  Task<> start_generation();
  Task<> append(Bytes records);
  Task<> drop_oldest();
  Task<> add_unknown(std::span<AddHooksRequest> packs, const IsCondemned& is_condemned);

  Disk& disk_;
  size_t memory_limit_;
  std::deque<Generation> generations_;
  std::unique_ptr<File> file_;  // Of the last generation.
  uint64_t file_end_ = 0;
  bool loaded_ = false;
  Semaphore tables_{1};
  Semaphore files_{1};
};

}  // namespace varve
