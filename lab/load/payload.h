// The bytes of a simulated write. They are a pure function of its kind and key, so a record holds no data.
#pragma once

#include <cstdint>
#include <span>

namespace varve::lab {

enum class Payload : uint8_t {
  kRows = 0,        // always new; compresses about 4:1, and hardly better with more effort
  kRandom = 1,      // always new; does not compress
  kDuplicates = 2,  // does not compress, but three 64 KiB pieces in four come from one 16 MiB pool
  kZeroes = 3,      // sent as WRITE_ZEROES
  kTrim = 4,        // sent as TRIM; reads back as zeros
};

constexpr bool carries_data(Payload payload) { return payload < Payload::kZeroes; }

// Fills `out` with the write's bytes from its `start`th on.
void fill_payload(Payload payload, uint64_t key, uint64_t start, std::span<uint8_t> out);

}  // namespace varve::lab
