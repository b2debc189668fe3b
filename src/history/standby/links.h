// `varve standby --onto`: an image that is a link to a device, or to a file elsewhere.
#pragma once

#include <filesystem>

#include "stored/format/group_state.h"

namespace varve::standby {

// `folder` is DIR/GROUP, and `disk` is absolute. The option may stay on a service's command line for good, so
// a disk that the volume has, or had until it was retired, is no error.
void link_disk(const std::filesystem::path& folder, const std::string& volume,
               const std::filesystem::path& disk, const GroupState& newest);

// Warns, and returns true, if the volume has got a file since `disk` holds a retired one of its name.
bool warn_if_displaced(const std::filesystem::path& folder, const std::string& volume,
                       const std::filesystem::path& disk);

}  // namespace varve::standby
