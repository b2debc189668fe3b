#include "node/reduce/borrow.h"

#include <spdlog/spdlog.h>

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "stored/pack/pack_file.h"
#include "stored/pack/shared_cache.h"

namespace varve {
namespace {

// A round ends when nothing has arrived for so long, or after the longer time in any case.
constexpr Duration kPatience = 3s;
constexpr Duration kLongestRound = 20s;

// What is not borrowed is uploaded again, so it is worth some lag.
constexpr Duration kMostLagForTheLink = 10s;
constexpr Duration kPauseForTheLink = 100ms;

constexpr size_t kMaxFrames = 256;
constexpr size_t kParallelFetches = 64;
constexpr size_t kParallelOpens = 4;
constexpr size_t kTailMemory = 16 * kMiB;

// For guessing the memory of a frame.
constexpr size_t kUsualExpansion = 4;
constexpr size_t kUsualFrame = 4 * kMiB;

// A frame is fetched if it takes at most so many bytes for each that it is likely to save.
constexpr size_t kMaxFetchedPerShared = 8;
constexpr size_t kMaxFetchedIntoRoom = 64;

// A frame is a duplicate if about a third of its literals are likely to match.
constexpr size_t kMaxDuplicatePerShared = 3;

// A batch waits for other nodes' duplicates if they are an eighth of it.
constexpr size_t kAwaitedShare = 8;

// A frame of the usual size that shares less is no duplicate, so its pack's directory need not be fetched.
constexpr size_t kLeastDuplicate = 256 * kKiB;

// Of the hosts' bytes. A day's savings pay for a night's export that has left the caches.
constexpr double kShareForDuplicates = 0.04;
constexpr double kShareForSimilar = 0.01;
constexpr double kFirstAllowance = 16 * kMiB;
constexpr double kMostForDuplicates = 256.0 * kGiB;
constexpr double kMostForSimilar = 256 * kMiB;

// Less than the mean, since of many frames that share little, some get a few such hits by luck.
constexpr size_t kSampledHit = kBytesPerSampledHook * 5 / 8;

// Enough to be fetched while there is room, and not after.
constexpr size_t kBesideOneHit = kBytesPerSampledHook / 4;

OldFrame open_old(const Key& key, FrameId id, const FrameEntry& entry, ByteView stored) {
  return OldFrame(std::make_shared<CachedFrame>(
      CachedFrame{.name = {id, entry.content}, .frame = open_frame(key, entry, stored)}));
}

TokenBucket first_allowance(double most) {
  TokenBucket allowance(0, most);
  allowance.take(most - kFirstAllowance);
  return allowance;
}

}  // namespace

// One batch's.
class Borrower::Round {
 public:
  Round(Borrower& owner, const Limits& limits)
      : owner_(owner),
        bucket_(owner.bucket_),
        limits_(limits),
        insists_until_(now() + kMostLagForTheLink - limits.lag) {}

  Task<> borrow(FrameId id, size_t shared) {
    const bool is_own = id.pack.writer == owner_.own_writer_;
    if (spent_ >= limits_.memory || !can_afford(is_own, shared >= kLeastDuplicate)) co_return;
    const auto tail = co_await tails_.get(id.pack, [&] { return tail_of(id.pack); });
    if (id.frame >= tail->directory.frames.size()) co_return;
    const FrameEntry& entry = tail->directory.frames[id.frame];
    const size_t largest = std::min(entry.content.length, kUsualFrame);
    const size_t expected = std::min(largest, kUsualExpansion * entry.stored.length);
    const bool pays = spent_ + expected <= limits_.room ? expected <= shared * kMaxFetchedIntoRoom
                                                        : largest <= shared * kMaxFetchedPerShared;
    const bool is_duplicate = std::max(entry.stored.length, largest / 2) <= shared * kMaxDuplicatePerShared;
    if (spent_ >= limits_.memory || !pays || !can_afford(is_own, is_duplicate)) co_return;
    spent_ += expected;
    std::optional<Bytes> stored = tail->find(entry.stored);
    if (!stored) {
      if (is_own || !is_duplicate) owner_.charge(entry.stored.length);
      stored = co_await when_the_link_allows<Bytes>(
          [&] { return fetch_range(bucket_, id.pack, entry.stored, Urgency::kData); });
    }
    renew_patience();
    const auto turn = co_await opens_.acquire();
    if (held_ >= limits_.memory) co_return;
    OldFrame frame =
        co_await offload(Pool::kCompute, [&] { return open_old(bucket_.key, id, entry, *stored); });
    held_ += frame.frame->frame.memory();
    frames_.push_back(std::move(frame));
    renew_patience();
  }

