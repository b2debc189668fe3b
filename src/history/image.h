// A file or a block device that receives a volume. Calls block, and may come from any thread.
#pragma once

#include <mutex>
#include <span>

#include "base/io/in_use.h"
#include "base/io/zeroing.h"
#include "history/moment.h"

namespace varve {

class Image {
 public:
  // A file is created if it is missing, and made `size` long. A device must be that large. Throws if it is
  // in use in any way.
  Image(const std::filesystem::path& path, uint64_t size);

  // The same, but it keeps its size.
  Image(const std::filesystem::path& path, Others others);
  void require_room(uint64_t size) const;
  void resize(uint64_t size) const;

  // As ComparedDisk's. What it reads does not stay in the page cache.
  Bytes read(Range range) const;
  uint64_t skip_hole(uint64_t offset) const;

  Descriptor& file() { return file_; }
  const std::filesystem::path& path() const { return file_.path(); }
  bool is_device() const { return is_device_; }
  uint64_t free_room() const;  // In its file system. A device has no limit.
  uint64_t allocated() const;

  // Gives a range its place on the disk, if the file system can, so that small writes do not fragment it.
  void lay_out(Range range) const;

  // In order of address. Into a file that `is_blank` there, pages of zeros are not written.
  void write(std::span<const Filled> parts, bool is_blank) const;

  void zero(uint64_t offset, uint64_t length) const { zero_range(file_, {offset, length}, false); }

 private:
  void write_run(uint64_t offset, const Chain& run, std::unique_lock<std::mutex>& turn) const;

  bool is_device_;
  Descriptor file_;
  mutable std::mutex cached_writes_;
  std::optional<Descriptor> direct_;  // If the file system can go around its cache.
};

}  // namespace varve
