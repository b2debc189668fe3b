#include "base/runtime/poller.h"

#include <gtest/gtest.h>

#include "base/runtime/thread_pool.h"

namespace varve {
namespace {

constexpr Instant kStart{1h};

// Returns the time of the last write.
Instant write_steadily(PollingRule& rule, Duration pause, bool flushes) {
  Instant time = kStart;
  for (int i = 0; i < 20; ++i) {
    time += pause;
    rule.note_write(time);
    if (flushes) rule.note_flush(time);
  }
  return time;
}

TEST(Polling, BeginsOnlyForAHostThatCommitsSteadily) {
  PollingRule unflushed;
  EXPECT_FALSE(unflushed.wants_polling(write_steadily(unflushed, 1ms, false)));
  PollingRule seldom;
  EXPECT_FALSE(seldom.wants_polling(write_steadily(seldom, 20ms, true)));
  PollingRule steady;
  EXPECT_TRUE(steady.wants_polling(write_steadily(steady, 1ms, true)));
}

TEST(Polling, EndsWithTheWritesOrTheFlushes) {
  PollingRule rule;
  const Instant last = write_steadily(rule, 1ms, true);
  EXPECT_FALSE(rule.wants_polling(last + kPollFor));
  rule.note_write(last + 20ms);
  EXPECT_FALSE(rule.wants_polling(last + 20ms));
}

// Or else nodes that follow each other's logs would keep each other polling for ever.
TEST(Polling, IsNotPassedOnByAFollower) {
  PollingRule rule;
  rule.note_commit(kStart, false);
  EXPECT_TRUE(rule.wants_polling(kStart));
  EXPECT_FALSE(rule.is_committing(kStart));
  rule.note_commit(kStart, true);
  EXPECT_TRUE(rule.is_committing(kStart));
}

TEST(Polling, RestsOnceAnotherThreadHasKeptTheCore) {
  PollingRule rule;
  rule.note_commit(kStart, true);
  rule.note_displaced(kStart, 20us);
  EXPECT_TRUE(rule.wants_polling(kStart));
  rule.note_displaced(kStart, 3ms);
  rule.note_commit(kStart + 50ms, true);
  EXPECT_FALSE(rule.wants_polling(kStart + 50ms));
  rule.note_commit(kStart + 1s, true);
  EXPECT_TRUE(rule.wants_polling(kStart + 1s));
}

TEST(Polling, ALingeringThreadMissesNoJob) {
  std::atomic<int> count = 0;
  ThreadPool pool("test", 3, 0);
  for (int round = 0; round < 300; ++round) {
    for (int job = 0; job <= round % 3; ++job) {
      pool.submit([&, round] {
        ThreadPool::linger(round * 1us);
        ++count;
      });
    }
    while (!pool.is_idle()) std::this_thread::yield();
  }
  EXPECT_EQ(count, 600);
}

}  // namespace
}  // namespace varve
