// The test of an open bug, which docs/known-issues.md name.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <functional>

#include "base/util/error.h"

namespace varve {

// `scenario` asserts what would be right. It must pass without its trigger. With it, it is expected to fail,
// and its first failure or its error must mention `symptom`.
inline void expect_known_issue(const std::string& symptom,
                               const std::function<void(bool has_trigger)>& scenario) {
  scenario(false);
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter intercepted(&failures);
    try {
      scenario(true);
    } catch (const Error& error) {
      ADD_FAILURE() << error.what();
    }
  }
  ASSERT_GT(failures.size(), 0) << "the bug does not show. If it is fixed, make this an ordinary test";
  const std::string first = failures.GetTestPartResult(0).summary();
  ASSERT_THAT(first, testing::HasSubstr(symptom));
  fmt::print("[  XFAIL   ] the bug shows: {}\n", first);
}

}  // namespace varve
