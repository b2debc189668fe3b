#pragma once

#include <filesystem>

#include "base/io/disk.h"

namespace varve::cli {

// Unless one is chosen: $TMPDIR, or /var/tmp, which unlike /tmp is seldom in memory.
std::filesystem::path scratch_parent(std::filesystem::path chosen);

// A new, private folder that is removed with all that it holds.
class ScratchFolder {
 public:
  // Under scratch_parent(). Unless that was chosen, /tmp or /dev/shm stands in for one that cannot be
  // written.
  explicit ScratchFolder(std::filesystem::path parent = {});
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder();

  const std::filesystem::path& path() const { return path_; }

 private:
  bool make_under(const std::filesystem::path& parent);

  std::filesystem::path path_;
};

// Where a ScratchFolder would be. It has no name, so a kill leaves nothing behind.
Task<std::unique_ptr<File>> open_scratch_file(std::filesystem::path parent);

}  // namespace varve::cli
