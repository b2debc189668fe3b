#include "history/standby/links.h"

#include <spdlog/spdlog.h>

#include "history/standby/folder.h"

namespace varve::standby {
namespace {

namespace fs = std::filesystem;

std::optional<fs::path> find_image_of(const fs::path& disk, const fs::path& directory) {
  std::error_code ignored;
  for (const fs::path& group : fs::directory_iterator(directory, ignored)) {
    for (const fs::path& image : fs::directory_iterator(group, ignored)) {
      if (image.extension() != ".img" && image.extension() != kRetiredEnding) continue;
      if (fs::read_symlink(image, ignored) == disk || fs::equivalent(image, disk, ignored) ||
          fs::canonical(image, ignored) == fs::weakly_canonical(disk, ignored))
        return image;
    }
  }
  return std::nullopt;
}

}  // namespace

void link_disk(const fs::path& folder, const std::string& volume, const fs::path& disk,
               const GroupState& newest) {
  const std::string group = folder.filename();
  const fs::path link = folder / image_name(volume);
  std::error_code error;
  if (fs::read_symlink(link, error) == disk) return;
  const std::optional<fs::path> image = find_image_of(disk, folder.parent_path());
  if (image == link) return;
  if (image && image->native().starts_with((folder / volume).native() + ".at-")) {
    if (!newest.find_volume(volume)) return;
    if (newest.retired.contains(volume) || fs::exists(fs::symlink_status(link, error))) return;
    fs::rename(*image, link, error);  // The standby only went to a point from before the volume.
    if (error) throw Error(ErrorCode::kFailed, "cannot rename {}: {}", image->string(), error.message());
    return;
  }
  if (!newest.find_volume(volume) && !newest.retired.contains(volume))
    throw Error(ErrorCode::kNotFound, "the store's {} has no volume {}", group, volume);
  if (!fs::exists(disk, error)) throw Error(ErrorCode::kUsage, "{} does not exist", disk.string());
  if (image)
    throw Error(ErrorCode::kUsage, "{} is the disk of {}: give {}/{} another", disk.string(), image->string(),
                group, volume);
  fs::create_directories(folder, error);
  fs::create_symlink(disk, link, error);
  if (error)
    throw Error(ErrorCode::kFailed, "cannot link {} to {}: {}", link.string(), disk.string(),
                error.message());
}

bool warn_if_displaced(const fs::path& folder, const std::string& volume, const fs::path& disk) {
  const fs::path link = folder / image_name(volume);
  std::error_code error;
  if (!fs::exists(fs::symlink_status(link, error)) || fs::read_symlink(link, error) == disk) return false;
  const std::optional<fs::path> image = find_image_of(disk, folder.parent_path());
  if (!image || image->extension() != kRetiredEnding) return false;
  spdlog::warn(
      "{0}/{1} is not kept on {2}, which is the retired image {3}. To use that disk again, stop the standby, "
      "and remove both "
      "{3} and {4}",
      folder.filename().string(), volume, disk.string(), image->string(), link.string());
  return true;
}

}  // namespace varve::standby
