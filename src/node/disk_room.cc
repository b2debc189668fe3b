#include "node/disk_room.h"

#include <algorithm>

namespace varve {
namespace {

namespace fs = std::filesystem;

uint64_t bytes_in(const fs::path& folder) {
  uint64_t total = 0;
  std::error_code gone;
  for (const auto& entry : fs::directory_iterator(folder, gone)) {
    if (const uint64_t size = entry.file_size(gone); !gone) total += size;
  }
  return total;
}

}  // namespace

fs::path existing_data_folder(const NodeConfig& node) {
  fs::path folder = absolute(node.data_dir);
  while (!exists(folder)) folder = folder.parent_path();
  return folder;
}

uint64_t room_for_journal(const NodeConfig& node) {
  return fs::space(existing_data_folder(node)).available + bytes_in(node.data_dir / "journal");
}

uint64_t upload_cache_size(const NodeConfig& node) {
  if (node.upload_cache) return *node.upload_cache;
  // The last run's cache lies beside the index, and is replaced.
  const uint64_t room = room_for_journal(node) + bytes_in(node.data_dir / "index");
  return std::min(node.journal_size, (room - std::min(room, node.journal_size)) / 3);
}

}  // namespace varve
