#include "base/runtime/thread_pool.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <utility>

#include "base/runtime/thread.h"
#include "base/util/error.h"

namespace varve {
namespace {

// Threads are taken to be stuck once a job has waited this long, and none has begun meanwhile.
constexpr Duration kStuck = 200ms;
constexpr size_t kMostThreadsWhenStuck = 8192;

constexpr Duration kCeilingLasts = 10s;

// Waking a thread takes microseconds, and hosts wait for a loop that submits dozens of jobs at once. So it
// wakes only so many, and they wake the others.
constexpr size_t kMostWaking = 2;

thread_local Duration lingers_for;

}  // namespace

ThreadPool::ThreadPool(std::string name, size_t max_threads, int niceness, Jobs jobs)
    : name_(std::move(name)), max_threads_(max_threads), niceness_(niceness), kind_(jobs) {}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  for (Idler& idler : idlers_) idler.wanted.notify_one();
  for (Idler& idler : idlers_) {
    if (idler.thread.joinable()) idler.thread.join();
  }
}

void ThreadPool::ensure_a_thread() {
  const std::lock_guard lock(mutex_);
  if (threads_ == 0) add_thread();
}

void ThreadPool::submit(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  if (jobs_.empty()) waiting_since_ = Instant::clock::now();
  const bool needs_thread = jobs_.size() >= idle_.size() + waking_;
  if (needs_thread && threads_ < max_threads_) {
    add_thread();
  } else if (needs_thread && kind_ == Jobs::kMayStall && Instant::clock::now() - waiting_since_ > kStuck) {
    waiting_since_ = Instant::clock::now();
    for (size_t i = 0; i <= jobs_.size() && threads_ < kMostThreadsWhenStuck; ++i) add_thread();
  }
  jobs_.push_back(std::move(job));
  unlock_and_wake(lock);
}

void ThreadPool::unlock_and_wake(std::unique_lock<std::mutex>& lock) {
  if (idle_.empty() || waking_ >= std::min(jobs_.size(), kMostWaking)) return lock.unlock();
  Idler& idler = *idle_.back();
  idle_.pop_back();
  idler.is_wanted = true;
  ++waking_;
  lock.unlock();
  if (lingering_ == &idler) lingering_ = nullptr;
  idler.wanted.notify_one();
}

bool ThreadPool::is_idle() {
  const std::lock_guard lock(mutex_);
  return jobs_.empty() && idle_.size() == threads_;
}

void ThreadPool::add_thread() {
  if (threads_ >= ceiling_ && Instant::clock::now() < refused_at_ + kCeilingLasts) return;
  if (threads_ >= ceiling_) ceiling_ = SIZE_MAX;
  if (ended_.empty()) ended_.push_back(&idlers_.emplace_back());
  Idler& self = *ended_.back();
  if (self.thread.joinable()) self.thread.join();
  try {
    self.thread = start_thread([this, &self] { work(self); });
    ended_.pop_back();
    ++threads_;
  } catch (const Error& refusal) {
    if (threads_ == 0) throw;
    ceiling_ = threads_ - (threads_ / 4);
    if (std::exchange(refused_at_, Instant::clock::now()) == Instant{})
      spdlog::warn("work will wait for the threads that exist: {}", refusal.what());
  }
}

void ThreadPool::linger(Duration time) { lingers_for = time; }

void ThreadPool::poll_for_job(Idler& self, std::unique_lock<std::mutex>& lock) {
  const Instant end = Instant::clock::now() + std::exchange(lingers_for, {});
  lingering_ = &self;
  lock.unlock();
  while (lingering_ == &self && Instant::clock::now() < end) std::this_thread::yield();
  lock.lock();
}

void ThreadPool::work(Idler& self) {
  pthread_setname_np(pthread_self(), name_.c_str());
  std::ignore = nice(niceness_);  // On Linux this affects the calling thread alone.
  std::unique_lock lock(mutex_);
  while (threads_ <= ceiling_ && (!jobs_.empty() || !stopping_)) {
    if (jobs_.empty()) {
      self.is_wanted = false;
      idle_.push_back(&self);
      if (lingers_for > Duration{}) poll_for_job(self, lock);
      self.wanted.wait(lock, [&] { return stopping_ || self.is_wanted; });
      if (self.is_wanted) --waking_;
      continue;
    }
    auto job = std::move(jobs_.front());
    jobs_.pop_front();
    if (!jobs_.empty()) waiting_since_ = Instant::clock::now();
    unlock_and_wake(lock);
    job();
    job = nullptr;
    lock.lock();
  }
  --threads_;
  ended_.push_back(&self);
  unlock_and_wake(lock);
}

}  // namespace varve
