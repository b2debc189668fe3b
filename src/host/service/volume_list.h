// What `varve volume add` and `remove` have changed, against a splitter's command line.
#pragma once

#include <filesystem>

#include "base/io/disk.h"
#include "host/splitter/claim.h"

namespace varve::service {

// A libvirt domain.
struct Machine {
  std::string libvirt;  // The URI of its daemon.
  std::string uuid;     // Empty for none.
  std::string name;
  auto operator<=>(const Machine&) const = default;
};

struct AddedVolume {
  std::string path;
  splitter::DiskTerms terms;
  Machine machine;       // Whose disk it is.
  bool is_held = false;  // That machine is being moved onto it, so none of its moments is a point.
};

using AddedVolumes = std::map<std::string, AddedVolume>;  // By GROUP/VOLUME.
using PrimaryPaths = std::map<std::string, std::string>;  // The same.

struct VolumeList {
  AddedVolumes added;
  PrimaryPaths removed;  // As the command line named them.

  // Forgets each entry that this command line has overtaken, and returns whether there was one.
  bool yield_to(const PrimaryPaths& command_line);

  // All that is to be served.
  PrimaryPaths applied_to(PrimaryPaths command_line) const;
};

// It blocks, and needs no lock. A list that is missing or damaged is an empty one.
VolumeList read_volume_list(const std::filesystem::path& state);
Task<> save_volume_list(Disk& state, const VolumeList& list);

}  // namespace varve::service
