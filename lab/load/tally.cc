#include "lab/load/tally.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace varve::lab {
namespace {

constexpr double kBucketRatio = 1.01;
constexpr uint32_t kLargestSmallWrite = 64 << 10;

double to_milliseconds(double nanos) { return std::round(nanos / 1e3) / 1e3; }

}  // namespace

void Histogram::add(Nanos latency) {
  const auto bucket = static_cast<size_t>(std::log(std::max<Nanos>(latency, 1)) / std::log(kBucketRatio));
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  ++buckets_[bucket];
  ++count_;
  max_ = std::max(max_, latency);
}

void Histogram::merge(const Histogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t i = 0; i < other.buckets_.size(); ++i) buckets_[i] += other.buckets_[i];
  count_ += other.count_;
  max_ = std::max(max_, other.max_);
}

double Histogram::percentile(double share) const {
  const auto rank = static_cast<uint64_t>(std::ceil(share * static_cast<double>(count_)));
  size_t edge = 0;
  for (uint64_t seen = 0; seen < rank; ++edge) seen += buckets_[edge];
  return to_milliseconds(std::min(std::pow(kBucketRatio, edge), static_cast<double>(max_)));
}

nlohmann::json Histogram::milliseconds() const {
  if (count_ == 0) return nullptr;
  return {{"p50", percentile(0.5)},
          {"p99", percentile(0.99)},
          {"p999", percentile(0.999)},
          {"max", percentile(1)}};
}

void Tally::add(const SentWrite& write) {
  if (write.outcome != Outcome::kAcknowledged) {
    ++(write.outcome == Outcome::kRefused ? errors : unanswered);
    return;
  }
  ++writes;
  if (carries_data(write.payload)) bytes += write.length;
  longest_wait = std::max(longest_wait, write.ended - write.sent);
  latency.add(write.ended - write.due);
  if (write.length <= kLargestSmallWrite) small_latency.add(write.ended - write.due);
}

void Tally::merge(const Tally& other) {
  writes += other.writes;
  bytes += other.bytes;
  unanswered += other.unanswered;
  errors += other.errors;
  reconnections += other.reconnections;
  longest_wait = std::max(longest_wait, other.longest_wait);
  latency.merge(other.latency);
  small_latency.merge(other.small_latency);
}

nlohmann::json Tally::summary(double seconds) const {
  return {{"writes", writes},
          {"bytes", bytes},
          {"bytes_per_second", std::round(static_cast<double>(bytes) / seconds)},
          {"unanswered", unanswered},
          {"errors", errors},
          {"reconnections", reconnections},
          {"longest_wait_ms", to_milliseconds(static_cast<double>(longest_wait))},
          {"latency_ms", latency.milliseconds()},
          {"latency_up_to_64k_ms", small_latency.milliseconds()}};
}

}  // namespace varve::lab
