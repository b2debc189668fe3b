// jemalloc's settings. Large buffers are made on one thread and freed on another, so glibc's allocator, with
// an arena for each thread that never shrinks, would hold several times what a node uses.
extern "C" {
// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
const char* malloc_conf =
    "narenas:2,oversize_threshold:0,dirty_decay_ms:1500,muzzy_decay_ms:0,background_thread:true";
}
#include <jemalloc/jemalloc.h>
#include <sys/types.h>

#include <cstdlib>
#include <string>
namespace {
const bool kOwnArena = [] {
  if (getenv("T_NOARENA")) return false;
  unsigned arena = 0;
  size_t size = sizeof arena;
  mallctl("arenas.create", &arena, &size, nullptr, 0);
  ssize_t decay = 10000;
  mallctl(("arena." + std::to_string(arena) + ".dirty_decay_ms").c_str(), nullptr, nullptr, &decay, sizeof decay);
  return mallctl("thread.arena", nullptr, nullptr, &arena, sizeof arena) == 0;
}();
}
