#include "stored/pack/column.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cstdlib>

#include "base/util/error.h"

namespace varve {
namespace {

// It leaves room for the column's content, but none for zstd's context.
[[noreturn]] void expand_without_memory(const Column& column) {
  std::vector<std::vector<char>> hoard;
  hoard.reserve(100'000);
  expand_column(column, kMiB);
  const rlimit limit{1, 1};
  setrlimit(RLIMIT_DATA, &limit);
  try {
    while (true) hoard.emplace_back(32 * kKiB);
  } catch (const std::bad_alloc&) {
    hoard.pop_back();
  }
  try {
    expand_column(column, kMiB);
  } catch (const std::bad_alloc&) {
    std::_Exit(1);
  } catch (const Error& error) {
    std::_Exit(exit_code_of(error.code()));
  }
  std::_Exit(0);
}

TEST(Column, WantOfMemoryIsNoDamage) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "a sanitizer ends a process whose memory runs out";
#endif
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const Column column = compress_column(Bytes(std::string(1000, 'x')), 1);
  EXPECT_EXIT(expand_without_memory(column), testing::ExitedWithCode(1), "");
}

}  // namespace
}  // namespace varve
