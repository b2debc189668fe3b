#include "base/runtime/thread_pool.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

// Each round finds some threads asleep, some on their way there, and some missing.
TEST(ThreadPool, GivesEveryJobAThreadThoughItWakesFewAtOnce) {
  constexpr size_t kThreads = 32;
  std::mutex mutex;
  std::condition_variable changed;
  size_t begun = 0;
  const auto await = [&](size_t count, size_t own) {
    std::unique_lock lock(mutex);
    begun += own;
    changed.notify_all();
    return changed.wait_for(lock, 60s, [&] { return begun >= count; });
  };
  ThreadPool pool("test", kThreads, 0);
  size_t submitted = 0;
  for (size_t round = 0; round < 200; ++round) {
    const size_t jobs = 1 + (round * 5 % kThreads);
    submitted += jobs;
    for (size_t i = 0; i < jobs; ++i) pool.submit([&await, submitted] { await(submitted, 1); });
    ASSERT_TRUE(await(submitted, 0));
  }
}

}  // namespace
}  // namespace varve