  Task<> until_out_of_patience() const {
    while (now() < gives_up_at_) co_await sleep_until(gives_up_at_);
  }

  std::vector<OldFrame> take() { return std::move(frames_); }

 private:
  void renew_patience() { gives_up_at_ = std::min(now() + kPatience, ends_at_); }

  bool can_afford(bool is_own, bool is_duplicate) const {
    if (is_duplicate && !is_own) return true;
    return owner_.for_duplicates_.balance() > 0 && (is_duplicate || owner_.for_similar_.balance() > 0);
  }

  Task<PackTail> tail_of(PackId pack) {
    PackTail tail =
        co_await when_the_link_allows<PackTail>([&] { return fetch_tail(bucket_, pack, Urgency::kData); });
    owner_.charge(tail.bytes.size());
    renew_patience();
    co_return tail;
  }

  template <class Result>
  Task<Result> when_the_link_allows(std::function<Task<Result>()> read) {
    for (;; co_await sleep_for(kPauseForTheLink)) {
      try {
        co_return co_await read();
      } catch (const Error& error) {
        if (error.code() != ErrorCode::kNoSpace || now() >= insists_until_) throw;
        renew_patience();
      }
    }
  }

  Borrower& owner_;
  Bucket bucket_;
  Limits limits_;
  Instant insists_until_;
  Instant ends_at_ = now() + kLongestRound;
  Instant gives_up_at_ = now() + kPatience;
  size_t spent_ = 0;  // A guess, made before each fetch.
  size_t held_ = 0;
  SharedCache<PackId, PackTail> tails_{kTailMemory, [](const PackTail& tail) { return tail.bytes.size(); }};
  Semaphore opens_{kParallelOpens};
  std::vector<OldFrame> frames_;
};

Evidence weigh(std::span<const Hit> hits) {
  Evidence evidence;
  Evidence of_old_frames;
  for (const Hit& hit : hits) {
    const bool is_old = hit.bytes > kBytesPerHook;
    evidence[hit.frame] += is_old ? kSampledHit : hit.bytes;
    if (is_old) of_old_frames[hit.frame] += kSampledHit;
  }
  for (const auto& [id, shared] : of_old_frames) {
    const size_t share = shared > kSampledHit ? kSampledHit : kBesideOneHit;
    for (const int next : {id.frame - 1, id.frame + 1}) {
      if (std::in_range<uint8_t>(next)) evidence[{id.pack, static_cast<uint8_t>(next)}] += share;
    }
  }
  return evidence;
}

std::vector<std::pair<FrameId, size_t>> best_of(const Evidence& evidence, size_t count) {
  std::vector<std::pair<FrameId, size_t>> ranked(evidence.begin(), evidence.end());
  std::ranges::stable_sort(ranked, std::greater{}, &std::pair<FrameId, size_t>::second);
  ranked.resize(std::min(ranked.size(), count));
  return ranked;
}

Borrower::Borrower(Bucket bucket)
    : bucket_(bucket),
      for_duplicates_(first_allowance(kMostForDuplicates)),
      for_similar_(first_allowance(kMostForSimilar)) {}

void Borrower::earn(size_t host_bytes) {
  for_duplicates_.add(kShareForDuplicates * static_cast<double>(host_bytes));
  for_similar_.add(kShareForSimilar * static_cast<double>(host_bytes));
}

void Borrower::charge(size_t bytes) {
  for_duplicates_.take(static_cast<double>(bytes));
  if (for_similar_.balance() > -kMostForSimilar) for_similar_.take(static_cast<double>(bytes));
}

Task<std::vector<OldFrame>> Borrower::fetch(Evidence evidence, Limits limits, Task<> until_needed) {
  const auto ranked = best_of(evidence, kMaxFrames);
  size_t of_others = 0;
  for (const auto& [id, shared] : ranked) {
    if (id.pack.writer != own_writer_ && shared >= kLeastDuplicate) of_others += shared;
  }
  const bool is_awaited = of_others * kAwaitedShare >= limits.batch_size;
  if (!is_awaited && !limits.has_time) co_return std::vector<OldFrame>();
  Round round(*this, limits);
  const auto borrow = [&](size_t rank) -> Task<> {
    try {
      co_await round.borrow(ranked[rank].first, ranked[rank].second);
    } catch (const Error& error) {
      spdlog::debug("not comparing with pack {}: {}", ranked[rank].first.pack, error.what());
    }
  };
  Task<> fetching =
      race(parallel_for(ranked.size(), kParallelFetches, borrow), round.until_out_of_patience());
  if (is_awaited) {
    co_await fetching;
  } else {
    co_await race(std::move(until_needed), std::move(fetching));
  }
  co_return round.take();
}

}  // namespace varve
