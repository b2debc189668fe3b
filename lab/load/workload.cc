#include "lab/load/workload.h"

#include <algorithm>
#include <cmath>

namespace varve::lab {
namespace {

constexpr uint32_t kBlockSize = 4096;

uint64_t round_down(uint64_t value, uint64_t unit) { return value - value % unit; }

}  // namespace

WriteStream::WriteStream(const Workload& workload, uint32_t volume, uint64_t volume_size, double share)
    : workload_(workload),
      volume_(volume),
      volume_size_(volume_size),
      share_(share),
      random_(derive(workload.seed, volume)),
      arrivals_(random_.next()) {
  for (const auto& [bytes, weight] : workload.sizes) {
    total_weight_ += weight;
    mean_bytes_ += bytes * weight;
  }
  mean_bytes_ *= (1 - workload.zeroes) / (1 - workload.dependent) / total_weight_;
  if (!workload.schedule.empty()) advance_due();
}

SentWrite WriteStream::draw(Random& random) const {
  double pick = random.fraction() * total_weight_;
  uint64_t length = 0;
  for (const auto& [bytes, weight] : workload_.sizes) {
    length = bytes;
    pick -= weight;
    if (pick < 0) break;
  }
  if (workload_.align < kBlockSize) length = length / 2 + random.below(length + 1);
  length = std::min(std::max<uint64_t>(round_down(length, workload_.align), workload_.align), volume_size_);

  Payload payload = workload_.data;
  if (random.chance(workload_.zeroes)) payload = random.chance(0.5) ? Payload::kZeroes : Payload::kTrim;

  const double place = std::pow(random.fraction(), 1 / (1 - workload_.skew));
  const auto offset = static_cast<uint64_t>(place * static_cast<double>(volume_size_));
  return {.offset = round_down(std::min(offset, volume_size_ - length), workload_.align),
          .key = random.next(),
          .length = static_cast<uint32_t>(length),
          .volume = volume_,
          .payload = payload};
}

SentWrite WriteStream::take() {
  SentWrite write = draw(random_);
  const double pick = random_.fraction();
  if (pick < workload_.sequential) {
    write.offset = last_.limit();
  } else if (pick < workload_.sequential + workload_.overlap) {
    write.offset = last_.offset + round_down(random_.below(last_.length / 2 + 1), workload_.align);
  }
  if (write.limit() > volume_size_) write.offset = 0;
  if (!workload_.schedule.empty()) advance_due();
  return last_ = write;
}

SentWrite WriteStream::dependent_on(const SentWrite& cause) const {
  Random random(derive(cause.key, volume_));
  return draw(random);
}

// Arrivals are a Poisson process. It has no memory, so a wait that crosses into the next phase is simply
// drawn again from there.
void WriteStream::advance_due() {
  for (; phase_ < workload_.schedule.size(); ++phase_) {
    const Phase& phase = workload_.schedule[phase_];
    const Nanos phase_end = phase_start_ + phase.length;
    if (phase.bytes_per_second > 0) {
      const double wait = arrivals_.exponential(1e9 * mean_bytes_ / (phase.bytes_per_second * share_));
      if (wait < static_cast<double>(phase_end - next_due_)) {
        next_due_ += static_cast<Nanos>(wait);
        return;
      }
    }
    next_due_ = phase_start_ = phase_end;
  }
  next_due_ = kNever;
}

}  // namespace varve::lab
