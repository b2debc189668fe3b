#include "history/restore.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "history/block_sample.h"
#include "history/extent_sorter.h"
#include "history/tail.h"

namespace varve {
namespace {

constexpr Duration kSaveEvery = 5s;
constexpr uint64_t kPartsOfVolume = 16;
constexpr size_t kPartsInFlight = 8;
constexpr size_t kPacksInFlight = 32;

constexpr uint64_t kShortestScattered = kMiB;
constexpr uint64_t kSmallExtent = 128 * kKiB;

// The long runs of neighbours that are small on average.
Extents scattered_runs(const Extents& sorted) {
  Extents runs;
  for (auto first = sorted.begin(); first != sorted.end();) {
    auto last = first;
    while (last + 1 != sorted.end() && last[1].offset == last->end()) ++last;
    const uint64_t length = last->end() - first->offset;
    if (length >= kShortestScattered && length < kSmallExtent * (last + 1 - first))
      runs.push_back({.volume = first->volume, .offset = first->offset, .length = length});
    first = last + 1;
  }
  return runs;
}

// A piece that the target seems to hold waits in the sorter too, until its pack can confirm the rest of its
// checksum. It has no length then, and that rest in place of its `skip`.
Extent as_unconfirmed(Extent whole, uint64_t sum) {
  whole.length = 0;
  whole.skip = upper_half(sum);
  return whole;
}

bool is_unconfirmed(const Extent& extent) { return extent.length == 0; }

class Restore {
 public:
  Restore(Moment& moment, RestoreTarget& target, File& scratch, RestoreOptions options)
      : moment_(moment),
        target_(target),
        options_(std::move(options)),
        sorter_(scratch, options_.extents_in_memory) {}

  Task<uint64_t> run() {
    std::vector<SpotRange> parts;
    for (const VolumeId volume : options_.volumes) {
      const uint64_t size = moment_.volumes().at(volume).size;
      const uint64_t step = std::max(std::bit_ceil(size / kPartsOfVolume), 4 * options_.batch_bytes);
      for (uint64_t at = 0; at < size; at += step)
        parts.push_back(range_of(volume, at, std::min(size, at + step)));
    }
    co_await parallel_for(parts.size(), kPartsInFlight, [&](size_t i) { return list(parts[i]); });
    if (options_.list_parts) co_await options_.list_parts(std::bind_front(&Restore::take, this));
    co_await require_room();
    if (auto& scratch = moment_.source().archive().packs.scratch()) {
      const uint64_t room = target_.free_room();  // Scratch may be taking the same room.
      scratch->take_at_most((room - std::min(room, total_ - done_)) / 2);
    }
    if (options_.progress) options_.progress(done_, total_);
    co_await target_.expect_scattered(std::move(scattered_));
    OrderedFetch how{.next = std::bind_front(&Restore::next_lacking, this),
                     .use = std::bind_front(&Restore::write, this),
                     .reached = std::bind_front(&Restore::save_progress, this),
                     .batch_bytes = options_.batch_bytes,
                     .batches_in_flight = options_.batches_in_flight,
                     .place = options_.place};
    co_await fetch_in_pack_order(moment_, std::move(how));
    co_return total_;
  }

 private:
  bool has_room_for(uint64_t bytes) {
    try {
      target_.expect(bytes);
      return true;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kNoSpace) throw;
      return false;
    }
  }

  Task<> require_room() {
    if (has_room_for(total_) || (moment_.drop_tail_copy() && has_room_for(total_))) co_return;
    const double share = co_await sample_.share_of_data(moment_);
    target_.expect(static_cast<uint64_t>(share * static_cast<double>(total_)));
    scattered_.clear();  // Laying them out would give their zeros room.
  }

  void count(const Extent& extent) {
    total_ += extent.length;
    sample_.add(extent);
  }

