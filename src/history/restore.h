// Copies a moment out, in the order of the packs, so that each frame is fetched once.
#pragma once

#include <set>

#include "base/io/disk.h"
#include "history/pack_order.h"

namespace varve {

// Calls may overlap, but never their ranges.
class RestoreTarget {
 public:
  virtual ~RestoreTarget() = default;

  // At most so many bytes are not zeros, those of an earlier run too. It comes before any write, and may
  // refuse them. It is then asked again, with an estimate.
  virtual void expect(uint64_t bytes) = 0;

  // What is free in the file systems in which those bytes take room, if they take any.
  virtual uint64_t free_room() const { return UINT64_MAX; }

  // Ranges that will be filled by small writes in no order. It comes next.
  virtual Task<> expect_scattered(Extents /*runs*/) { co_return; }

  virtual Task<> write(std::vector<Filled> parts) = 0;

  // Ranges that no write will cover, in order.
  virtual Task<> zero(Extents holes) = 0;

  // The checksum() of what it holds in each of those, which an earlier restore wrote. It may give none.
  virtual Task<std::vector<uint64_t>> checksums(Extents /*written*/) { co_return {}; }

  // Every piece up to `done` has been written. Once that is durable, a later restore may go on after it.
  virtual Task<> reached(Piece done) = 0;
};

// Takes extents in order of address, some of which may be zeros. Calls may overlap, but never their ranges.
using ExtentSink = std::function<Task<>(Extents)>;

struct RestoreOptions {
  std::set<VolumeId> volumes;                    // These are restored whole,
  std::function<Task<>(ExtentSink)> list_parts;  // and of others what this lists.
  std::optional<Piece> resume_after;
  std::function<void(uint64_t done, uint64_t total)> progress;
  size_t batch_bytes = 32 * kMiB;
  size_t batches_in_flight = 16;
  size_t extents_in_memory = 2 * kMiB;
  std::optional<QueuePlace> place;
};

// Every byte is verified before it is written. Returns how many of those are not zeros.
Task<uint64_t> restore(Moment& moment, RestoreTarget& target, File& scratch, RestoreOptions options);

}  // namespace varve
