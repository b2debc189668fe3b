// While a volume is rechecked, its primary may have the only trace of a write that the log has lost. So no
// byte that has yet to be compared is overwritten before its checksum is durable in the state directory.
#pragma once

#include "base/io/disk.h"
#include "base/util/range_set.h"
#include "host/splitter/primary.h"

namespace varve::splitter {

class Overwritten {
 public:
  // Unless the log has lost a write, history has the primary's bytes in `range` at the position `at`.
  struct Sum {
    Position at;
    Range range;            // At most a MiB, unless it is zeros.
    uint64_t checksum = 0;  // Zero for zeros.
  };

  // Checks some sums, and returns once the log knows of any that is wrong.
  using Check = std::function<Task<>(std::vector<Sum>)>;

  Overwritten(Disk& disk, std::string name) : disk_(disk), name_(std::move(name)) {}

  static uint64_t checksum_of(ByteView content) { return checksum(content) | 1; }

  // Fills in the checksums of ranges of any length from `primary`, and returns once they are durable.
  Task<> add(Primary& primary, std::vector<Sum> wanted);

  // Passes on all that have been added, and forgets them.
  Task<> drain(Check check);

  Task<> discard();
  bool is_in_use() const { return file_ != nullptr; }

 private:
  Task<std::shared_ptr<File>> open();

  Disk& disk_;
  std::string name_;
  std::shared_ptr<File> file_;
  uint64_t drained_ = 0;  // Offsets in the file.
  uint64_t end_ = 0;
};

}  // namespace varve::splitter
