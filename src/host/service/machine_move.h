// `varve vm protect` and `varve vm release`. docs/design/vms.md has the places that a disk passes through.
//
// Neither keeps a record of its own. Each finds where every disk is, from libvirt and from the splitter's
// list, and goes on from there. So either can follow a kill of the other, or of itself.
#pragma once

#include "host/service/volume_list.h"

namespace varve::service {

struct MoveOptions {
  std::filesystem::path state;
  std::string libvirt;  // A URI, or empty for virsh's own choice.
  std::string domain;
  std::filesystem::path folder;  // For overlays and copies. If it is empty they lie beside each disk.
  std::string group;             // These two are only for protecting.
  Timestamp supersedes_until;
};

struct MovedDisk {
  std::string target;  // Empty for a volume that the domain does not use.
  std::string volume;
  std::string primary;
  std::string left_behind;  // The image that this command has copied it from.
};

Task<std::vector<MovedDisk>> protect_machine(MoveOptions options);
Task<std::vector<MovedDisk>> release_machine(MoveOptions options);

}  // namespace varve::service
