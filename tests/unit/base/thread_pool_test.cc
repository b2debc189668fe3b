#include "base/runtime/thread_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <latch>

#include "base/util/defer.h"
#include "base/util/error.h"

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

// No address space has room for such stacks.
auto refuse_threads() {
  pthread_attr_t usual;
  pthread_getattr_default_np(&usual);
  pthread_attr_t huge;
  pthread_attr_init(&huge);
  pthread_attr_setstacksize(&huge, size_t{1} << 60);
  pthread_setattr_default_np(&huge);
  return Defer([usual] { pthread_setattr_default_np(&usual); });
}

TEST(ThreadPool, JobsWaitForTheThreadsThatExistWhenNoMoreMayStart) {
  std::atomic<size_t> done = 0;
  std::latch may_end(1);
  {
    ThreadPool pool("test", 64, 0);
    const auto submit = [&](size_t jobs) {
      for (size_t i = 0; i < jobs; ++i) {
        pool.submit([&] {
          may_end.wait();
          ++done;
        });
      }
    };
    submit(8);
    const auto refusing = refuse_threads();
    EXPECT_NO_THROW(submit(100));
    may_end.count_down();
  }
  EXPECT_EQ(done, 108U);
}

TEST(ThreadPool, BeingRefusedTheFirstThreadIsAnError) {
  ThreadPool pool("test", 4, 0);
  const auto refusing = refuse_threads();
  EXPECT_THROW(pool.submit([] {}), Error);
  EXPECT_TRUE(pool.is_idle());
}

}  // namespace
}  // namespace varve
