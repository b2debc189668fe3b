// Hears of other processes' writes to a file through inotify, for where fanotify is forbidden, as in most
// containers. Its reports name no process, so this one marks its own writes, and is deaf while they last.
//
// Any thread may call it.
#pragma once

#include <cstdint>
#include <memory>

#include "base/io/descriptor.h"

namespace varve {

class PlainWatch {
 public:
  // They only ever rise.
  struct Counts {
    uint64_t writes = 0;
    uint64_t closes = 0;  // Of openings for writing, also while it is deaf.
  };

  // Null, with errno set, if the kernel refuses.
  static std::unique_ptr<PlainWatch> begin(const Descriptor& file);

  PlainWatch(const PlainWatch&) = delete;
  PlainWatch& operator=(const PlainWatch&) = delete;
  ~PlainWatch();

  void begin_own_write() const;
  void end_own_write() const;
  Counts read() const;

 private:
  explicit PlainWatch(int number) : number_(number) {}

  int number_;
};

}  // namespace varve
