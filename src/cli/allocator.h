#pragma once

namespace varve::cli {

// For a thread that must not wait for the allocator's lock while one of low priority holds that and has no
// core. The two then reuse none of each other's memory.
void give_thread_own_arena();

}  // namespace varve::cli
