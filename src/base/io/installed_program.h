// The path by which this process was started, and whether a package has put another program there since.
#pragma once

#include <filesystem>

namespace varve {

// Links are not followed, since one of them may be what is changed.
std::filesystem::path installed_program();

bool is_still_installed();

}  // namespace varve
