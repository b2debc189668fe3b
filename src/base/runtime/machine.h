// How much of the machine this process may use.
#pragma once

#include <cstdint>
#include <filesystem>

namespace varve {

// The cores of its affinity mask, or fewer if a control group has a quota. `root` has proc/ and sys/.
size_t usable_cores(const std::filesystem::path& root = "/");

// The machine's, or less if a control group has a limit.
uint64_t usable_memory(const std::filesystem::path& root = "/");

// For the memory that a command keeps by default: `wanted`, or less where the process would not fit with it.
uint64_t cache_that_fits(uint64_t wanted, uint64_t memory = usable_memory());

}  // namespace varve
