// Switches for trials, which a running process reads from a shared file.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
namespace varve {
inline int knob(int index) {
  static const volatile int* const values = [] {
    static const int none[64]{};
    const int file = open("/dev/shm/varve-knobs", O_RDONLY | O_CLOEXEC);
    return file < 0 ? none : static_cast<const int*>(mmap(nullptr, sizeof none, PROT_READ, MAP_SHARED, file, 0));
  }();
  return values[index];
}
}  // namespace varve
