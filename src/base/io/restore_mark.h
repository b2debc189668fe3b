// Tells a file that a restore or a fill has just written from an old one with the same bytes.
#pragma once

#include "base/io/descriptor.h"

namespace varve {

// Call it after the last write. It does nothing where a file system has no attributes. A device gets a mark
// of another kind: see device_mark.h.
void mark_as_restored(const std::filesystem::path& path);

// Lets the mark outlast one change that begins at once, in case the caller is killed before it marks again.
void extend_restore_mark(const std::filesystem::path& path);

// Whether it has that mark, and has been neither written nor touched since.
bool is_as_restored(const Descriptor& file);

}  // namespace varve
