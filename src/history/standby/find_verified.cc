#include "history/standby/find_verified.h"

#include "history/standby/local_folder.h"

namespace varve {

std::optional<Position> find_verified(const std::filesystem::path& disk, std::string_view name) {
  if (const auto marked = read_verified_mark(disk, name)) return marked;
  const std::filesystem::path folder = std::filesystem::absolute(disk).parent_path();
  if (fmt::format("{}/{}", folder.filename().string(), disk.stem().string()) != name ||
      disk.extension() != ".img")
    return std::nullopt;
  try {
    const standby::Finding found = standby::LocalFolder(folder).inspect();
    if (found.held && !found.is_pending && found.doubts.empty()) return found.held->position;
  } catch (const Error&) {  // Then nothing speaks for the disk.
  }
  return std::nullopt;
}

}  // namespace varve
