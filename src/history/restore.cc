#include "history/restore.h"

#include <algorithm>

#include "history/extent_sorter.h"
#include "history/pack_order.h"
#include "history/tail.h"

namespace varve {
namespace {

constexpr Duration kSaveEvery = 5s;
constexpr size_t kVolumesInFlight = 4;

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
    OrderedFetch how{.next = [this] { return sorter_.next(); },
                     .use = std::bind_front(&Restore::write, this),
                     .reached = std::bind_front(&Restore::save_progress, this),
                     .batch_bytes = options_.batch_bytes,
                     .batches_in_flight = options_.batches_in_flight};
    co_await fetch_in_pack_order(moment_, std::move(how));
    co_return total_;
  }

 private:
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
