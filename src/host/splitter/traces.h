// What the kernel keeps about changes to a primary, and what two readings of that show.
#pragma once

#include <optional>
#include <string>

#include "base/util/time.h"

namespace varve::splitter {

struct Traces {
  // A file's times, on the host's clock. A loop device has the `changed` of the file under it.
  std::optional<Timestamp> born;
  std::optional<Timestamp> modified;
  std::optional<Timestamp> changed;

  // What has reached a device, or been discarded. `counter` is another whenever the count begins anew.
  std::string counter;
  uint64_t sectors = 0;

  // Rises when the kernel tells of another program's write. It counts from when the primary was opened.
  uint64_t alarms = 0;

  // The same for a program that had it open for writing, and has closed it. `writer` is one that has not.
  uint64_t closes = 0;
  uint32_t writer = 0;

  bool is_unnamed = false;  // The file has been removed or replaced at its path.

  uint64_t disk_sectors = 0;  // For a partition, as `sectors` for the whole disk.

  Duration open_for{};  // No `writer`, and none that has closed it since the last reading, opened it earlier.

  uint64_t subvolume = 0;  // On btrfs, where a snapshot has its original's inode and birth time.
};

enum class Change : uint8_t {
  kNone,
  kUnknown,  // Only metadata differs, or the readings cannot be compared.
  kWritten,
};

Change change_between(const Traces& before, const Traces& after);

}  // namespace varve::splitter
