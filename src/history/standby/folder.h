// Where a standby keeps one group: its disks, and beside them its own state. The simulator replaces it.
#pragma once

#include "history/comparison.h"

namespace varve::standby {

// Names are relative to the group's folder. Files that are not whole yet are in this one.
constexpr std::string_view kStateFolder = ".varve-standby";

inline std::string image_name(const std::string& volume) { return volume + ".img"; }

constexpr std::string_view kRetiredEnding = ".retired";

// The `changes` of a device whose writes the kernel does not count.
constexpr std::string_view kUncounted = "uncounted";

// Stored: fields may only be appended.
struct DiskStamp {
  std::string identity;  // The same after a reboot, and another for any other disk that has a name.
  std::string changes;   // Another after any write through this machine, and for a device after a reboot.
  bool operator==(const DiskStamp&) const = default;

  // A note has no `changes` while a step takes its room.
  bool allows(const DiskStamp& found) const {
    return identity == found.identity && (changes.empty() || changes == found.changes);
  }
};

// A file or a device. Nobody else had it open for writing, and no splitter can take it while this lives.
class StandbyDisk : public ComparedDisk {
 public:
  virtual bool is_device() const = 0;
  virtual uint64_t size() const = 0;  // When it was opened.

  // Throws kNoSpace for a device that is smaller. A larger one keeps its size, and its bytes beyond.
  virtual void require_room(uint64_t size) const = 0;
  virtual Task<> resize(uint64_t size) = 0;

  // Takes the room for writes to these ranges, or throws kNoSpace. No byte changes, and no size. False if
  // they will need room all the same, as where a file system never overwrites in place.
  virtual Task<bool> reserve(std::vector<Range> ranges) = 0;
  virtual Task<> unreserve() = 0;
  virtual Task<uint64_t> free_room() = 0;

  // From now until it is closed, a device that can do so refuses other machines' writes. Closing it also
  // ends what a killed process has left of that.
  virtual Task<> keep_others_out() { co_return; }

  // In order of address.
  virtual Task<> write(std::span<const Filled> parts) = 0;
  virtual Task<> zero(Range range) = 0;
  virtual Task<> lay_out(Range /*range*/) { co_return; }  // As Image's.
  virtual Task<> sync() = 0;
  virtual Task<DiskStamp> stamp() = 0;

  // Until they have ended, the disk stays in use. sync() waits for them too.
  virtual Task<> outlast_cancelled_calls() { co_return; }

  // A write to a part of a page would have to read the rest.
  Task<> clear_unreadable() {
    for (const Range& range : unreadable()) co_await zero(range);
  }
};

class Folder {
 public:
  virtual ~Folder() = default;

  // For messages.
  virtual std::string path_of(const std::string& name) const = 0;

  // Whether a standby has ever locked it.
  virtual bool is_begun() const = 0;

  // Whether its disks have been handed to a splitter. That is set without the lock, to ask its holder to
  // leave.
  virtual bool is_released() const = 0;
  virtual Task<> end_release() = 0;

  // Throws kExists if another process has it. The rest may be called only afterwards.
  virtual Task<> lock() = 0;
  virtual Disk& state() = 0;

  virtual bool has(const std::string& name) const = 0;

  // Cheap enough for each look at the store, since it opens no disk.
  virtual Task<bool> seems_as_left() const { co_return true; }

  // Only a file in kStateFolder is created if it is missing.
  virtual Task<std::unique_ptr<StandbyDisk>> open(std::string name) = 0;

  // Both are durable, and do nothing if the file is not there. A rename replaces nothing.
  virtual Task<> rename(std::string from, std::string to) = 0;
  virtual Task<> remove(std::string name) = 0;
};

}  // namespace varve::standby
