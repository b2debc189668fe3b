// jemalloc's settings. Large buffers are made on one thread and freed on another, so glibc's allocator, with
// an arena for each thread that never shrinks, would hold several times what a node uses.
#include <jemalloc/jemalloc.h>

extern "C" {
// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
const char* malloc_conf =
    "narenas:2,oversize_threshold:0,dirty_decay_ms:1500,muzzy_decay_ms:0,background_thread:true";
}

namespace {

// The main thread runs the event loop. It must not wait for an arena's lock while a thread of low priority
// holds that and has no core.
[[gnu::constructor]] void give_the_loop_an_arena() {
  unsigned arena = 0;
  size_t size = sizeof arena;
  if (mallctl("arenas.create", &arena, &size, nullptr, 0) == 0)
    mallctl("thread.arena", nullptr, nullptr, &arena, size);
}

}  // namespace
