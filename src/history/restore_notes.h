// What a restore of many groups has begun and finished, kept beside its images until all are whole.
#pragma once

#include "base/io/local_disk.h"
#include "history/point.h"

namespace varve {

// Stored: fields may only be appended.
struct RestoreNote {
  std::string point;  // As it was asked for,
  Timestamp time;     // and what it stood for then.
  Shapes volumes;
  Caveats caveats;
  uint64_t bytes = 0;
  bool is_whole = false;  // Its images are synced. They get their names next.
  GroupId group;
  Position position;
  std::map<VolumeId, std::string> images;  // Once it is whole: the fingerprint of each.
};

class RestoreNotes {
 public:
  // Throws kExists if another restore of many groups is using the folder.
  explicit RestoreNotes(const std::filesystem::path& folder);
  ~RestoreNotes();

  // Nothing, too, if it cannot be read.
  Task<std::optional<RestoreNote>> load(const std::string& group);
  Task<> save(const std::string& group, const RestoreNote& note);
  Task<> remove(const std::string& group);

 private:
  std::filesystem::path path_;
  LocalDisk disk_{path_};
};

}  // namespace varve
