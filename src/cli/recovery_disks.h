// What `varve recover` learns from a plan's own disks, in a test as in the real run. It writes none.
#pragma once

#include "cli/reading.h"

namespace varve::cli {

// The volumes whose disks have no data at their start, nor where the group's newest point has its first.
// It only chooses the splitter's options. That judges the disk, and reports one that cannot be opened.
Task<std::set<std::string>> find_empty_disks(Archive& archive, std::string group, VolumePaths disks);

// Throws unless a splitter could fill it with so many bytes.
void require_fillable(const std::filesystem::path& path, uint64_t size);

// It rises while something reads those of them that are devices.
uint64_t count_device_reads(const VolumePaths& disks);

}  // namespace varve::cli
