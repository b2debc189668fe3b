// A persistent reservation of a SCSI or NVMe disk, under which the disk itself refuses other machines'
// writes.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/io/descriptor.h"

namespace varve {

class Reservation {
 public:
  // As ioctl(2) on the disk.
  using Call = std::function<int(unsigned long request, const void* argument)>;

  // The disk keeps it if this process is killed, until the next one that takes it on this machine ends it.
  static constexpr uint64_t kKey = 0x7661727665;

  // Null if `device` cannot be reserved, is only a part of a disk, or has other software's reservation. That
  // is left as it is. `device` must outlive it. Both this and the destructor block.
  static std::unique_ptr<Reservation> take(const Descriptor& device);
  static std::unique_ptr<Reservation> take(Call call, bool has_several_paths);

  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation();

 private:
  explicit Reservation(Call call) : call_(std::move(call)) {}

  Call call_;
};

}  // namespace varve
