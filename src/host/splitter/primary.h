// The host's own copy of a volume.
#pragma once

#include <set>
#include <string>

#include "base/util/range.h"
#include "host/splitter/edit_batch.h"
#include "host/splitter/traces.h"

namespace varve::splitter {

inline Range changed_by(const Record& record) {
  return record.kind == RecordKind::kResize ? Range::between(record.length, UINT64_MAX)
                                            : Range{record.offset, record.length};
}

// In place of a checksum. It shows neither that a page is the same, nor that it has changed.
constexpr uint64_t kUnreadable = 0;

// Calls throw Error. None blocks the loop, and cancelling one does not stop its effect.
class Primary {
 public:
  virtual ~Primary() = default;

  // Nothing but size() and sector_size() may be called before this has returned.
  virtual Task<> wait_until_open() { co_return; }

  // The same across restarts of the host, and different for any other file, or device that has a name.
  virtual std::string identity() const = 0;

  // Different after the host has restarted.
  virtual std::string boot() const = 0;

  virtual uint64_t size() const = 0;
  virtual bool can_shrink() const { return true; }

  // Only this machine can write it, and no other splitter can have it while this one does. So it may get a
  // write before the log has shown that this splitter is not fenced.
  virtual bool takes_early_writes() const { return false; }

  // From now on only so much of a device is the volume. False, with no change, if it cannot be.
  virtual bool use_only(uint64_t /*size*/) { return false; }

  virtual uint32_t sector_size() const { return nbd::kUsualSectorSize; }
  virtual Task<Traces> traces() = 0;

  // From then on the traces also show a writer whose open was not reported, or was only just now.
  virtual Task<> search_for_writers() { co_return; }

  // The other programs that have it mapped for writing. Nothing if that cannot be known.
  virtual Task<std::optional<std::set<int>>> search_for_mappers() { co_return std::set<int>(); }

  // One for each range, of as much of it as there is, or kUnreadable.
  virtual Task<std::vector<uint64_t>> checksums(std::vector<Range> ranges) = 0;

  // As nbd::Export's.
  virtual Task<Bytes> read(uint64_t offset, size_t length) = 0;
  virtual Task<std::vector<nbd::Extent>> extents(Range range, size_t at_most) = 0;
  virtual std::shared_ptr<const nbd::Source> source() const { return nullptr; }

  // As read(), for a pass over the whole volume: it adds nothing to the host's page cache.
  virtual Task<Bytes> scan(uint64_t offset, size_t length) { return read(offset, length); }

  // Makes the edits as if in order, makes them durable, and then tells their line. Calls may be under way
  // together if their ranges do not overlap. Until it returns, or if it throws, any part may have been made.
  // With no edits it only tells the line, which may block.
  virtual Task<> apply(EditBatch batch) = 0;

  // Makes durable what a failed apply(), a killed splitter or another program has left, and a file's times.
  // Once a sync has failed, in apply() too, every later one does.
  virtual Task<> sync() = 0;

  // Throws unless a kResize to `size` can work, and would cut off nothing but bytes of the volume. Returns
  // the part of what it adds that is there already, and can be read. That keeps its bytes, and the rest is
  // zeros.
  virtual Task<Range> prepare_resize(uint64_t size) = 0;
};

}  // namespace varve::splitter
