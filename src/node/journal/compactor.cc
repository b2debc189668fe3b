#include "node/journal/compactor.h"

#include <spdlog/spdlog.h>

#include "base/runtime/scope.h"

namespace varve::journal {
namespace {

constexpr Duration kBetweenPasses = 500ms;

// Shares of the journal, well before hosts are slowed, and of a segment.
constexpr double kCrowded = 0.4;
constexpr double kSparse = 0.5;

// Records that are being shipped are not worth copying.
constexpr Duration kStuckAfter = 2s;

constexpr uint64_t kStepBytes = 256 * kKiB;
constexpr size_t kPartsAtOnce = 32;

}  // namespace

Task<> Compactor::run() {
  co_await repeat("compacting the journal", kBetweenPasses, [this]() -> Task<> {
    const auto is_crowded = [this] {
      return !journal_.failed() &&
             static_cast<double>(journal_.used()) > kCrowded * static_cast<double>(journal_.capacity());
    };
    if (!is_crowded()) co_return;
    const std::map<uint64_t, std::weak_ptr<Segment>> segments = map_.segments();
    std::erase_if(looks_, [&](const auto& entry) { return !segments.contains(entry.first); });
    for (const auto& [sequence, held] : segments) {
      try {
        if (Pin segment = held.lock(); segment && segment->info().sealed && is_crowded())
          co_await look_at(std::move(segment));
      } catch (const Error& error) {
        spdlog::debug("cannot free a segment of the journal yet: {}", error.what());
      }
      co_await yield();
    }
  });
}

// In order, and joined where they meet: copying must not cut a stream into ever more parts.
Task<std::vector<Compactor::Part>> Compactor::live_parts(Pin segment) {
  const std::vector<uint64_t> sizes = co_await segment->measure();
  std::vector<Part> parts;
  for (size_t i = 0; i < sizes.size(); ++i) {
    const Stretch& stretch = segment->stretches()[i];
    for (const auto& [first, last] : map_.parts_in(stretch, segment)) {
      parts.push_back(
          {stretch.stream, first, last, sizes[i] * (last - first + 1) / (stretch.last - stretch.first + 1)});
    }
  }
  std::ranges::sort(parts, {}, [](const Part& part) { return std::pair(part.stream, part.first); });
  std::vector<Part> joined;
  for (const Part& part : parts) {
    if (joined.empty() || joined.back().stream != part.stream || joined.back().last + 1 < part.first) {
      joined.push_back(part);
    } else if (Part& before = joined.back(); before.last < part.last) {
      before.last = part.last;
      before.bytes += part.bytes;
    }
  }
  co_return joined;
}

Task<> Compactor::look_at(Pin segment) {
  const std::vector<Part> parts = co_await live_parts(segment);
  uint64_t live_bytes = 0;
  for (const Part& part : parts) live_bytes += part.bytes;
  Look& look = looks_[segment->info().sequence];
  if (look.live_bytes != live_bytes) look = {live_bytes, now()};
  if (now() - look.unchanged_since < kStuckAfter ||
      static_cast<double>(live_bytes) > kSparse * static_cast<double>(segment->file().size())) {
    co_return;
  }
  look.unchanged_since = now();
  co_await parallel_for(parts.size(), kPartsAtOnce, [&](size_t index) { return copy_forward(parts[index]); });
}

Task<> Compactor::copy_forward(Part part) {
  while (part.first <= part.last) {
    std::vector<Record> records =
        co_await journal_.read(part.stream, part.first, std::min(part.bytes, kStepBytes));
    part.first = records.back().position + 1;
    // Those that were trimmed meanwhile must not come back.
    std::erase_if(records, [&](const Record& record) {
      return record.position > part.last || !map_.find(part.stream, record.position);
    });
    co_await journal_.fill_in(part.stream, std::move(records), Journal::Room::kEmergency);
  }
}

}  // namespace varve::journal
