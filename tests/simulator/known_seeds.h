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
    KnownSeed{239,
              "it should be the moment from 3.292187 to 6.599192; v0 was so from 2.729487 to 3.064384; "
              "v1 was so from 2.729487 to 2.739633; v2 was so from 2.729487 to 4.643742",
              "paused-host-costs-its-pause"},
    KnownSeed{1839, "g1 refuses the unproven moments from 16.976288", "fault-model-overclaims"},
};

}  // namespace varve::sim
