// Tells when another process writes to a file that this one has open, however much this one writes itself.
// The kernel does not report writes through mappings or native AIO, but it does report their program's open
// and close. It reports nothing that goes through another node of the same device.
//
// Without fanotify it makes do with a PlainWatch, and searches all processes for writers now and then.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/io/descriptor.h"
#include "base/io/plain_watch.h"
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

  // This process changes the file only while one lives. Any thread may have one, and `alarm` may be null.
  class OwnWrite {
   public:
    explicit OwnWrite(const WriteAlarm* alarm) : watch_(alarm != nullptr ? alarm->plain_.get() : nullptr) {
      if (watch_ != nullptr) watch_->begin_own_write();
    }
    OwnWrite(const OwnWrite&) = delete;
    OwnWrite& operator=(const OwnWrite&) = delete;
    ~OwnWrite() {
      if (watch_ != nullptr) watch_->end_own_write();
    }

   private:
    const PlainWatch* watch_;
  };

  // Inside an OwnWrite, while the process `helper` makes it. The kernel names other processes only to root,
  // so anyone else is deaf to writes meanwhile, as with a PlainWatch.
  class HelpersWrite {
   public:
    HelpersWrite(const WriteAlarm* alarm, int helper);
    HelpersWrite(const HelpersWrite&) = delete;
    HelpersWrite& operator=(const HelpersWrite&) = delete;
    ~HelpersWrite();

   private:
    const WriteAlarm* alarm_;
  };

  explicit WriteAlarm(const Descriptor& file);
  WriteAlarm(const WriteAlarm&) = delete;
  WriteAlarm& operator=(const WriteAlarm&) = delete;
  ~WriteAlarm();

  // Any thread may call these, one at a time. The next reading tells whether `process` is a writer.
  void watch(int process);
  Reading read();

 private:
  Reading read_plainly(Instant time);
  void look_at_openers(Instant time);

  const Descriptor& file_;
  std::string key_;                 // The file system's id and the file's handle, as reports give them.
  std::map<int, Instant> openers_;  // By process: when to look at its open files next.
  std::set<int> writers_;

  // These serve while there is no key.
  std::unique_ptr<PlainWatch> plain_;
  const Instant began_ = Instant::clock::now();
  Instant searched_at_ = began_;
  uint64_t closes_ = 0;
};

}  // namespace varve
