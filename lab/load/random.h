#pragma once

#include <cmath>
#include <cstdint>

namespace varve::lab {

// SplitMix64. Unlike <random>'s distributions, it gives the same numbers with every standard library, so
// a record made on one machine can be checked on another.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t next() {
    uint64_t z = state_ += 0x9e3779b97f4a7c15;
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
    z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
    return z ^ (z >> 31);
  }
  uint64_t below(uint64_t bound) { return next() % bound; }
  // In [0, 1).
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double share) { return fraction() < share; }
  double exponential(double mean) { return -mean * std::log1p(-fraction()); }

 private:
  uint64_t state_;
};

// A seed for the `index`th child of `seed`.
inline uint64_t derive(uint64_t seed, uint64_t index) { return Random(Random(seed).next() ^ index).next(); }

}  // namespace varve::lab
