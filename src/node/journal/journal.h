// A node's share of all logs, on its disk: shared, preallocated segments, with one sync for many records.
//
// It holds streams. A stream is the records of one group in one epoch. It has one writer, so a position
// in it has the same content on every node, and nothing in it is ever replaced or cut back.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/io/disk.h"
#include "stored/format/record.h"

namespace varve {

struct StreamId {
  GroupId group;
  Epoch epoch;
  auto operator<=>(const StreamId&) const = default;
};

// What is on disk of a stream. Damage may have left holes in it.
struct StreamExtent {
  Position first;
  Position last;
  Position last_snapshot;  // Zero if it holds none.

  bool is_only_opened() const { return first == last && last == last_snapshot; }
};

class Journal {
 public:
  static constexpr uint64_t kMinCapacity = 16 * kMiB;

  // What is needed to free a full journal may take an eighth more than its capacity, if the disk has that.
  enum class Room : uint8_t { kOrdinary, kEmergency };

  // Reads what `disk` holds, which may be nothing, and makes it durable. Drops a torn tail.
  static Task<std::unique_ptr<Journal>> open(Disk& disk, uint64_t capacity);

  virtual ~Journal() = default;

  // `records` have consecutive positions, and are the newest that the stream's writer has sent. They are
  // queued when the task starts, and it returns once they and all before them are synced. Cancelling it
  // does not withdraw them. Throws kNoSpace, having queued nothing, or kFailed once the disk has failed.
  virtual Task<> append(StreamId stream, std::vector<Record> records, Room room) = 0;
  Task<> append(StreamId stream, std::vector<Record> records) {
    return append(stream, std::move(records), Room::kOrdinary);
  }

  // As append(), but it returns at once, and tells `watcher` how far each stream is synced. Small appends
  // pass other streams' large ones.
  virtual void queue(StreamId stream, std::span<const Record> records) = 0;
  virtual void on_synced(std::function<void(StreamId, Position)> watcher) = 0;

  // When the oldest record or mark that is not synced was queued.
  virtual std::optional<Instant> waiting_since() const = 0;

  // Of the writes to its disk that have ended since the last call, or are still under way.
  virtual Duration take_longest_write() = 0;

  // If it is idle, it writes its last mark again. An empty segment has none.
  virtual void try_disk() = 0;

  // As append(), for records from another copy, which may fill a hole or replace damaged ones.
  virtual Task<> fill_in(StreamId stream, std::vector<Record> records, Room room) = 0;

  // Synced and verified records from exactly `from`, in order: at least one, and then up to about
  // `max_bytes`, the end or a hole. If it cannot give the first it throws kNotFound, kDamaged, or kFailed
  // for an error of the disk. That one proves nothing, and the next read tries again.
  virtual Task<std::vector<Record>> read(StreamId stream, Position from, size_t max_bytes) = 0;

  // For healing: the group's first records at or after `from`, of any epoch, that a segment still has,
  // also if they are trimmed or were never committed. In order, and up to about `max_bytes`.
  virtual Task<std::vector<Record>> salvage(GroupId group, Position from, size_t max_bytes) = 0;

  // Whether the disk shows that the first record, trimmed or not, came from its writer when the second was
  // here already. It may throw for an error of the disk.
  virtual Task<bool> was_appended_after(StreamId stream, Position position, StreamId other,
                                        Position earlier) = 0;

  // Only what is synced.
  virtual const std::map<StreamId, StreamExtent>& streams() const = 0;

  // Whether it has every record from `first` to `last`, none of them damaged or unreadable when last read.
  virtual bool holds(StreamId stream, Position first, Position last) const = 0;

  // The records up to `through` are no longer needed. They may come back after a restart.
  virtual void trim(StreamId stream, Position through) = 0;

  // A write or a sync has failed. That is final for this process.
  virtual bool failed() const = 0;

  // Random. It changes when the stream's last records may be gone without a trace: with a wiped disk, and
  // when open() meets damage after which nothing was appended to the stream.
  virtual uint64_t identity(StreamId stream) const = 0;

  // Less than was asked for while its disk is full.
  virtual uint64_t capacity() const = 0;

  // Its disk is full, and that has cost it much of its size, or what is left is filling.
  virtual bool lacks_disk_space() const = 0;

  // What new records cannot use, queued ones included.
  virtual uint64_t used() const = 0;

  // All the room that records have taken since it was opened, freed or not.
  virtual uint64_t taken() const = 0;
};

}  // namespace varve
