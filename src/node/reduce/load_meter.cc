#include "node/reduce/load_meter.h"

#include "base/runtime/offload.h"

namespace varve {
namespace {

constexpr Duration kPeriod = 2s;
constexpr Duration kBetweenSamples = 25ms;
constexpr Duration kPrompt = 2ms;

// The process's own CPU time would not show cores that other processes have taken.
Task<bool> are_cores_full() {
  const Instant asked = now();
  co_await offload(Pool::kCompute, [] {});
  co_return now() - asked > kPrompt;
}

}  // namespace

LoadMeter::LoadMeter(Question uplink_is_full, Question is_behind, std::function<void(const Load&)> report)
    : uplink_is_full_(std::move(uplink_is_full)), is_behind_(std::move(is_behind)) {
  tasks_.spawn([this, tell = std::move(report)]() -> Task<> {
    while (true) tell(co_await measure());
  });
}

void LoadMeter::begin(Duration lag) {
  ++batches_;
  lag_ = lag;
  begun_.notify();
}

Task<Load> LoadMeter::measure() {
  const Instant began = now();
  Load load;
  while (now() - began < kPeriod) {
    while (batches_ == 0) co_await begun_.wait();
    const Instant sampled = now();
    const int batches = batches_;
    load.uplink_is_full |= uplink_is_full_();
    const bool is_full = co_await are_cores_full();
    co_await sleep_for(kBetweenSamples);
    const double weight = to_seconds(now() - sampled);
    load.batches += batches * weight;
    if (is_full) load.cores_full += weight;
  }
  load.batches /= to_seconds(now() - began);
  load.cores_full /= to_seconds(now() - began);
  load.is_behind = is_behind_();
  load.unfolds = std::exchange(unfolds_, false);
  load.lag = lag_;
  co_return load;
}

}  // namespace varve
