// A standby's DIR/GROUP on the local file system. Each VOLUME.img is a file, or a link to a file or a device.
#pragma once

#include "base/io/local_disk.h"
#include "history/standby/note.h"

namespace varve::standby {

constexpr size_t kReleasesAtOnce = 64;

// What the note says of a group's disks, once their stamps have been compared with it.
struct Finding {
  std::optional<Held> held;  // The moment that they hold, or reach with no store.
  std::string why_none = "its disks hold no whole moment";
  Shapes volumes;                   // Those of the note, whatever has become of their disks.
  bool is_pending = false;          // They have yet to reach it.
  std::vector<std::string> doubts;  // Those of the moment's warnings that are about the disks.
};

class LocalFolder : public Folder {
 public:
  explicit LocalFolder(std::filesystem::path path) : path_(std::move(path)) {}

  std::string path_of(const std::string& name) const override { return path_ / name; }
  bool is_begun() const override { return has(std::string(kStateFolder)); }
  bool is_released() const override;
  Task<> end_release() override;
  Task<> lock() override;
  Disk& state() override { return *state_; }
  bool has(const std::string& name) const override;
  Task<bool> seems_as_left() const override;
  Task<std::unique_ptr<StandbyDisk>> open(std::string name) override;
  Task<> rename(std::string from, std::string to) override;
  Task<> remove(std::string name) override;

  // These need no lock.
  Finding inspect() const;
  bool has_standby() const;  // A running one.

  // It waits for a running standby to end its step. It names no moment while one is unfinished.
  Task<Finding> inspect_at_rest(Duration patience) const;

  // The moment that the note names, whatever has become of the disks.
  std::optional<Held> noted() const;

  // By the step that is being prepared.
  uint64_t fetched_bytes() const;

  // Ends a step that a standby has left unfinished, unless one is running.
  Task<> finish();

  // Hands the disks over: once it returns, no standby writes them until it is told to take them back. Returns
  // the moment that they were left at, if they hold one.
  Task<std::optional<Held>> release();

 private:
  Bytes read_note() const;
  Task<> mark(std::string name);

  std::filesystem::path path_;
  std::unique_ptr<LocalDisk> state_;
};

// Those of which a standby has kept something in DIR, by name.
std::vector<std::string> groups_in(const std::filesystem::path& directory);

// For a splitter that is about to open these. It releases the groups of those that are a standby's, or throws
// if one holds no moment, or is past the position that `claims` has for its group.
Task<> release_disks(std::vector<std::filesystem::path> disks, std::map<std::string, std::string> claims);

}  // namespace varve::standby
