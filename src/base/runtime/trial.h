// Switches for trials, which running processes read from the file that TRIAL_SWITCHES names.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>

#include "base/util/time.h"

namespace varve {

inline int trial(int slot) {
  static const volatile int* const slots = []() -> const volatile int* {
    const char* path = std::getenv("TRIAL_SWITCHES");
    if (path == nullptr) return nullptr;
    return static_cast<int*>(::mmap(nullptr, 4096, PROT_READ, MAP_SHARED, ::open(path, O_RDONLY), 0));
  }
  ();
  return slots != nullptr ? slots[slot] : 0;
}

inline thread_local Instant trial_poll_until;
inline void trial_poll(int slot) {
  if (trial(slot) > 0) trial_poll_until = Instant::clock::now() + (1us * trial(slot));
}
inline bool trial_polls() { return Instant::clock::now() < trial_poll_until; }

}  // namespace varve
