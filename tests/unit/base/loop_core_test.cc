#include "base/runtime/loop_core.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace varve {
namespace {

cpu_set_t cores_of_this_thread() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

TEST(LoopCore, OnlyABusyLoopDeservesOneAndTheFewerCoresTheBusier) {
  EXPECT_FALSE(LoopCore::is_deserved(1, 1));
  EXPECT_FALSE(LoopCore::is_deserved(0.6, 2));
  EXPECT_TRUE(LoopCore::is_deserved(0.7, 2));
  EXPECT_TRUE(LoopCore::is_deserved(0.6, 3));
  EXPECT_FALSE(LoopCore::is_deserved(0.4, 64));
}

TEST(LoopCore, AThreadLeavesTheReservedCoreAndGetsItBack) {
  const cpu_set_t all = cores_of_this_thread();
  if (CPU_COUNT(&all) < 2) GTEST_SKIP() << "it needs two cores";
  const int core = sched_getcpu();
  LoopCore::reserve(core);
  std::thread([&] {
    LoopCore::keep_off();
    const cpu_set_t fewer = cores_of_this_thread();
    EXPECT_FALSE(CPU_ISSET(core, &fewer));
    EXPECT_EQ(CPU_COUNT(&fewer), CPU_COUNT(&all) - 1);
    LoopCore::reserve(std::nullopt);
    std::thread([&] {
      LoopCore::keep_off();
      const cpu_set_t of_its_child = cores_of_this_thread();
      EXPECT_TRUE(CPU_EQUAL(&of_its_child, &all));
    }).join();
    LoopCore::keep_off();
    const cpu_set_t again = cores_of_this_thread();
    EXPECT_TRUE(CPU_EQUAL(&again, &all));
  }).join();
}

TEST(LoopCore, TheOnlyCoreIsShared) {
  std::thread([] {
    const int core = sched_getcpu();
    cpu_set_t one{};
    CPU_SET(core, &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    const LoopCore ends_the_reservation;
    LoopCore::reserve(core);
    std::thread([&] {
      LoopCore::keep_off();
      const cpu_set_t left = cores_of_this_thread();
      EXPECT_TRUE(CPU_EQUAL(&left, &one));
    }).join();
  }).join();
}

}  // namespace
}  // namespace varve
