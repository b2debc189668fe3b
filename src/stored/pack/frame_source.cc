#include "stored/pack/frame_source.h"

#include <spdlog/spdlog.h>

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "stored/pack/compact_frame.h"
#include "stored/pack/stretches.h"

namespace varve {
namespace {

constexpr int kMaxAttempts = 3;
constexpr size_t kMaxRequests = 448;

// Enough to fill 700 MB/s at 175 ms. With more, all frames arrive late and at once, since they share the
// link.
constexpr size_t kMaxOnLink = 128 * kMiB;
constexpr size_t kEntryOverhead = 256;

// Text that so many reads wait for will be wanted again, and is slower to open than to keep in scratch.
constexpr size_t kManyWaiting = 3;

constexpr uint64_t kDemandGrowth = 8;
constexpr size_t kMostFramesCounted = 100'000;

size_t weigh_tail(const PackTail& tail) {
  size_t size = tail.bytes.size() + kEntryOverhead;
  for (const FrameEntry& frame : tail.directory.frames)
    size += sizeof frame + frame.bases.size() * sizeof(PackRange);
  return size;
}

}  // namespace

FrameSource::FrameSource(Bucket bucket, size_t memory, Urgency urgency, Pool pool)
    : bucket_(bucket),
      urgency_(urgency),
      pool_(pool),
      tails_(memory / 16, weigh_tail),
      stored_(memory / 4, [](const Bytes& stored) { return stored.size() + kEntryOverhead; }),
      open_(memory / 4, [](const Frame& frame) { return frame.memory() + kEntryOverhead; }),
      heads_(memory / 16, [](const StripHead& head) { return head.memory() + kEntryOverhead; }),
      block_sums_(memory / 16, [](const BlockSums& sums) { return sums.memory() + kEntryOverhead; }),
      requests_(kMaxRequests),
      bytes_on_link_(kMaxOnLink),
      bytes_unopened_(memory / 6),
      bytes_unfolded_(memory / 4),
      frames_in_use_(std::clamp<size_t>(memory / (48 * kMiB), 2, 32)),
      most_ahead_(memory / 6) {}

Task<std::shared_ptr<const PackTail>> FrameSource::tail(PackId pack) {
  return tails_.get(pack, [this, pack]() -> Task<PackTail> {
    const auto request = co_await requests_.acquire();
    PackTail tail = co_await fetch_tail(bucket_, pack, urgency_);
    const auto& frames = tail.directory.frames;
    if (frames.empty() || !tail.find(frames.back().stored)) tail.bytes = {};
    co_return tail;
  });
}

Task<std::shared_ptr<const BlockSums>> FrameSource::block_sums(PackId pack) {
  return block_sums_.get(pack, [this, pack]() -> Task<BlockSums> {
    const auto known = co_await tail(pack);
    const Range place = known->directory.block_sums;
    if (place.empty()) co_return BlockSums();
    std::optional<Bytes> stored = known->find(place);
    if (!stored) stored = co_await fetch(*known, pack, place);
    co_return co_await offload(pool_, [&] { return open_block_sums(bucket_.key, pack, *stored); });
  });
}

// The collector may have rewritten the pack without its dead bytes, which moves its frames.
Task<> FrameSource::with_frame(PackRange range, Use use) {
  for (int attempt = 1; !co_await try_frame(range, use, attempt < kMaxAttempts); ++attempt) {
  }
}

Task<> FrameSource::with_view(PackRange range, std::function<Task<>(const FrameEntry&, FrameView)> use) {
  const auto pack = co_await tail(range.pack);
  const std::optional<FrameView> kept = scratch_ ? scratch_->find({range, pack->version}) : std::nullopt;
  if (!kept) {
    co_return co_await with_frame(
        range, [&](const FrameEntry& entry, const Frame& frame) { return use(entry, frame.view()); });
  }
  co_await use(pack->directory.frames_of(range).front(), *kept);
}

Task<bool> FrameSource::try_frame(PackRange range, const Use& use, bool may_retry) {
  const auto pack = co_await tail(range.pack);
  const auto entries = pack->directory.frames_of(range);
  if (entries.size() != 1) throw PackError(range.pack, "a range that must lie in one frame does not");
  const FrameEntry& entry = entries.front();

  const FrameVersion which{entry.content, pack->version};
  std::shared_ptr<const InUse> in_use;
  try {
    ++waiting_[which];
    const Defer leave([&] {
      if (--waiting_[which] == 0) waiting_.erase(which);
      turns_.erase(which);
    });
    in_use = co_await turns_.get(which, [&] { return open_for_use(*pack, entry); });
  } catch (const PackError&) {
    if (tails_.find(range.pack) == pack) tails_.erase(range.pack);
    stored_.erase({range.pack, entry.stored});
    if (scratch_) scratch_->forget_stored(entry, pack->version);
    if (!may_retry) throw;
    co_return false;
  }
  co_await use(entry, *in_use->frame);
  co_return true;
}

Task<FrameSource::InUse> FrameSource::open_for_use(const PackTail& pack, const FrameEntry& entry) {
  const FrameVersion which{entry.content, pack.version};
  InUse in_use{.frame = open_.find(which)};
  std::optional<Bytes> stored = pack.find(entry.stored);
  if (!stored) stored = find_kept(pack, entry.content.pack, entry.stored);
  if (!in_use.frame && !stored) {
    in_use.room = co_await bytes_unopened_.acquire(entry.stored.length);
    stored = *co_await fetch_stored(pack, entry);
  }
  in_use.turn = co_await frames_in_use_.acquire();
  if (in_use.frame) co_return in_use;
  in_use.frame = std::make_shared<const Frame>(
      co_await offload(pool_, [&] { return open_frame(bucket_.key, entry, stored.value()); }));
  const bool was_in_demand = is_in_demand(entry.content);
  if (was_in_demand) demands_[entry.content] = {0, demands_[entry.content].enough * kDemandGrowth};
  const bool is_dear = in_use.frame->is_text && waiting_.at(which) >= kManyWaiting;
  if (scratch_)
    co_await scratch_->offer(entry, pack.version, *stored, *in_use.frame, was_in_demand || is_dear);
  open_.put(which, in_use.frame);
  co_return in_use;
}

Task<std::shared_ptr<const Bytes>> FrameSource::fetch_stored(const PackTail& pack, const FrameEntry& entry) {
  co_return co_await stored_.get({entry.content.pack, entry.stored},
                                 [&] { return fetch(pack, entry.content.pack, entry.stored); });
}

bool FrameSource::is_in_demand(PackRange frame) const {
  const auto found = demands_.find(frame);
  return found != demands_.end() && found->second.requests >= found->second.enough;
}

std::optional<Bytes> FrameSource::find_kept(const PackTail& pack, PackId id, Range range) const {
  return scratch_ ? scratch_->find_stored(id, pack.version, range) : std::nullopt;
}

Task<Bytes> FrameSource::fetch(const PackTail& pack, PackId id, Range range) {
  if (std::optional<Bytes> kept = find_kept(pack, id, range)) co_return *std::move(kept);
  const auto room = co_await bytes_on_link_.acquire(range.length);
  const auto request = co_await requests_.acquire();
  co_return co_await fetch_range(bucket_, id, range, urgency_, pack.version);
}

Task<std::shared_ptr<const StripHead>> FrameSource::head_for(const PackTail& pack, const FrameEntry& entry,
                                                             std::span<const Range> wanted) {
  const PackRange range = entry.content;
  if (entry.head_size == 0 || open_.find({range, pack.version})) co_return nullptr;
  if (!find_kept(pack, range.pack, entry.stored) &&
      (stored_.find({range.pack, entry.stored}) || is_in_demand(range) ||
       !size_if_read_in_part(entry, wanted))) {
    co_return nullptr;
  }
  try {
    co_return co_await heads_.get({range, pack.version}, [&]() -> Task<StripHead> {
      const Bytes stored = co_await fetch(pack, range.pack, {entry.stored.offset, entry.head_size});
      co_return co_await offload(pool_, [&] { return open_head(bucket_.key, entry, stored); });
    });
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  co_return nullptr;
}

Task<bool> FrameSource::with_part(PackRange range, std::vector<Range> wanted, Use use) {
  const auto pack = co_await tail(range.pack);
  const FrameEntry& entry = pack->directory.frames_of(range).front();
  const FrameVersion which{range, pack->version};
  if (is_compact(which) && !open_.find(which)) {
    const auto in_use = co_await frames_in_use_.acquire();
    const ByteView compact = scratch_.value().find_compact(which).value();
    const Frame frame = co_await offload(pool_, [&] { return expand_frame(compact, wanted); });
    co_await use(entry, frame);
    co_return true;
  }
  const auto head = entry.content == range ? co_await head_for(*pack, entry, wanted) : nullptr;
  if (!head) co_return false;
  Semaphore::Permit in_use;
  Frame frame;
  try {
    const std::vector<size_t> strips = co_await offload(pool_, [&] { return head->strips_of(wanted); });
    std::vector<Range> places(strips.size());
    std::ranges::transform(strips, places.begin(), [&](size_t strip) { return head->place_of(strip); });
    const std::vector<Range> stretches = join_into_stretches(places, entry.stored.length);
    if (demands_.size() >= kMostFramesCounted) demands_.clear();
    demands_[range].requests += stretches.size();
    const auto room = co_await bytes_unopened_.acquire(length_of(stretches));
    std::map<uint64_t, Bytes> fetched;
    co_await parallel_for(stretches.size(), kMaxRequests, [&](size_t i) -> Task<> {
      const auto [offset, length] = stretches[i];
      Bytes stored = co_await fetch(*pack, range.pack, {entry.stored.offset + offset, length});
      fetched[offset] = std::move(stored);
    });
    in_use = co_await frames_in_use_.acquire();
    frame = co_await offload(pool_, [&] { return head->open_some(strips, fetched); });
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    co_return false;
  }
  co_await use(entry, frame);
  co_return true;
}

Task<bool> FrameSource::keep_in_scratch(PackRange frame) {
  const auto pack = co_await tail(frame.pack);
  const FrameEntry& entry = pack->directory.frames_of(frame).front();
  FrameScratch& scratch = scratch_.value();
  if (pack->find(entry.stored) || scratch.has_unpacked({entry.content, pack->version}) ||
      find_kept(*pack, frame.pack, entry.stored))
    co_return true;
  if (!scratch.has_room_ahead(entry.stored.length)) co_return false;
  const auto stored = co_await fetch_stored(*pack, entry);
  co_await scratch.keep_ahead(entry, pack->version, *stored);
  co_return true;
}

Task<Prefetched> FrameSource::prefetch(std::span<const Piece> pieces) {
  std::vector<std::pair<PackId, std::shared_ptr<const PackTail>>> packs;
  for (const Piece& piece : pieces) {
    if (packs.empty() || packs.back().first != piece.pack) packs.emplace_back(piece.pack, nullptr);
  }
  Prefetched held;
  try {
    // Calls get their room in the order in which they began, whichever has its directories first.
    Semaphore::Permit turn;
    co_await parallel_for(packs.size() + 1, kMaxRequests, [&](size_t i) -> Task<> {
      if (i == 0) turn = co_await next_ahead_.acquire();
      if (i > 0) held.cached.push_back(packs[i - 1].second = co_await tail(packs[i - 1].first));
    });
    std::vector<std::pair<const PackTail*, const FrameEntry*>> frames;
    uint64_t bytes = 0;
    auto pack = packs.begin();
    for (auto piece = pieces.begin(); piece != pieces.end() && bytes < most_ahead_ / 2; ++piece) {
      if (pack->first != piece->pack) ++pack;
      const PackTail& known = *pack->second;
      const FrameEntry& entry =
          known.directory.frames_of({piece->pack, piece->offset, piece->length}).front();
      if ((!frames.empty() && frames.back().second == &entry) || known.find(entry.stored)) continue;
      if ((scratch_ && scratch_->has_unpacked({entry.content, known.version})) ||
          find_kept(known, piece->pack, entry.stored))
        continue;
      frames.emplace_back(&known, &entry);
      bytes += entry.stored.length;
    }
    held.room = co_await bytes_ahead_.acquire(bytes);
    turn = {};
    co_await parallel_for(frames.size(), kMaxRequests, [&](size_t i) -> Task<> {
      auto stored = co_await fetch_stored(*frames[i].first, *frames[i].second);
      held.cached.push_back(std::move(stored));
    });
  } catch (const PackError& error) {
    spdlog::debug("left to the read that follows: {}", error.what());
  }
  co_return held;
}

}  // namespace varve
