// Small files that people handle: configs, certificates and kits.
#pragma once

#include <filesystem>
#include <string>

namespace varve {

// Throws kUsage if it cannot be read, or is over 1 MiB.
std::string read_text_file(const std::filesystem::path& file);

// Atomic and durable. Only the owner may read the result.
void write_private_file(const std::filesystem::path& file, std::string_view content);

// Throws kExists, so that a file of keys is never replaced by mistake.
void require_absent(const std::filesystem::path& file);

}  // namespace varve
