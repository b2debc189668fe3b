#include "node/journal/primer.h"

#include <algorithm>

#include "base/util/defer.h"

namespace varve::journal {
namespace {

constexpr uint64_t kStep = 256 * kKiB;

// Bytes a second. Above it, priming would take the disk's time from hosts.
constexpr double kCalmRate = 32e6;
constexpr Duration kRestWhenBusy = 500ms;

}  // namespace

void Primer::drop(const Segment& segment) {
  std::erase_if(unprimed_, [&](const Part& part) { return part.segment == &segment; });
}

Task<Duration> Primer::step() {
  if (written_.rate() > kCalmRate) co_return kRestWhenBusy;
  Part& rest = unprimed_.front();
  priming_ = {rest.segment, rest.begin, std::min(rest.begin + kStep, rest.end)};
  rest.begin = priming_.end;
  if (rest.begin == rest.end) unprimed_.pop_front();
  const Defer end([this] {
    priming_ = {};
    stepped_.notify();
  });
  static const Bytes zeros{std::vector<uint8_t>(kStep)};
  const Instant began = now();
  co_await priming_.segment->file().write_synced(priming_.begin,
                                                 {zeros.slice(0, priming_.end - priming_.begin)});
  co_return now() - began;
}

Task<> Primer::give_way(const Segment& segment, uint64_t offset, uint64_t size) {
  written_.add(size);
  const uint64_t end = offset + size;
  if (const auto rest = std::ranges::find(unprimed_, &segment, &Part::segment); rest != unprimed_.end()) {
    // Once the writer has caught up, the zeros go on a step ahead of it, so that it seldom waits for them.
    if (rest->begin < end) rest->begin = end + kStep;
    if (rest->begin >= rest->end) unprimed_.erase(rest);
  }
  while (priming_.segment == &segment && priming_.begin < end) co_await stepped_.wait();
}

}  // namespace varve::journal
