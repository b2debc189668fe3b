#pragma once

#include <filesystem>
#include <string>

namespace varve {

// What tells the file or block device at `path` from any other that is put there. A file's outlasts a rename
// and a reboot, but not a copy. A device's lasts while it stays attached. Empty if there is neither.
std::string identity_of(const std::filesystem::path& path);

// What a block device is also called after a reboot, given its folder in /sys. Empty if it has no such name.
std::string lasting_name_in(const std::filesystem::path& device_folder);

// The same for the device at `path`. Empty for a file.
std::string lasting_name_of(const std::filesystem::path& path);

// Processes that get the same answer share a monotonic clock.
std::string identity_of_steady_clock();

}  // namespace varve
