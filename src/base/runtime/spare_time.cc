#include "base/runtime/spare_time.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>

#include "base/util/defer.h"

namespace varve {
namespace {

constexpr Duration kStarved = 20ms;
constexpr Duration kCrowdedFor = 200ms;

// Set whenever the thread begins a job or offers its core.
// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
thread_local std::atomic<bool>* has_run = nullptr;

void offer_core(int /*signal*/) {
  if (has_run != nullptr) *has_run = true;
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

// One thread's stay in the idle class.
struct SpareTime::Stint {
  ~Stint() { end(); }

  // Any thread may call this, and again.
  void end() {
    if (!is_on) return;
    set_class(thread, SCHED_OTHER);
    is_on = false;
  }

  const pid_t thread = gettid();
  std::atomic<bool> is_on = false;
  std::atomic<bool> has_job = false;
  std::atomic<bool> has_run = false;
};

SpareTime::SpareTime() {
  struct sigaction action{};
  action.sa_handler = offer_core;
  action.sa_flags = SA_RESTART;
  sigaction(SIGURG, &action, nullptr);
  rescuer_ = std::thread([this] { rescue_starving(); });
}

SpareTime::~SpareTime() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  rescuer_.join();
}

void SpareTime::run(const std::function<void()>& job, Duration offer_every) {
  thread_local Alarm alarm;
  thread_local const bool is_able = alarm.exists() && may_leave_idle_class();
  thread_local const auto stint = std::make_shared<Stint>();
  if (!is_able || Instant::clock::now() < crowded_until_.load()) {
    stint->end();
    return job();
  }
  has_run = &stint->has_run;
  stint->has_run = true;
  stint->has_job = true;
  const Defer leave([] {
    stint->has_job = false;
    alarm.ring_every({});
  });
  alarm.ring_every(offer_every);
  if (!stint->is_on) begin(stint);
  job();
}

// No thread holds the mutex while it is in the idle class.
void SpareTime::begin(const std::shared_ptr<Stint>& stint) {
  {
    const std::lock_guard lock(mutex_);
    if (stints_.empty()) changed_.notify_one();
    stints_[std::this_thread::get_id()] = stint;
    stint->is_on = true;
  }
  set_class(stint->thread, SCHED_IDLE);
}

void SpareTime::rescue_starving() {
  pthread_setname_np(pthread_self(), "varve-rescuer");
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [&] { return stopping_ || !stints_.empty(); });
    if (changed_.wait_for(lock, kStarved, [&] { return stopping_; })) return;
    std::erase_if(stints_, [&](const auto& entry) {
      const std::shared_ptr<Stint> stint = entry.second.lock();
      if (stint && !stint->has_run.exchange(false) && sched_getscheduler(stint->thread) == SCHED_IDLE) {
        if (stint->has_job) crowded_until_ = Instant::clock::now() + kCrowdedFor;
        stint->end();
      }
      return !stint || !stint->is_on;
    });
  }
}

}  // namespace varve