  Task<> list(SpotRange part) {
    const VolumeId volume = part.from.volume;
    for (uint64_t at = part.from.offset; at < part.to.offset;) {
      Scan scan = co_await moment_.scan({{volume, at}, part.to});
      Extents holes;
      Extents written;
      const auto skip_to = [&](uint64_t offset) {
        if (at < offset) holes.push_back({.volume = volume, .offset = at, .length = offset - at});
        at = offset;
      };
      for (const Extent& extent : scan.extents) {
        skip_to(extent.offset);
        at = extent.end();
        count(extent);
        if (may_be_kept(extent)) written.push_back(extent);
      }
      skip_to(scan.end.offset);
      std::erase_if(scan.extents, [&](const Extent& extent) { return may_be_kept(extent); });
      co_await target_.zero(std::move(holes));
      std::ranges::copy(scattered_runs(scan.extents), std::back_inserter(scattered_));
      const std::vector<uint64_t> sums = co_await target_.checksums(written);
      for (size_t i = 0; i < written.size(); ++i) {
        const bool matches = i < sums.size() && static_cast<uint32_t>(sums[i]) == written[i].piece.checksum;
        scan.extents.push_back(matches ? as_unconfirmed(written[i], sums[i]) : written[i]);
        if (matches) done_ += written[i].length;
      }
      const auto turn = co_await sorting_.acquire();
      co_await sorter_.add(scan.extents);
    }
  }

  Task<> take(Extents extents) {
    Extents holes;
    std::ranges::copy_if(extents, std::back_inserter(holes), &Extent::is_zeros);
    std::erase_if(extents, std::mem_fn(&Extent::is_zeros));
    for (const Extent& extent : extents) count(extent);
    std::ranges::copy(scattered_runs(extents), std::back_inserter(scattered_));
    if (!holes.empty()) co_await target_.zero(std::move(holes));
    const auto turn = co_await sorting_.acquire();
    co_await sorter_.add(extents);
  }

  // What is in the journals is always written again: an earlier run may have seen a newer catalogue, in which
  // a pack that it never reached held those bytes. So is a part of a piece, since a checksum covers all of
  // it.
  bool may_be_kept(const Extent& extent) const {
    return options_.resume_after && extent.piece.pack != kJournalPack &&
           extent.piece <= *options_.resume_after && extent.length == extent.piece.length;
  }

  Task<Extents> next_lacking() {
    for (Extents extents; !(extents = co_await sorter_.next()).empty();) {
      std::vector<std::vector<Extent*>> packs;
      for (Extent& extent : extents) {
        if (!is_unconfirmed(extent)) continue;
        if (packs.empty() || packs.back().back()->piece.pack != extent.piece.pack) packs.emplace_back();
        packs.back().push_back(&extent);
      }
      co_await parallel_for(packs.size(), kPacksInFlight, [&](size_t i) { return confirm(packs[i]); });
      std::erase_if(extents, is_unconfirmed);
      if (!extents.empty()) co_return extents;
    }
    co_return Extents{};
  }

  // They are of one pack. Those that it does not confirm get their length back.
  Task<> confirm(std::span<Extent* const> extents) {
    auto sums = std::make_shared<const BlockSums>();
    try {
      sums = co_await moment_.source().archive().packs.block_sums(extents.front()->piece.pack);
    } catch (const PackError& error) {
      spdlog::debug("left to the read that follows: {}", error.what());
    }
    for (Extent* extent : extents) {
      const std::span<const uint32_t> upper = sums->find_upper({extent->piece.offset, extent->piece.length});
      if (!upper.empty() && upper.front() == extent->skip) continue;
      extent->skip = 0;
      extent->length = extent->piece.length;
      done_ -= extent->length;
    }
  }

  Task<> write(std::vector<Filled> parts) {
    uint64_t bytes = 0;
    for (const Filled& part : parts) bytes += part.content.size();
    co_await target_.write(std::move(parts));
    done_ += bytes;
    if (options_.progress) options_.progress(done_, total_);
  }

  Task<> save_progress(Piece done) {
    if (is_saving_ || now() < saved_at_ + kSaveEvery || done.pack == kJournalPack) co_return;
    is_saving_ = true;
    co_await target_.reached(done);
    is_saving_ = false;
    saved_at_ = now();
  }

  Moment& moment_;
  RestoreTarget& target_;
  RestoreOptions options_;
  ExtentSorter sorter_;
  Semaphore sorting_{1};
  Extents scattered_;
  BlockSample sample_;
  bool is_saving_ = false;
  Instant saved_at_ = now();
  uint64_t total_ = 0;
  uint64_t done_ = 0;
};

}  // namespace

Task<uint64_t> restore(Moment& moment, RestoreTarget& target, File& scratch, RestoreOptions options) {
  Restore job(moment, target, scratch, std::move(options));
  co_return co_await job.run();
}

}  // namespace varve
