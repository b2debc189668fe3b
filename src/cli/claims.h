// The `--from` options of `varve protect`.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/util/time.h"

namespace varve::cli {

using Claims = std::map<std::string, std::string>;  // As in SplitterOptions.

// `paths` are by GROUP/VOLUME. Throws kUsage.
Claims parse_claims(const std::vector<std::string>& arguments,
                    const std::map<std::string, std::string>& paths, bool fills);

// For the volumes that are to be filled. Returns the files that it has made.
std::vector<std::filesystem::path> create_missing_files(const Claims& claims,
                                                        const std::map<std::string, std::string>& paths);

// What to tell a standby that is asked for these disks. A `--from` or `--supersede` that the state directory
// has used speaks of a moment that is past, whatever it would mean today.
Claims claims_for_standby(Claims claims, Timestamp supersedes_until,
                          const std::map<std::string, std::string>& paths,
                          const std::filesystem::path& state);

}  // namespace varve::cli
