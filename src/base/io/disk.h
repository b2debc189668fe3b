// One directory of files, as the journal, the index and the splitter see it.
//
// Calls throw Error. Until sync() returns, a power cut may keep any subset of the 512-byte sectors
// written. Cancelling a call does not stop its effect.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime/task.h"
#include "base/util/bytes.h"

namespace varve {

constexpr uint64_t kRoomToOverwrite = 48 * kKiB;

class File {
 public:
  virtual ~File() = default;

  virtual uint64_t size() const = 0;

  // Shorter only at the end of the file.
  virtual Task<Bytes> read(uint64_t offset, size_t length) = 0;
  virtual Task<> write(uint64_t offset, Chain content) = 0;

  // For a few bytes that must outlast a kill at once. It blocks, usually for a microsecond or two. A file
  // that is used for nothing else may get these from another thread, one at a time.
  virtual void write_now(uint64_t offset, Bytes content) = 0;

  // Covers the writes that ended before it began. After one failure, every later sync fails.
  virtual Task<> sync() = 0;

  // Reserves the space, so that writes inside it do not meet a full disk. Throws kNoSpace.
  virtual Task<> resize(uint64_t size) = 0;

  // A write that is durable when it returns. It need not cover other writes.
  virtual Task<> write_synced(uint64_t offset, Chain content) {
    co_await write(offset, std::move(content));
    co_await sync();
  }
};

class Disk {
 public:
  virtual ~Disk() = default;

  // Creates the file if it is missing, durably.
  virtual Task<std::unique_ptr<File>> open(std::string name) = 0;
  virtual Task<std::vector<std::string>> list() = 0;
  virtual Task<> remove(std::string name) = 0;

  // For small files: replaced whole, atomically and durably.
  virtual Task<> save(std::string name, Bytes content) = 0;
  virtual Task<std::optional<Bytes>> load(std::string name) = 0;

  // As save(), but in place, so a crash may leave any mix. It is far cheaper while the size stays the same.
  // The file keeps kRoomToOverwrite, so that it can grow on a disk that has filled up since.
  virtual Task<> overwrite(std::string name, Bytes content) {
    const std::unique_ptr<File> file = co_await open(std::move(name));
    if (file->size() != content.size()) co_await file->resize(content.size());
    co_await file->write(0, Chain(1, content));
    co_await file->sync();
  }
};

}  // namespace varve
