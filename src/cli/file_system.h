// What a volume's image holds, and which other devices the kernel would open to mount it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/runtime/task.h"
#include "base/util/range.h"

namespace varve::cli {

struct FileSystem {
  std::filesystem::path image;
  Range range;
  std::string partition;  // Its number, unless it fills the image.
  std::string type;
  std::string uuid;

  // Its superblock names other devices by number, path or id. The kernel would take the live ones.
  bool spans_devices = false;
  std::string journal_uuid;  // Set if the only other device is ext4's journal, which `mount` can name.

  bool is_journal() const { return type == "jbd"; }
};

// File systems and ext4's separate journals. It runs blkid and partx, whose output goes to `scratch`.
Task<std::vector<FileSystem>> find_file_systems(std::filesystem::path image, uint64_t size,
                                                std::filesystem::path scratch);

}  // namespace varve::cli
