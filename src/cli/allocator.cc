#include "cli/allocator.h"

#include <jemalloc/jemalloc.h>

#include <string>

#pragma weak mallctl  // Builds with a sanitizer have no jemalloc.

// jemalloc's settings. Large buffers are made on one thread and freed on another, so glibc's allocator, with
// an arena for each thread that never shrinks, would hold several times what a node uses.
extern "C" {
// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
const char* malloc_conf =
    "narenas:2,oversize_threshold:0,dirty_decay_ms:1500,muzzy_decay_ms:0,background_thread:true";
}

void varve::cli::give_thread_own_arena() {
  unsigned arena = 0;
  size_t size = sizeof arena;
  if (&mallctl != nullptr && mallctl("arenas.create", &arena, &size, nullptr, 0) == 0)
    mallctl("thread.arena", nullptr, nullptr, &arena, size);
}

// The setting for all arenas applies only to those that are made later.
void varve::cli::keep_freed_memory(std::chrono::milliseconds time) {
  unsigned arenas = 0;
  size_t size = sizeof arenas;
  if (&mallctl == nullptr || mallctl("arenas.narenas", &arenas, &size, nullptr, 0) != 0) return;
  ssize_t decay = time.count();
  mallctl("arenas.dirty_decay_ms", nullptr, nullptr, &decay, sizeof decay);
  for (unsigned arena = 0; arena < arenas; ++arena) {
    const std::string name = "arena." + std::to_string(arena) + ".dirty_decay_ms";
    mallctl(name.c_str(), nullptr, nullptr, &decay, sizeof decay);
  }
}
