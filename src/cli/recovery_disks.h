// What `varve recover` learns from a plan's own disks, in a test as in the real run. It writes none.
#pragma once

#include "cli/reading.h"

namespace varve::cli {

// It only chooses the splitter's options. That judges the disk, and reports one that cannot be opened.
bool begins_with_data(const std::filesystem::path& path);

// Throws unless a splitter could fill it with so many bytes.
void require_fillable(const std::filesystem::path& path, uint64_t size);

// It rises while something reads those of them that are devices.
uint64_t count_device_reads(const VolumePaths& disks);

}  // namespace varve::cli
