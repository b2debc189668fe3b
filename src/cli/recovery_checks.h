// What `varve recover` asks the cluster, with no more than a host's rights. Whatever has become of the plan,
// its disks or its state directory, a run passes only on these answers. See journal/recovery-plans.md.
#pragma once

#include "cli/reading.h"
#include "history/standby/note.h"

namespace varve::cli {

// Throws unless these are all of the group's volumes, and this host's, and no splitter serves one.
Task<> require_all_and_idle(ClusterClient& cluster, std::string group, std::vector<std::string> volumes);

// `volumes` are those of the store's newest point.
Task<Mark> ask_for_latest(ClusterClient& cluster, std::string group, Shapes volumes);

// A splitter listens as soon as one of its volumes has started, though it may have refused the others. Throws
// unless these are all of the group's volumes, and if the disk of one has been found wrong.
Task<std::vector<VolumeView>> wait_until_served(ClusterClient& cluster, std::string group,
                                                std::vector<std::string> volumes, Duration patience);

// Whether each volume that `point` has is served from a disk that began there, and has not been written
// since.
bool holds(std::span<const VolumeView> served, const standby::Held& point);

// Nothing while the disks have what history lacks.
std::optional<standby::Held> present_of(std::span<const VolumeView> served);

// Returns once every disk has been checked and is protected, however long that takes, or throws as
// wait_until_served(). Disks that `were_in_use` may be due for a comparison of which the log knows nothing.
Task<> wait_until_checked(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                          bool were_in_use, Duration patience);

// Throws kInGap.
void require_not_found_wrong(const std::string& group, const VolumeState& volume);

}  // namespace varve::cli
