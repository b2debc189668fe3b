// Whether the installed etcd may run on a member's disk. A wrong release fails its trial just as a bad disk
// does, and the disk would be wiped for it.
#pragma once

#include <filesystem>
#include <string>

#include "base/runtime/task.h"

namespace varve {

// Why not, or else empty. `installed` is what `etcd --version` prints. `of_cluster` is the release that the
// members have agreed on, which moves up once all run a later one. What is no release refuses nothing.
std::string objection_to_release(const std::string& installed, const std::string& of_cluster);

// For a stopped member. Throws kFailed with that objection.
Task<> require_fitting_release(std::filesystem::path data_dir);

}  // namespace varve
