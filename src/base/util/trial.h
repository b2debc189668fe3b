// Temporary: switches and histograms that all of a lab's processes share, for bench.probe.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <cstdlib>
namespace varve::trial {
inline std::atomic<int64_t>* cells() {
  static auto* const all = [] {
    const char* path = std::getenv("TRIAL_CELLS");
    return static_cast<std::atomic<int64_t>*>(::mmap(nullptr, 1 << 16, PROT_READ | PROT_WRITE,
        path ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS, path ? ::open(path, O_RDWR | O_CLOEXEC) : -1, 0));
  }();
  return all;
}
inline int64_t setting(int number) { return cells()[number].load(std::memory_order_relaxed); }
inline auto clock() { return std::chrono::steady_clock::now(); }
inline void note(int stage, std::chrono::nanoseconds took) {
  const int bucket = std::min(127, static_cast<int>(4 * std::log2(std::max(1.0, static_cast<double>(took.count()) / 1e3))));
  cells()[128 * (stage + 1) + bucket].fetch_add(1, std::memory_order_relaxed);
}
struct Timed {
  explicit Timed(int number) : stage(number) {}
  ~Timed() { note(stage, clock() - began); }
  int stage;
  std::chrono::steady_clock::time_point began = clock();
};
}  // namespace varve::trial
