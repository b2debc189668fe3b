#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/util/time.h"

namespace varve {

// Runs jobs in order of arrival. A thread starts only when all others are busy, so a small process stays
// small. Destroying the pool waits for every job.
//
// If the system refuses a thread, jobs wait for those that exist. The pool also gives a quarter of them back
// for a while, since hooks, look-ups and the kernel's workers count against the same limit.
class ThreadPool {
 public:
  // If its threads may all be stuck, as on a disk that has stalled, it starts more for the jobs behind them.
  enum class Jobs : uint8_t { kEnd, kMayStall };

  ThreadPool(std::string name, size_t max_threads, int niceness, Jobs jobs = Jobs::kEnd);
  ~ThreadPool();

  // Both throw kFailed if the pool has no thread, and is refused one.
  void ensure_a_thread();
  void submit(std::function<void()> job);

  bool is_idle();

  // For a job that expects another soon: its thread polls that long before it sleeps. One does at a time.
  static void linger(Duration time);

 private:
  struct Idler {
    std::condition_variable wanted;
    bool is_wanted = false;
    std::thread thread;
  };

  void add_thread();
  void unlock_and_wake(std::unique_lock<std::mutex>& lock);
  void poll_for_job(Idler& self, std::unique_lock<std::mutex>& lock);
  void work(Idler& self);

  const std::string name_;
  const size_t max_threads_;
  const int niceness_;
  const Jobs kind_;
  std::mutex mutex_;
  std::deque<std::function<void()>> jobs_;
  std::deque<Idler> idlers_;  // One for each thread.
  std::vector<Idler*> idle_;  // The last to rest is woken first, while its caches are warm.
  size_t waking_ = 0;         // Threads that were woken, and have not run yet.
  Instant waiting_since_;     // Since when jobs have waited, and none has begun.
  std::atomic<Idler*> lingering_ = nullptr;
  bool stopping_ = false;
  size_t threads_ = 0;
  std::vector<Idler*> ended_;  // Their threads were given back.
  size_t ceiling_ = SIZE_MAX;  // Of threads, since one was last refused,
  Instant refused_at_;         // which was then.
};

}  // namespace varve
