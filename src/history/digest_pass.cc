#include "history/digest_pass.h"

#include <spdlog/spdlog.h>

#include "base/runtime/offload.h"
#include "history/differences.h"
#include "history/pack_order.h"

namespace varve {
namespace {

constexpr Duration kLongestWait = 5s;
constexpr size_t kDigestsInStep = 32 * kKiB;
constexpr uint64_t kBytesInStep = 256 * kMiB;
constexpr uint64_t kContentInStep = 32 * kMiB;
constexpr size_t kFetchesAtOnce = 3;
constexpr uint64_t kRoomForStep = 64 * kMiB;
constexpr size_t kExtentsInMemory = 256 * kKiB;
constexpr uint64_t kDamageGrain = kMiB;

// It bounds the two scratch files to 3 GiB.
constexpr uint64_t kMostSorted = 32 * kMiB;

// A whole piece and both halves of its sum, in a form that an ExtentSorter puts in the volume's order.
Extent by_address(const Extent& whole, uint32_t upper) {
  return {.skip = upper, .piece = {{}, whole.offset, whole.piece.length, whole.piece.checksum}};
}

}  // namespace

DigestPass::DigestPass(std::shared_ptr<GroupReader> group, Position newest, DigestVolumeRequest first,
                       Disk& scratch)
    : group_(std::move(group)),
      newest_(newest),
      request_(std::move(first)),
      sorter_(scratch, kExtentsInMemory),
      whole_(scratch, kExtentsInMemory) {
  work_.spawn([this]() -> Task<> {
    try {
      co_await run();
    } catch (const Error& error) {
      failure_ = error;
      changed_.notify();
    }
  });
}

Task<Digests> DigestPass::answer(uint64_t step) {
  if (step != asked_ && step != asked_ + 1) co_return Digests{.state = Digests::State::kUnknown};
  asked_ = step;
  replies_.erase(replies_.begin(), replies_.lower_bound(step));
  changed_.notify();
  for (const Instant deadline = now() + kLongestWait; !replies_.contains(step);) {
    if (failure_) throw Error(*failure_);
    if (now() >= deadline) co_return Digests{.state = Digests::State::kNotYet};
    co_await changed_.wait_for(deadline - now());
  }
  co_return replies_.at(step);
}

Task<> DigestPass::hand_over(DigestList list, Digests::State state) {
  Digests reply = co_await offload(Pool::kCompute, [&] { return list.finish(); });
  reply.state = state;
  reply.end = end_;
  const uint64_t step = made_++;
  replies_[step] = std::move(reply);
  changed_.notify();
  while (state != Digests::State::kLast && step > asked_) co_await changed_.wait();
}

Task<> DigestPass::run() {
  co_await (goes_back() && !request_.is_exact ? walk_differences() : walk(request_.ranges));
  co_await parallel_for(kFetchesAtOnce, kFetchesAtOnce,
                        [this](size_t) { return goes_back() ? send_sorted() : digest_sorted(); });
  co_await send_whole();
  co_await hand_over({}, Digests::State::kLast);
}

Task<> DigestPass::digest_sorted() {
  for (Extents extents; !(extents = co_await next_sorted(kBytesInStep)).empty();) {
    DigestList list;
    if (request_.check == 0) {
      Extents whole;
      const auto take_whole = [&](const Extent& extent, uint32_t upper) {
        const Range place{extent.offset, extent.length};
        if (request_.is_in_cells && first_cell(place) != place) return false;
        whole.push_back(by_address(extent, upper));
        return true;
      };
      extents = co_await list.add_from_block_sums(*moment_, std::move(extents), take_whole);
      const auto turn = co_await adding_whole_.acquire();
      co_await whole_.add(whole);
    }
    {
      uint64_t unpacked = 0;
      for (const Extent& extent : extents) unpacked += extent.piece.length;
      const auto room = co_await group_->room().bytes.acquire(std::min(unpacked, kRoomForStep));
      co_await list.add_from_data(*moment_, extents);
    }
    co_await hand_over(std::move(list));
  }
}

Task<> DigestPass::send_whole() {
  DigestList list;
  uint64_t bytes = 0;
  for (Extents extents; !(extents = co_await whole_.next()).empty();) {
    for (const Extent& extent : extents) {
      list.add_whole({extent.piece.offset, extent.piece.length}, extent.piece.checksum, extent.skip);
      bytes += extent.piece.length;
      if (list.size() < kDigestsInStep && bytes < kBytesInStep) continue;
      bytes = 0;
      co_await hand_over(std::exchange(list, {}));
    }
  }
  if (list.size() > 0) co_await hand_over(std::move(list));
}

Task<> DigestPass::send_sorted() {
  for (Extents extents; !(extents = co_await next_sorted(kContentInStep)).empty();) {
    uint64_t bytes = 0;
    for (const Extent& extent : extents) bytes += extent.length;
    const auto room = co_await group_->room().awaiting_hosts.acquire(bytes);
    std::vector<Filled> parts = co_await fetch_scattered(*moment_, std::move(extents), Fetching::kLeastBytes);
    std::ranges::sort(parts, {}, &Filled::spot);
    DigestList list;
    for (Filled& part : parts) {
      while (!part.content.empty()) {
        const size_t length = std::min(part.content.size(), kContentInReply / 2);
        list.add_content({part.spot, part.content.slice(0, length)});
        part = {{part.spot.volume, part.spot.offset + length}, part.content.slice(length)};
        if (list.content_size() >= kContentInReply) co_await hand_over(std::exchange(list, {}));
      }
    }
    if (list.size() > 0) co_await hand_over(std::move(list));
  }
}

// If the present cannot be read, it goes on as if everything had changed.
Task<> DigestPass::walk_differences() {
  Range rest = request_.ranges.front();
  moment_ = co_await group_->moment_at(request_.back_to);
  DigestList list;
  try {
    const auto present = co_await group_->moment_from(request_.at, newest_);
    const auto find = [&](SpotRange bounds) {
      return group_->touched_at_least(bounds, request_.back_to, request_.at, newest_);
    };
    Differences differences(*moment_, *present, range_of(request_.volume, rest.offset, rest.end()), find);
    while (!differences.is_done() && end_ == UINT64_MAX) {
      Extents cells = (co_await differences.next()).older;
      for (const Extent& cell : cells) {
        if (cell.is_zeros()) list.add_zeros({cell.offset, cell.length});
        if (list.size() >= kDigestsInStep) co_await hand_over(std::exchange(list, {}));
      }
      std::erase_if(cells, std::mem_fn(&Extent::is_zeros));
      co_await sorter_.add(cells);
      rest = Range::between(differences.reached().offset, rest.end());
      if ((sorted_count_ += cells.size()) >= kMostSorted) end_ = rest.offset;
    }
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged && error.code() != ErrorCode::kNotRetained) throw;
    spdlog::warn("{}: the rollback reads all of its target: {}", request_.group, error.what());
  }
  if (list.size() > 0) co_await hand_over(std::move(list));
  if (!rest.empty()) co_await walk({&rest, 1});
}

