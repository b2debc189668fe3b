#pragma once

namespace varve::cli {

// For a thread that must not wait for the allocator's lock while one of low priority holds that and has no
// core. The two then reuse none of each other's memory.
void give_thread_own_arena();

// For a process that frees and takes large buffers every few seconds. Handing them back in between costs page
// faults, and interrupts every core that it runs on.
void keep_freed_memory_longer();

}  // namespace varve::cli
