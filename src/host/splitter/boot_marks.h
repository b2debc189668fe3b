// Marks that outlast a process, but not its machine's boot. No snapshot of a disk brings one back.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

namespace varve::splitter {

class BootMarks {
 public:
  virtual ~BootMarks() = default;

  virtual bool has(uint64_t mark) const = 0;
  virtual void put(uint64_t mark) = 0;  // It may be lost at any time.
  virtual void erase(uint64_t mark) = 0;
};

// Files in /dev/shm. They count only for the user who made them, and only until the directory `state` is used
// on another machine, or its files are put back.
std::shared_ptr<BootMarks> marks_in_kernel(const std::filesystem::path& state);

// They last as long as the result does.
std::shared_ptr<BootMarks> marks_in_memory();

}  // namespace varve::splitter
