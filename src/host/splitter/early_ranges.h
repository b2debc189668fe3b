// The exact ranges of the last early batches. The file is never synced, so it outlasts a kill and no power
// cut. With it, a start need not take all of the activity log's regions for unknown.
#pragma once

#include <mutex>

#include "base/io/disk.h"
#include "host/splitter/primary.h"

namespace varve::splitter {

class EarlyRanges {
 public:
  static constexpr size_t kMostBatches = 4;  // Under way at once.

  // Returns those of the batches that end after `acknowledged`.
  Task<std::vector<Range>> open(Disk& disk, std::string name, WriteId acknowledged);

  // What notes a batch. It blocks, and throws if it fails.
  std::function<void()> write_of(uint64_t place, WriteId last, std::span<const Edit> edits) const;

 private:
  struct Shared {
    std::mutex mutex;
    std::unique_ptr<File> file;
  };
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace varve::splitter
