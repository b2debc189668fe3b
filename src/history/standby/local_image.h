// A standby's disk that is a real file or device.
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "history/standby/folder.h"

namespace varve::standby {

// It blocks. None of the result's calls does, even if it is cancelled, so a disk that hangs stops no other.
std::unique_ptr<StandbyDisk> open_local_image(const std::filesystem::path& path);

// The two parts of a DiskStamp.
std::string lasting_identity_of(const std::filesystem::path& path, bool is_device);
std::string changes_of(const std::filesystem::path& path, const struct stat& facts);

}  // namespace varve::standby
