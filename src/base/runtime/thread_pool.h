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
class ThreadPool {
 public:
  // If its threads may all be stuck, as on a disk that has stalled, it starts more for the jobs behind them.
  enum class Jobs : uint8_t { kEnd, kMayStall };

  ThreadPool(std::string name, size_t max_threads, int niceness, Jobs jobs = Jobs::kEnd);
  ~ThreadPool();

  void submit(std::function<void()> job);
  bool is_idle();

  // For a job that expects another soon: its thread polls that long before it sleeps. One does at a time.
  static void linger(Duration time);

 private:
  struct Idler {
    std::condition_variable wanted;
    bool is_wanted = false;
  };

  void start_thread();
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
  std::vector<std::thread> threads_;
};

}  // namespace varve
