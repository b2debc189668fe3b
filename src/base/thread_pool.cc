#include "base/thread_pool.h"

#include <pthread.h>
#include <unistd.h>

namespace varve {

ThreadPool::ThreadPool(std::string name, size_t max_threads, int niceness)
    : name_(std::move(name)), max_threads_(max_threads), niceness_(niceness) {}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wanted_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void ThreadPool::submit(std::function<void()> job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
    if (jobs_.size() > idle_ && threads_.size() < max_threads_) threads_.emplace_back([this] { work(); });
  }
  wanted_.notify_one();
}

void ThreadPool::work() {
  pthread_setname_np(pthread_self(), name_.c_str());
  std::ignore = nice(niceness_);  // On Linux this affects the calling thread alone.
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    wanted_.wait(lock, [this] { return stopping_ || !jobs_.empty(); });
    --idle_;
    if (jobs_.empty()) return;
    auto job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
  }
}

}  // namespace varve
