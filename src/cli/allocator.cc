// jemalloc's settings. Large buffers are made on one thread and freed on another, so glibc's allocator, with
// an arena for each thread that never shrinks, would hold several times what a node uses.
extern "C" {
// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
const char* malloc_conf =
    "narenas:2,oversize_threshold:0,dirty_decay_ms:1500,muzzy_decay_ms:0,background_thread:true";
}
