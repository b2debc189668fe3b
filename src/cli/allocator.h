#pragma once

#include <chrono>

namespace varve::cli {

// For a thread that must not wait for the allocator's lock while one of low priority holds that and has no
// core. The two then reuse none of each other's memory.
void give_thread_own_arena();

// For about so long, in place of 1.5 s, before the kernel gets it back.
void keep_freed_memory(std::chrono::milliseconds time);

}  // namespace varve::cli
