// The `--from` options of `varve protect`.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace varve::cli {

using Claims = std::map<std::string, std::string>;  // As in SplitterOptions.

// `paths` are by GROUP/VOLUME. Throws kUsage.
Claims parse_claims(const std::vector<std::string>& arguments,
                    const std::map<std::string, std::string>& paths, bool fills);

// For the volumes that are to be filled.
void create_missing_files(const Claims& claims, const std::map<std::string, std::string>& paths);

}  // namespace varve::cli
