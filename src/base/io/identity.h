#pragma once

#include <filesystem>
#include <string>

namespace varve {

// What tells the file or block device at `path` from any other that is put there. A file's outlasts a rename
// and a reboot, but not a copy. A device's lasts while it stays attached. Empty if there is neither.
std::string identity_of(const std::filesystem::path& path);

}  // namespace varve
