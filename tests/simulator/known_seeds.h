// The seeds that are expected to fail, because they meet an open bug. See docs/testing.md.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace varve::sim {

struct KnownSeed {
  uint64_t seed;
  std::string_view complaint;  // A part of the judge's words. With any others, the seed fails the run.
  std::string_view bug;        // Its name in docs/known-issues.md. Its file in journal/bugs/ has the trace.
};

inline constexpr std::array kKnownSeeds{
    KnownSeed{2260, "with no fault left, g0 is not shipped", "log-that-went-back-never-ships"},
};

}  // namespace varve::sim
