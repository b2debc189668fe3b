#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace varve {

// Runs jobs in order of arrival. A thread starts only when all others are busy, so a small process stays
// small. Destroying the pool waits for every job.
class ThreadPool {
 public:
  ThreadPool(std::string name, size_t max_threads, int niceness);
  ~ThreadPool();

  void submit(std::function<void()> job);

 private:
  void work();

  const std::string name_;
  const size_t max_threads_;
  const int niceness_;
  std::mutex mutex_;
  std::condition_variable wanted_;
  std::deque<std::function<void()>> jobs_;
  size_t idle_ = 0;
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace varve
