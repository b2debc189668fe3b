#include "base/runtime/loop_core.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <ctime>
#include <utility>

namespace varve {
namespace {

constexpr Duration kJudgedEvery = 100ms;

constexpr int kNoCore = -1;
constexpr int kInherited = -2;  // A new thread has the cores of the one that started it.

std::atomic<pid_t> reserving_thread = 0;
std::atomic<int> reserved_core = kNoCore;

Duration cpu_time_of_thread() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

void LoopCore::note_turn(Instant time) {
  if (time - judged_at_ >= kJudgedEvery) {
    const Duration used = cpu_time_of_thread();
    const Duration passed = time - std::exchange(judged_at_, time);
    cpu_set_t cores{};
    ::sched_getaffinity(0, sizeof cores, &cores);
    is_deserved_ =
        is_deserved(to_seconds(used - std::exchange(used_, used)) / to_seconds(passed), CPU_COUNT(&cores));
  }
  const std::optional<int> core = is_deserved_ ? std::optional(::sched_getcpu()) : std::nullopt;
  if (std::exchange(reserved_, core) != core) reserve(core);
}

bool LoopCore::is_deserved(double busy_share, int cores) {
  return cores > 1 && 1 - busy_share <= std::min(0.5, cores / 6.0);
}

void LoopCore::reserve(std::optional<int> core) {
  if (core) reserving_thread = ::gettid();
  reserved_core = core.value_or(kNoCore);
}

// The cores are read anew each time, since an operator may have given the process others.
void LoopCore::keep_off() {
  thread_local std::atomic<int> avoided = kInherited;
  const int core = reserved_core;
  const pid_t loop = reserving_thread;
  if (loop == 0 || avoided.exchange(core) == core) return;
  const int error = errno;
  if (cpu_set_t cores{}; ::sched_getaffinity(loop, sizeof cores, &cores) == 0) {
    if (core != kNoCore && CPU_COUNT(&cores) > 1) CPU_CLR(core, &cores);
    ::sched_setaffinity(0, sizeof cores, &cores);
  }
  errno = error;
}

}  // namespace varve
