#include "base/runtime/poller.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/runtime/machine.h"

namespace varve {
namespace {

// A host commits steadily once so many flushes have come so close together.
constexpr int kSteadyFlushes = 8;
constexpr Duration kBetweenSteadyFlushes = 5ms;

// A loop that has given its core away does not get it back as promptly as one that is woken. It then stops
// polling for so many times as long, so that it loses at most a twentieth that way.
constexpr Duration kHarmless = 300us;
constexpr int kRestFactor = 20;
constexpr Duration kLongestRest = 1s;

constexpr Duration kCountEvery = 100ms;

thread_local Poller* this_threads_poller = nullptr;

Duration idle_time_of(const cpu_set_t& cores) {
  std::ifstream file("/proc/stat");
  int64_t ticks = 0;
  std::string line;
  for (std::getline(file, line); std::getline(file, line) && line.starts_with("cpu");) {
    size_t core = 0;
    int64_t busy = 0;
    int64_t idle = 0;
    int64_t waiting = 0;
    std::istringstream(line.substr(3)) >> core >> busy >> busy >> busy >> idle >> waiting;
    if (CPU_ISSET(core, &cores)) ticks += idle + waiting;
  }
  return ticks * (Duration(1s) / ::sysconf(_SC_CLK_TCK));
}

}  // namespace

void PollingRule::note_flush(Instant time) {
  const bool is_close = time - flushed_at_ <= kBetweenSteadyFlushes;
  flushes_in_a_row_ = is_close ? std::min(flushes_in_a_row_ + 1, kSteadyFlushes) : 1;
  flushed_at_ = time;
}

void PollingRule::note_write(Instant time) {
  if (flushes_in_a_row_ == kSteadyFlushes && time - flushed_at_ <= kBetweenSteadyFlushes)
    note_commit(time, true);
}

void PollingRule::note_commit(Instant time, bool passes_on) {
  polls_until_ = time + kPollFor;
  if (passes_on) committing_until_ = polls_until_;
}

void PollingRule::note_displaced(Instant time, Duration lost) {
  if (lost > kHarmless) rests_until_ = time + std::min(kRestFactor * lost, kLongestRest);
}

Poller::Poller() { this_threads_poller = this; }
Poller::~Poller() { this_threads_poller = nullptr; }
Poller* Poller::of_this_thread() { return this_threads_poller; }

bool Poller::pause() {
  if (!polls(Instant::clock::now())) return false;
  const Instant offered = Instant::clock::now();
  ::sched_yield();
  const Instant after = Instant::clock::now();
  note_displaced(after, after - offered);
  return true;
}

// A quarter of the cores were idle lately, and at least two. Under a quota, idle cores are not to spare.
bool Poller::has_spare_cores(Instant time) {
  const Duration passed = time - counted_at_;
  if (passed < kCountEvery) return has_spare_cores_;
  static const auto allowed = static_cast<int>(usable_cores());
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof cores, &cores);
  const int count = CPU_COUNT(&cores);
  const Duration idle = idle_time_of(cores);
  has_spare_cores_ =
      allowed >= count && passed < 10 * kCountEvery && idle - idle_ >= passed * std::max(2, count / 4);
  idle_ = idle;
  counted_at_ = time;
  return has_spare_cores_;
}

}  // namespace varve
