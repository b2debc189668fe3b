// A block device, as the NBD server sees it.
#pragma once

#include <string>
#include <vector>

#include "base/runtime/task.h"
#include "base/util/bytes.h"
#include "base/util/error.h"

namespace varve::nbd {

constexpr uint32_t kUsualSectorSize = 512;

struct Extent {
  uint64_t length = 0;
  bool is_hole = false;  // It reads as zeros.
  bool operator==(const Extent&) const = default;
};

// Someone who waits for writes. Any thread may call it.
class Writer {
 public:
  virtual ~Writer() = default;

  // Once for each write. The answer may be kept back until send_answers().
  virtual void answer(uint64_t cookie, const Error* failure) = 0;
  virtual void send_answers() = 0;
};

// Where the answer to one write goes.
struct Ticket {
  std::shared_ptr<Writer> writer;
  uint64_t cookie = 0;
};

// An export's content, for any number of threads at once. Each call fills all of `room`.
class Source {
 public:
  virtual ~Source() = default;

  // Returns false rather than wait for a disk, or fail.
  virtual bool read_cached(uint64_t offset, std::span<uint8_t> room) const = 0;
  virtual void read(uint64_t offset, std::span<uint8_t> room) const = 0;
};

// The server calls it many times at once, from any number of clients, with ranges that are not empty and
// lie inside size(). A call runs to its end even if its client has gone. An Error is logged, and reaches the
// client as ENOSPC (kNoSpace), EPERM (kDenied), ESHUTDOWN (kFenced) or EIO.
class Export {
 public:
  virtual ~Export() = default;

  virtual uint64_t size() const = 0;

  // Partition tables count in these. Clients are told of an unusual size, but calls may have any alignment.
  virtual uint32_t sector_size() const { return kUsualSectorSize; }

  // Empty for a live volume. Two exports of one name are the same disk only if this is the same too.
  virtual std::string description() const { return ""; }

  // If not, the server refuses changes itself.
  virtual bool writable() const = 0;

  // Exactly `length` bytes.
  virtual Task<Bytes> read(uint64_t offset, size_t length) = 0;
  virtual Task<> write(uint64_t offset, Bytes content) = 0;

  // Ways round the loop, which an export need not have. The server tries them first, for each request. They
  // throw for one that cannot begin.
  virtual bool begin_write(uint64_t /*offset*/, const Bytes& /*content*/, const Ticket& /*ticket*/) {
    return false;
  }
  virtual std::shared_ptr<const Source> source() { return nullptr; }  // The same one each time.

  // TRIM and WRITE_ZEROES. The range must then read as zeros.
  virtual Task<> zero(uint64_t offset, uint64_t length, bool keep_allocated) = 0;

  // Makes durable every change that has been answered, whichever client made it.
  virtual Task<> flush() = 0;

  // Consecutive extents from `offset`: at least one, and none past `offset + length`. They may stop short.
  virtual Task<std::vector<Extent>> extents(uint64_t offset, uint64_t length) = 0;

  // A client that asks for this export waits for this first.
  virtual Task<> wait_until_started() { co_return; }

  // A client has chosen this export. Throwing turns it away with the error's text.
  virtual void on_connect() {}

  // That client has gone, and all its calls have ended.
  virtual void on_disconnect() {}
};

}  // namespace varve::nbd
