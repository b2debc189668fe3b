// Asks the kernel what an open file or block device is, and for the traces of changes to it.
#pragma once

#include "base/io/descriptor.h"
#include "base/io/write_alarm.h"
#include "host/splitter/traces.h"

namespace varve::splitter {

class Tracer {
 public:
  // Throws kUsage unless it is a regular file or a block device. `file` must outlive the tracer.
  explicit Tracer(const Descriptor& file);

  bool is_device() const { return !device_.empty(); }

  const WriteAlarm& alarm() const { return alarm_; }

  // As Primary's.
  const std::string& identity() const { return identity_; }

  // They may be called from any thread, one call at a time. The first blocks.
  Traces read();
  void watch(int process) { alarm_.watch(process); }

 private:
  void read_device(Traces& traces) const;

  const Descriptor& file_;
  WriteAlarm alarm_;
  std::filesystem::path device_;  // Its folder in sysfs.
  std::filesystem::path backing_file_;
  std::string identity_;
  std::string counter_;
  uint64_t subvolume_ = 0;
  bool is_partition_ = false;
};

// Differs after each start of the kernel.
std::string boot_id();

}  // namespace varve::splitter
