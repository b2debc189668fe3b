#include "history/restore.h"

#include <algorithm>
#include <deque>

#include "history/extent_sorter.h"
#include "history/tail.h"

namespace varve {
namespace {

constexpr Duration kSaveEvery = 5s;
constexpr size_t kVolumesInFlight = 4;

// Frames are smaller before they are opened, so more batches wait for the link than fit in memory unpacked.
constexpr size_t kBatchesAhead = 6;

class Restore {
 public:
  Restore(Moment& moment, RestoreTarget& target, File& scratch, RestoreOptions options)
      : moment_(moment),
        target_(target),
        options_(std::move(options)),
        sorter_(scratch, options_.extents_in_memory) {}

  Task<uint64_t> run() {
    const std::vector<VolumeId> volumes(options_.volumes.begin(), options_.volumes.end());
    co_await parallel_for(volumes.size(), kVolumesInFlight, [&](size_t i) { return list(volumes[i]); });
    target_.expect(total_ - done_);
    const size_t copiers = kBatchesAhead * options_.batches_in_flight;
    co_await parallel_for(copiers, copiers, [&](size_t) { return copy(); });
    co_return total_;
  }

 private:
  struct Batch {
    Piece last;
    bool is_written = false;
  };

  Task<> list(VolumeId volume) {
    const uint64_t size = moment_.volumes().at(volume).size;
    for (uint64_t at = 0; at < size;) {
      Scan scan = co_await moment_.scan(range_of(volume, at, size));
      Extents holes;
      const auto skip_to = [&](uint64_t offset) {
        if (at < offset) holes.push_back({.volume = volume, .offset = at, .length = offset - at});
        at = offset;
      };
      for (const Extent& extent : scan.extents) {
        skip_to(extent.offset);
        at = extent.end();
        total_ += extent.length;
        if (was_written(extent)) done_ += extent.length;
      }
      skip_to(scan.end.offset);
      std::erase_if(scan.extents, [&](const Extent& extent) { return was_written(extent); });
      co_await target_.zero(std::move(holes));
      const auto turn = co_await sorting_.acquire();
      co_await sorter_.add(scan.extents);
    }
  }

  // What is in the journals is always written again: an earlier run may have seen a newer catalogue, in which
  // a pack that it never reached held those bytes.
  bool was_written(const Extent& extent) const {
    return options_.resume_after && extent.piece.pack != kJournalPack &&
           extent.piece <= *options_.resume_after;
  }

  Task<> copy() {
    while (true) {
      Extents extents = co_await next_batch();
      if (extents.empty()) co_return;
      Batch& batch = unsaved_.emplace_back(Batch{extents.back().piece});
      uint64_t bytes = 0;
      std::vector<Piece> shipped;
      for (const Extent& extent : extents) {
        bytes += extent.length;
        if (extent.piece.pack != kJournalPack) shipped.push_back(extent.piece);
      }
      auto fetched = co_await moment_.source().archive().packs.prefetch(shipped);
      {
        const auto turn = co_await unpacking_.acquire();
        std::vector<Filled> parts = co_await moment_.fetch(std::move(extents));
        fetched = {};
        co_await target_.write(std::move(parts));
      }
      batch.is_written = true;
      done_ += bytes;
      if (options_.progress) options_.progress(done_, total_);
      co_await save_progress();
    }
  }

  // The extents of one piece stay together, so a piece marks how far a restore has come.
  Task<Extents> next_batch() {
    const auto turn = co_await sorting_.acquire();
    Extents batch;
    for (uint64_t bytes = 0;; ++next_) {
      if (next_ == sorted_.size()) {
        sorted_ = co_await sorter_.next();
        next_ = 0;
        if (sorted_.empty()) break;
      }
      const Extent& extent = sorted_[next_];
      if (batch.empty() || batch.back().piece != extent.piece) {
        if (bytes >= options_.batch_bytes) break;
        bytes += extent.piece.length + (4 * sizeof(Extent));
      }
      batch.push_back(extent);
    }
    co_return batch;
  }

  Task<> save_progress() {
    if (is_saving_ || now() < saved_at_ + kSaveEvery) co_return;
    std::optional<Piece> done;
    for (; !unsaved_.empty() && unsaved_.front().is_written; unsaved_.pop_front())
      done = unsaved_.front().last;
    if (!done || done->pack == kJournalPack) co_return;
    is_saving_ = true;
    co_await target_.reached(*done);
    is_saving_ = false;
    saved_at_ = now();
  }

  Moment& moment_;
  RestoreTarget& target_;
  RestoreOptions options_;
  ExtentSorter sorter_;
  Semaphore sorting_{1};
  Semaphore unpacking_{options_.batches_in_flight};
  Extents sorted_;
  size_t next_ = 0;
  std::deque<Batch> unsaved_;  // In order.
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
