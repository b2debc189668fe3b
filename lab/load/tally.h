#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "lab/load/record.h"

namespace varve::lab {

// Latencies in buckets 1% wide. A percentile is its bucket's upper edge, so it never flatters.
class Histogram {
 public:
  void add(Nanos latency);
  void merge(const Histogram& other);
  nlohmann::json milliseconds() const;

 private:
  double percentile(double share) const;

  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  Nanos max_ = 0;
};

// The sum of many writes.
struct Tally {
  uint64_t writes = 0;  // acknowledged
  uint64_t bytes = 0;   // of their data; zeroes and trims carry none
  uint64_t unanswered = 0;
  uint64_t errors = 0;
  uint64_t reconnections = 0;
  Nanos longest_wait = 0;  // from sent to acknowledged
  Histogram latency;       // from due to acknowledged
  Histogram small_latency;

  void add(const SentWrite& write);
  void merge(const Tally& other);
  nlohmann::json summary(double seconds) const;
};

}  // namespace varve::lab
