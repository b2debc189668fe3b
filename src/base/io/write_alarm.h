// Tells when another process writes to a file that this one has open, however much this one writes itself.
// The kernel does not report writes through mappings or native AIO, but it does report their program's open
// and close. It reports nothing that goes through another node of the same device.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/io/descriptor.h"
#include "base/util/time.h"

namespace varve {

class WriteAlarm {
 public:
  // The counts are of other processes, and only ever rise.
  struct Reading {
    uint64_t writes = 0;
    uint64_t closes = 0;  // Of openings for writing.
    int writer = 0;       // One that keeps it open for writing, if this process may see that.
    Duration open_for{};  // No such program that has it now, or has closed it since the last reading, had it
                          // longer.
  };

  // Where the kernel or the file system has no such reports, it logs that once and never rings.
  explicit WriteAlarm(const Descriptor& file);
  WriteAlarm(const WriteAlarm&) = delete;
  WriteAlarm& operator=(const WriteAlarm&) = delete;
  ~WriteAlarm();

  // Any thread may call these, one at a time. The next reading tells whether `process` is a writer.
  void watch(int process);
  Reading read();

 private:
  const Descriptor& file_;
  std::string key_;                 // The file system's id and the file's handle, as reports give them.
  std::map<int, Instant> openers_;  // By process: when to look at its open files next.
  std::set<int> writers_;
};

}  // namespace varve
