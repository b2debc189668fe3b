#include "catalogue/series.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <map>

#include "base/codec.h"
#include "base/scope.h"
#include "catalogue/envelope.h"

namespace varve {
namespace {

// A sequence number is read as digits with these weights. If the newest version is above N, then it
// differs from N in some highest digit, and N rounded up to that digit's weight is a version that is kept.
constexpr std::array<uint64_t, 6> kWeights = {1, 32, 1024, 32768, 1 << 20, kEraLength};

constexpr uint64_t kHintEvery = 4;
constexpr uint64_t kProbesPastHint = 2 * kHintEvery;

// Versions outlive their use by this many commits, so that they do not vanish under a search.
constexpr uint64_t kGrace = 16;

uint64_t round_up(uint64_t sequence, uint64_t weight) { return (sequence / weight + 1) * weight; }

}  // namespace

std::string Series::key_of(uint64_t sequence) const { return fmt::format("{}{:016x}", folder_, sequence); }

Task<size_t> Series::publish(uint64_t sequence, Bytes content) const {
  const auto put = [&](const std::string& key, const Bytes& plain) -> Task<size_t> {
    const Bytes stored = wrap(bucket_.key, key, plain);
    co_await bucket_.store.put(key, {stored}, Urgency::kMetadata);
    co_return stored.size();
  };
  size_t size = 0;
  const bool opens_era = sequence % kEraLength == 0;
  const bool hints = sequence % kHintEvery == 0 && !opens_era;
  co_await parallel_for(hints ? 2 : 1, 2, [&](size_t part) -> Task<> {
    if (part == 0) {
      size = co_await put(key_of(sequence), content);
    } else {
      co_await put(folder_ + "hint", encode(sequence - 1));
    }
  });
  // A search passes through the start of every era, also of those in which the document did not exist.
  if (opens_era) {
    for (uint64_t start = sequence - kEraLength; start > 0; start -= kEraLength)
      co_await put(key_of(start), content);
  }
  co_return size;
}

Task<uint64_t> Series::read_hint() const {
  const std::string key = folder_ + "hint";
  const auto stored = co_await bucket_.store.get(key, Urgency::kMetadata);
  try {
    co_return stored ? decode<uint64_t>(unwrap(bucket_.key, key, *stored)) : 0;
  } catch (const Error&) {
    co_return 0;
  }
}

Task<std::optional<Series::Version>> Series::search_from(uint64_t start) const {
  std::map<uint64_t, std::optional<Bytes>> probed;
  std::optional<Version> best;
  while (true) {
    std::vector<uint64_t> round;
    const auto ask = [&](uint64_t sequence) {
      if (probed.try_emplace(sequence).second) round.push_back(sequence);
    };
    if (start > 0) ask(start);
    for (uint64_t sequence = start; sequence < start + kProbesPastHint; ++sequence) {
      for (const uint64_t weight : kWeights) ask(round_up(sequence, weight));
    }
    co_await parallel_for(round.size(), round.size(), [&](size_t index) -> Task<> {
      probed[round[index]] = co_await bucket_.store.get(key_of(round[index]), Urgency::kMetadata);
    });
    for (const auto& [sequence, stored] : probed) {
      if (stored) best = {sequence, *stored};
    }
    if (!best) co_return best;
    start = best->sequence;
    if (std::ranges::all_of(kWeights,
                            [&](uint64_t weight) { return probed.contains(round_up(start, weight)); }))
      co_return best;
  }
}

Task<std::optional<Series::Version>> Series::newest_unopened() const {
  const uint64_t hint = co_await read_hint();
  std::optional<Version> found = co_await search_from(hint);
  if (!found && hint > 0) found = co_await search_from(0);
  co_return found;
}

Task<std::optional<Series::Version>> Series::newest() const {
  std::optional<Version> found = co_await newest_unopened();
  if (!found) co_return found;
  const uint64_t newest = found->sequence;
  for (std::optional<Bytes> stored = found->content; stored && newest - found->sequence < kGrace;) {
    try {
      found->content = unwrap(bucket_.key, key_of(found->sequence), *stored);
      co_return found;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;
    }
    found->later_is_damaged = true;
    stored = co_await bucket_.store.get(key_of(--found->sequence), Urgency::kMetadata);
  }
  throw Error(ErrorCode::kDamaged, "{} is damaged", key_of(newest));
}

bool Series::is_superseded(std::string_view key, uint64_t newest) const {
  if (!key.starts_with(folder_) || newest <= kGrace) return false;
  uint64_t sequence = 0;
  std::from_chars(key.data() + folder_.size(), key.data() + key.size(), sequence, 16);
  const uint64_t passed = newest - kGrace;
  if (key != key_of(sequence) || sequence >= passed) return false;
  for (const uint64_t weight : kWeights) {
    if (sequence % weight != 0) return sequence / weight != passed / weight;
  }
  return false;
}

}  // namespace varve
