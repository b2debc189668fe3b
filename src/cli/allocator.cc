#include "cli/allocator.h"

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <initializer_list>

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

void varve::cli::prefer_huge_pages() {
  static extent_hooks_t* usual = nullptr;
  size_t pointer_size = sizeof(extent_hooks_t*);
  if (&mallctl == nullptr ||
      mallctl("arena.0.extent_hooks", static_cast<void*>(&usual), &pointer_size, nullptr, 0) != 0)
    return;
  static extent_hooks_t hooks = *usual;
  hooks.alloc = [](extent_hooks_t*, void* at, size_t size, size_t alignment, bool* zero, bool* commit,
                   unsigned arena) {
    void* memory = usual->alloc(usual, at, size, alignment, zero, commit, arena);
    if (memory != nullptr) madvise(memory, size, MADV_HUGEPAGE);
    return memory;
  };
  extent_hooks_t* chosen = &hooks;
  for (const char* name : {"arena.0.extent_hooks", "arena.1.extent_hooks"})
    mallctl(name, nullptr, nullptr, static_cast<void*>(&chosen), pointer_size);
}
