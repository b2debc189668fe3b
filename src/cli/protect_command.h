// The `varve protect` that a restore prints for its result.
#pragma once

#include "cli/reading.h"

namespace varve::cli {

class ProtectCommand {
 public:
  // Unless the paths are the `whole` group, its other volumes may be protected beside them as they are.
  // A host may not read the history of a volume that is `retired`, so that one is protected as a new one.
  void add_restored(const std::string& group, Position position, const VolumePaths& paths, bool whole,
                    const std::set<std::string>& retired = {});

  // `command` is a line for a shell. `arguments` are its words but for the state directory and the address.
  // Null if there is no volume.
  Json json() const;

  // For people. Empty if there is no volume.
  std::string advice() const;

 private:
  void add_volumes(const std::string& group, const VolumePaths& paths);
  std::vector<std::string> arguments() const;
  std::string line() const;

  std::vector<std::string> options_;
  std::vector<std::string> volumes_;
};

}  // namespace varve::cli
