#include "base/runtime/short_jobs.h"

#include <atomic>

#include "base/runtime/scope.h"

namespace varve {
namespace {

struct Job {
  std::function<void()> work;
  std::atomic<bool> is_taken = false;
  std::atomic<bool> is_done = false;
  Promise<> ended;  // Only the loop sets it.
};

using Jobs = std::vector<std::shared_ptr<Job>>;

void submit(Jobs jobs, Instant deadline) {
  Runtime& home = runtime();
  home.submit(Pool::kBlocking, [&home, deadline, jobs = std::move(jobs)]() mutable {
    for (const auto& job : jobs) {
      if (job->is_taken.exchange(true)) continue;
      std::exchange(job->work, nullptr)();
      job->is_done = true;
      if (Instant::clock::now() >= deadline) break;
    }
    home.post([jobs = std::move(jobs)] {
      for (const auto& job : jobs) {
        if (job->is_done) job->ended.set();
      }
    });
  });
}

// It lives for as long as one of its jobs is awaited.
struct Series {
  Task<> run() {
    co_await yield();
    has_begun = true;
    const Instant deadline = now() + kShortJobsLast;
    submit(jobs, deadline);
    if (jobs.size() == 1) co_return;
    co_await sleep_until(deadline);
    for (const auto& job : jobs) {
      if (!job->ended.settled()) submit({job}, deadline);
    }
  }

  Jobs jobs;
  bool has_begun = false;
  Scope running;
};

}  // namespace

Task<> run_short_job(std::function<void()> work) {
  thread_local std::weak_ptr<Series> next;
  std::shared_ptr<Series> series = next.lock();
  if (!series || series->has_begun) {
    next = series = std::make_shared<Series>();
    series->running.spawn(series->run());
  }
  co_await series->jobs.emplace_back(std::make_shared<Job>(std::move(work)))->ended.get();
}

}  // namespace varve
