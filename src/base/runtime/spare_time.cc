#include "base/runtime/spare_time.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>

#include "base/runtime/loop_core.h"
#include "base/runtime/thread.h"
#include "base/util/defer.h"

namespace varve {
namespace {

constexpr Duration kStarved = 20ms;
constexpr Duration kCrowdedFor = 200ms;

thread_local std::atomic<uint64_t> offers = 0;

void offer_core(int /*signal*/) {
  ++offers;
  LoopCore::keep_off();
  sched_yield();
}

void set_class(pid_t thread, int policy) {
  const sched_param no_priority{};
  sched_setscheduler(thread, policy, &no_priority);
}

// The rule for leaving the idle class is the rule for coming back from a higher niceness.
bool may_leave_idle_class() {
  const int niceness = getpriority(PRIO_PROCESS, 0);
  return setpriority(PRIO_PROCESS, 0, niceness + 1) == 0 && getpriority(PRIO_PROCESS, 0) > niceness &&
         setpriority(PRIO_PROCESS, 0, niceness) == 0;
}

// Sends SIGURG to the thread that made it.
class Alarm {
 public:
  Alarm() {
    sigevent event{.sigev_signo = SIGURG, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    exists_ = timer_create(CLOCK_MONOTONIC, &event, &timer_) == 0;
  }
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;
  ~Alarm() {
    if (exists_) timer_delete(timer_);
  }

  bool exists() const { return exists_; }

  // Zero stops it.
  void ring_every(Duration period) {
    const itimerspec times{.it_interval = {.tv_nsec = period.count()},
                           .it_value = {.tv_nsec = period.count()}};
    timer_settime(timer_, 0, &times, nullptr);
  }

 private:
  timer_t timer_{};
  bool exists_ = false;
};

}  // namespace

// One job's stay in the idle class.
class SpareTime::Stint {
 public:
  explicit Stint(Alarm& alarm) : alarm_(alarm) {}

  void begin(Duration offer_every) {
    alarm_.ring_every(offer_every);
    set_class(thread_, SCHED_IDLE);
  }

  // Any thread may call this, and again.
  void end() {
    set_class(thread_, SCHED_OTHER);
    alarm_.ring_every({});
  }

  // Ends it if the job has not run since the last call, and says so.
  bool rescue_if_starving() {
    const uint64_t count = offers_;
    const bool is_starving =
        std::exchange(offers_seen_, count) == count && sched_getscheduler(thread_) == SCHED_IDLE;
    if (is_starving) end();
    return is_starving;
  }

 private:
  Alarm& alarm_;
  pid_t thread_ = gettid();
  const std::atomic<uint64_t>& offers_ = offers;
  uint64_t offers_seen_ = UINT64_MAX;
};

SpareTime::SpareTime() {
  struct sigaction action{};
  action.sa_handler = offer_core;
  action.sa_flags = SA_RESTART;
  sigaction(SIGURG, &action, nullptr);
  rescuer_ = start_thread([this] { rescue_starving(); });
}

SpareTime::~SpareTime() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  rescuer_.join();
}

// No thread holds the mutex while it is in the idle class.
void SpareTime::run(const std::function<void()>& job, Duration offer_every) {
  thread_local Alarm alarm;
  thread_local const bool is_able = alarm.exists() && may_leave_idle_class();
  Stint stint(alarm);
  std::unique_lock lock(mutex_);
  if (!is_able || Instant::clock::now() < crowded_until_) {
    lock.unlock();
    return job();
  }
  if (stints_.empty()) changed_.notify_one();
  const auto place = stints_.insert(stints_.end(), &stint);
  lock.unlock();
  const Defer leave([&] {
    stint.end();
    lock.lock();
    stints_.erase(place);
  });
  stint.begin(offer_every);
  job();
}

void SpareTime::rescue_starving() {
  pthread_setname_np(pthread_self(), "varve-rescuer");
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [&] { return stopping_ || !stints_.empty(); });
    if (changed_.wait_for(lock, kStarved, [&] { return stopping_; })) return;
    if (std::ranges::count_if(stints_, &Stint::rescue_if_starving) > 0)
      crowded_until_ = Instant::clock::now() + kCrowdedFor;
  }
}

}  // namespace varve
