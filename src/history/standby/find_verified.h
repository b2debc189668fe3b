#pragma once

#include "history/verified_disk.h"

namespace varve {

// The position of the volume `name` which the disk holds, by a restore's mark or by the standby whose folder
// it is in.
std::optional<Position> find_verified(const std::filesystem::path& disk, std::string_view name);

}  // namespace varve
