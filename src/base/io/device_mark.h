// Tells when a restore or a fill last wrote a block device, which has neither times nor room for a mark.
//
// The mark is an attribute of the device's node. Only root can set or see it, and it holds while the device
// stays attached to this machine.
#pragma once

#include <filesystem>
#include <optional>

#include "base/util/time.h"

namespace varve {

// Does nothing for a file, or where the mark cannot be set.
void mark_device(const std::filesystem::path& path);

void unmark_device(const std::filesystem::path& path);

// On this machine's clock. Later writes do not end it.
std::optional<Timestamp> device_marked_at(const std::filesystem::path& path);

}  // namespace varve
