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

void varve::cli::keep_freed_memory_longer() {
  unsigned arenas = 0;
  size_t size = sizeof arenas;
  if (&mallctl == nullptr || mallctl("arenas.narenas", &arenas, &size, nullptr, 0) != 0) return;
  ssize_t milliseconds = 10'000;
  const auto set = [&](const std::string& name) {
    mallctl(name.c_str(), nullptr, nullptr, &milliseconds, sizeof milliseconds);
  };
  set("arenas.dirty_decay_ms");  // For those not yet in use.
  for (unsigned arena = 0; arena < arenas; ++arena) set("arena." + std::to_string(arena) + ".dirty_decay_ms");
}