// One scan serves as many ranges as it reaches.
Task<> DigestPass::walk(std::span<const Range> ranges) {
  DigestList list;
  for (uint64_t at = 0; !ranges.empty() && end_ == UINT64_MAX;) {
    const Range rest = Range::between(std::max(at, ranges.front().offset), ranges.back().end());
    const auto [scanned, is_damaged] = co_await scan(rest);
    at = scanned.end.offset;
    for (; !ranges.empty(); ranges = ranges.subspan(1)) {
      const Range part = ranges.front().within(Range::between(rest.offset, at));
      if (is_damaged && !part.empty()) list.add_damaged(part);
      if (!is_damaged && !part.empty()) co_await sort_out(scanned.extents, part, list);
      if (ranges.front().end() > at) break;
    }
    if (sorted_count_ >= kMostSorted) end_ = at;
    if (list.size() >= kDigestsInStep) co_await hand_over(std::exchange(list, {}));
  }
  if (list.size() > 0) co_await hand_over(std::move(list));
}

// Also says whether what it covers is damaged. A lost block of the timeline fails a whole scan, so it narrows
// down on that.
Task<std::pair<Scan, bool>> DigestPass::scan(Range rest) {
  const VolumeId volume = request_.volume;
  while (true) {
    rest.length = std::min(rest.length, stride_);
    try {
      if (!moment_)
        moment_ = co_await (request_.is_exact ? group_->moment_at(request_.at)
                                              : group_->moment_from(request_.at, newest_));
      if (!moment_->volumes().contains(volume))
        throw Error(ErrorCode::kNotFound, "group {} did not have that volume at that moment", request_.group);
      Scan scanned = co_await moment_->scan(range_of(volume, rest.offset, rest.end()));
      stride_ = std::max(stride_, 2 * rest.length);
      co_return std::pair(std::move(scanned), false);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged || goes_back()) throw;
      if (rest.length <= kDamageGrain) spdlog::error("{}: {}", request_.group, error.what());
    }
    stride_ = std::max(rest.length / 8, kDamageGrain);
    if (rest.length <= kDamageGrain) co_return std::pair(Scan{.end = {volume, rest.end()}}, true);
  }
}

Task<> DigestPass::sort_out(const Extents& scanned, Range range, DigestList& list) {
  Extents extents;
  append_within(scanned, range_of(request_.volume, range.offset, range.end()), extents);
  uint64_t at = range.offset;
  const auto skip_to = [&](uint64_t offset) {
    if (at < offset) list.add_zeros(Range::between(at, offset));
  };
  for (const Extent& extent : extents) {
    skip_to(extent.offset);
    at = extent.end();
    if (list.size() >= kDigestsInStep) co_await hand_over(std::exchange(list, {}));
  }
  skip_to(range.end());
  sorted_count_ += extents.size();
  co_await sorter_.add(extents);
}

Task<Extents> DigestPass::next_sorted(uint64_t most_bytes) {
  const auto turn = co_await taking_.acquire();
  Extents step;
  for (uint64_t bytes = 0; bytes < most_bytes && step.size() < kDigestsInStep;) {
    if (taken_ == sorted_.size()) {
      sorted_ = co_await sorter_.next();
      taken_ = 0;
      if (sorted_.empty()) break;
    }
    bytes += step.emplace_back(sorted_[taken_++]).length;
  }
  co_return step;
}

}  // namespace varve
