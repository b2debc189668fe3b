// The host's own copy of a volume.
#pragma once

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

// Calls throw Error. None blocks the loop, and cancelling one does not stop its effect. Until sync() returns,
// a power cut may keep any part of the edits.
class Primary {
 public:
  virtual ~Primary() = default;

  // Nothing but size() and sector_size() may be called before this has returned.
  virtual Task<> wait_until_open() { co_return; }

  // The same across restarts of the host, and different for any other file, or device that has a name.
  virtual std::string identity() const = 0;

  // Different after the host has restarted, which may have dropped edits that were not synced.
  virtual std::string boot() const = 0;

  // Whether it was just as a restore or a fill had left it, when it was opened. False if nothing tells.
  virtual bool is_as_restored() const { return false; }

  // When a restore or a fill had last written a device, on the host's clock, if that is known.
  virtual std::optional<Timestamp> restored_at() const { return std::nullopt; }

  // Whoever opens it next no longer learns that.
  virtual Task<> forget_restore() { co_return; }

  virtual uint64_t size() const = 0;
  virtual bool can_shrink() const { return true; }
  virtual uint32_t sector_size() const { return nbd::kUsualSectorSize; }
  virtual Task<Traces> traces() = 0;

  // From then on the traces also show a writer whose open was not reported, or was only just now.
  virtual Task<> search_for_writers() { co_return; }

  // One for each range, of as much of it as there is, or kUnreadable.
  virtual Task<std::vector<uint64_t>> checksums(std::vector<Range> ranges) = 0;

  // As nbd::Export's.
  virtual Task<Bytes> read(uint64_t offset, size_t length) = 0;
  virtual Task<std::vector<nbd::Extent>> extents(Range range, size_t at_most) = 0;
  virtual std::shared_ptr<const nbd::Source> source() const { return nullptr; }

  // In order, and one call at a time. If it throws, any part of them may have been made.
  virtual Task<> apply(std::shared_ptr<EditBatch> batch) = 0;

  // Takes up to a few seconds to leave the next sync() little to do. It promises nothing.
  virtual Task<> write_back() { co_return; }

  // Covers the edits that ended before it began, and with `with_times` a file's times too.
  virtual Task<> sync(bool with_times) = 0;

  // Throws unless a kResize to `size` can work, and would cut off nothing but bytes of the volume. Returns
  // the part of what it adds that is there already, and can be read. That keeps its bytes, and the rest is
  // zeros.
  virtual Task<Range> prepare_resize(uint64_t size) = 0;
};

}  // namespace varve::splitter
