#include "base/runtime/short_jobs.h"

#include <gtest/gtest.h>

#include <latch>

#include "base/runtime/event_loop.h"
#include "base/runtime/scope.h"

namespace varve {
namespace {

TEST(ShortJobs, EachRunsOnceAndHasItsOwnOutcome) {
  std::array<std::atomic<int>, 100> runs{};
  EventLoop().run([&] {
    return parallel_for(runs.size(), 30, [&](size_t index) -> Task<> {
      const auto work = [&runs, index] {
        ++runs[index];
        if (index % 7 == 0) throw Error(ErrorCode::kFailed, "{}", index);
        return index;
      };
      try {
        EXPECT_EQ(co_await as_short_job(work), index);
        EXPECT_NE(index % 7, 0U);
      } catch (const Error& error) {
        EXPECT_EQ(error.what(), std::to_string(index));
      }
    });
  });
  for (const auto& count : runs) EXPECT_EQ(count, 1);
}

// Two jobs block until the callers of all the others, before and after them, have their results.
TEST(ShortJobs, StuckOnesHoldUpNoOther) {
  std::latch others(8);
  EventLoop().run([&] {
    return parallel_for(10, 10, [&](size_t index) -> Task<> {
      const bool is_stuck = index == 2 || index == 6;
      co_await as_short_job([&others, is_stuck] {
        if (is_stuck) others.wait();
      });
      if (!is_stuck) others.count_down();
    });
  });
  EXPECT_TRUE(others.try_wait());
}

}  // namespace
}  // namespace varve
