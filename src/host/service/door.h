// How a successor finds the splitter that runs on a state directory.
//
// The socket is not a file, so the directory may have a long path and may be copied. Its name has a random
// part, which a file there holds, so that no other user can take the name first.
#pragma once

#include "base/io/disk.h"
#include "host/service/local_link.h"

namespace varve::service {

// `file` names the door: by default the one for successors.
Task<std::shared_ptr<Descriptor>> open_door(Disk& state, std::filesystem::path directory,
                                            const char* file = "door");

// For a process that does not have the directory's lock.
Task<std::shared_ptr<Descriptor>> open_door_unlocked(std::filesystem::path directory, const char* file);

// Nothing if no splitter listens. Throws kDenied for another user's.
std::unique_ptr<LocalLink> knock(const std::filesystem::path& directory, const char* file = "door");

}  // namespace varve::service
