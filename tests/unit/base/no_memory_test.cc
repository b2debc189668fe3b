#include "base/runtime/no_memory.h"

#include <gtest/gtest.h>

#include <thread>

namespace varve {
namespace {

void fail_where_nothing_catches(auto exception) {
  exit_on_uncaught_want_of_memory();
  std::thread([&] { throw exception; }).join();
}

TEST(NoMemoryDeathTest, IsAFailureAndNoSignalWhereverItIsMet) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(fail_where_nothing_catches(std::bad_alloc()), testing::ExitedWithCode(1), "out of memory");
  EXPECT_DEATH(fail_where_nothing_catches(std::logic_error("a bug")), "a bug");
}

}  // namespace
}  // namespace varve
