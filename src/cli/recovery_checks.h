// What `varve recover` asks the cluster, with no more than a host's rights. Whatever has become of the plan,
// its disks or its state directory, a run passes only on these answers. See journal/recovery-plans.md.
#pragma once

#include "cli/reading.h"
#include "history/standby/note.h"

namespace varve::cli {

Task<> require_adopted(ClusterClient& cluster, std::string group);

// Throws if one of these is another host's, or a splitter serves it.
Task<> require_idle(ClusterClient& cluster, std::string group, std::vector<std::string> volumes);

// Throws unless these are all of the group's volumes. One that it does not have gets no id.
Task<std::vector<VolumeView>> require_all(ClusterClient& cluster, std::string group,
                                          std::vector<std::string> volumes);

// The same for a cluster that would adopt `state`. It also throws if that could not serve them.
std::vector<VolumeView> require_all_in(const GroupState& state, const std::string& group,
                                       const std::vector<std::string>& volumes);

Task<bool> has_clients(ClusterClient& cluster, std::string group, std::vector<std::string> volumes);

// `volumes` are those of the store's newest point.
Task<Mark> ask_for_latest(ClusterClient& cluster, std::string group, Shapes volumes);

// A splitter listens as soon as one of its volumes has started, though it may have refused the others. Throws
// unless these are all of the group's volumes, and if the disk of one has been found wrong. Its `patience`
// begins anew if the splitter `has_advanced`.
Task<std::vector<VolumeView>> wait_until_served(
    ClusterClient& cluster, std::string group, std::vector<std::string> volumes, Duration patience,
    std::function<bool()> has_advanced = [] { return false; });

// Whether each volume that `point` has, and that is not retired, is served from a disk that began there, and
// has not been written since.
bool holds(std::span<const VolumeView> served, const standby::Held& point);

// Nothing while the disks have what history lacks.
std::optional<standby::Held> present_of(std::span<const VolumeView> served);

// Returns once every disk has been checked and is protected, however long that takes, or throws as
// wait_until_served(). Disks that `were_in_use` may be due for a comparison of which the log knows nothing.
Task<> wait_until_checked(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                          bool were_in_use, Duration patience);

// Throws kInGap if the splitter of a volume that is being checked has found its disk to differ. One that does
// not answer is passed over.
Task<> require_no_difference(ClusterClient& cluster, std::string group, std::vector<VolumeState> volumes);

// Throws kInGap.
void require_not_found_wrong(const std::string& group, const VolumeState& volume);

}  // namespace varve::cli
