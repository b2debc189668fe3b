// Restores many groups to FOLDER/GROUP/VOLUME.img, in a given order. Each group is whole or absent, and one
// that fails does not stop the others. Run again, it goes on with the same moments.
#pragma once

#include "history/restore_notes.h"

namespace varve {

struct GroupRestore {
  std::string group;
  std::string point;
  bool is_optional = false;  // It is left out if it has been deleted, or has never had a volume.

  // Once it has ended, one of these is set, unless it is left out.
  std::optional<RestoreNote> restored;
  std::optional<Error> failure;
  bool was_whole = false;  // An earlier run had finished it.
  Instant ended;
  std::set<std::string> retired;  // Of the volumes that were restored.
};

// Those of a moment's volumes that have been retired since.
std::set<std::string> find_retired(const Shapes& volumes, const Source& source);

struct ManyOptions {
  std::filesystem::path folder;
  std::filesystem::path scratch;  // For frames that several groups need.
  uint64_t memory = 0;            // For what has been unpacked and not written.
  std::vector<std::string> given_up;
  bool accepts_unproven = false;
  bool or_earlier = false;  // A group whose point is refused takes the last exact one before it.
  std::function<void(uint64_t done, uint64_t total)> progress;  // Groups that are not open yet count in full.
};

// Fills in the outcome of each. It throws only if it reads the store alone and cannot reach it, or cannot use
// the folder.
Task<> restore_many(Archive& archive, ClusterClient* cluster, std::span<GroupRestore> groups,
                    ManyOptions options);

}  // namespace varve
