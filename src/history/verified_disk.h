// What a restore has left on a disk. A splitter that takes such a disk still checks it, but its
// moments are exact meanwhile.
#pragma once

#include <filesystem>
#include <optional>

#include "base/util/ids.h"

namespace varve {

// Marks a whole image with an extended attribute, which any write outdates. A device, or a file system that
// has no such attributes, stays unmarked. `name` is GROUP/VOLUME.
void mark_verified(const std::filesystem::path& image, std::string_view name, Position position);

// The position of that volume which the image holds, by such a mark.
std::optional<Position> read_verified_mark(const std::filesystem::path& image, std::string_view name);

}  // namespace varve
