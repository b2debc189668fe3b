#include "base/runtime/spare_time.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <atomic>

namespace varve {
namespace {

bool is_idle_class() { return sched_getscheduler(0) == SCHED_IDLE; }

class SpareTimeTest : public testing::Test {
 protected:
  void SetUp() override {
    bool may = false;
    on_another_thread([&] {
      const int lowered = nice(1);
      may = nice(-1) == lowered - 1;
    });
    if (!may) GTEST_SKIP() << "this user may not leave the idle class";
  }

  // The test's own thread keeps its priority and its cores.
  static void on_another_thread(const std::function<void()>& work) { std::thread(work).join(); }

  SpareTime spare_time_;
};

TEST_F(SpareTimeTest, AThreadLeavesTheIdleClassWithItsJobEvenIfThatThrows) {
  on_another_thread([&] {
    EXPECT_THROW(spare_time_.run([] { throw std::runtime_error("failed"); }), std::runtime_error);
    EXPECT_FALSE(is_idle_class());
  });
}

TEST_F(SpareTimeTest, AJobThatGetsNoTimeIsGivenItsPriorityBack) {
  on_another_thread([&] {
    cpu_set_t one_core{};
    CPU_SET(sched_getcpu(), &one_core);
    ASSERT_EQ(sched_setaffinity(0, sizeof one_core, &one_core), 0);
    std::atomic<bool> done = false;
    const std::jthread hog([&] {
      while (!done) {
      }
    });
    const Instant deadline = Instant::clock::now() + 60s;
    spare_time_.run([&] {
      while (is_idle_class() && Instant::clock::now() < deadline) {
      }
      EXPECT_FALSE(is_idle_class());
    });
    done = true;
  });
}

TEST_F(SpareTimeTest, AJobBeginsInTheIdleClassAndItsSystemCallsAreNotInterrupted) {
  on_another_thread([&] {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe(ends.data()), 0);
    std::thread writer([&] {
      std::this_thread::sleep_for(10ms);
      EXPECT_EQ(write(ends[1], "x", 1), 1);
    });
    // On a busy machine a job may be rescued before it can look.
    bool began_idle = false;
    for (int tries = 0; tries < 100 && !began_idle; ++tries) {
      if (tries > 0) std::this_thread::sleep_for(250ms);
      spare_time_.run([&] {
        began_idle = is_idle_class();
        char byte = 0;
        if (tries == 0) EXPECT_EQ(read(ends[0], &byte, 1), 1);
      });
    }
    EXPECT_TRUE(began_idle);
    writer.join();
    for (const int end : ends) close(end);
  });
}

}  // namespace
}  // namespace varve
