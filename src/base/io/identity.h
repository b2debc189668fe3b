#pragma once

#include <filesystem>
#include <string>

namespace varve {

// What tells the file at `path` from any other that is put there. It outlasts a rename and a reboot, but not
// a copy. Empty if there is no such file.
std::string identity_of(const std::filesystem::path& path);

}  // namespace varve
