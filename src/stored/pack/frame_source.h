// Fetches and opens frames for a PackReader, within its memory.
#pragma once

#include "stored/format/recipe.h"
#include "stored/pack/pack_file.h"
#include "stored/pack/pack_reader.h"
#include "stored/pack/shared_cache.h"

namespace varve {

class FrameSource {
 public:
  FrameSource(Bucket bucket, size_t memory, Urgency urgency, Pool pool = Pool::kCompute);

  const Bucket& bucket() const { return bucket_; }
  Urgency urgency() const { return urgency_; }

  Task<std::shared_ptr<const PackTail>> tail(PackId pack);
  Task<std::shared_ptr<const BlockSums>> block_sums(PackId pack);

  using Use = std::function<Task<>(const FrameEntry&, const Frame&)>;

  // Calls `use` once the frame that holds `range` is open. Only a bounded number of frames are in use.
  Task<> with_frame(PackRange range, Use use);

  // The same, for a frame that may be in scratch.
  Task<> with_view(PackRange range, std::function<Task<>(const FrameEntry&, FrameView)> use);

  // Set it before any read.
  std::optional<FrameScratch>& scratch() { return scratch_; }

  // For the contents of folds, while they are gathered and refolded.
  Task<Semaphore::Permit> room_for_folds(size_t bytes) { return bytes_unfolded_.acquire(bytes); }

  // A read of other versions has caches of its own, so only one runs at a time.
  Task<Semaphore::Permit> turn_for_other_versions() { return other_versions_.acquire(); }

  // As PackReader's.
  Task<Prefetched> prefetch(std::span<const Piece> pieces);
  Task<bool> keep_in_scratch(PackRange frame);

  // The frame's head, if `wanted` of its content is so little that it is better fetched in part. Null also
  // for damage, which reading the whole frame then names.
  Task<std::shared_ptr<const StripHead>> head_for(const PackTail& pack, const FrameEntry& entry,
                                                  std::span<const Range> wanted);

  // Whether it is in scratch in the compact form, which is read in parts.
  bool is_compact(FrameVersion frame) const { return scratch_ && scratch_->find_compact(frame); }

  // As with_frame(), but only `wanted` may be read. False, having used nothing, if the frame is better
  // read whole.
  Task<bool> with_part(PackRange range, std::vector<Range> wanted, Use use);

 private:
  // Of a frame in strips. After enough requests for parts it is fetched whole, in the hope that it stays in a
  // cache. Each time that it has not, it takes many more.
  struct Demand {
    uint64_t requests = 0;
    uint64_t enough = 24;
  };

  // A frame that is about to be used, and what that takes of the reader's memory.
  struct InUse {
    Semaphore::Permit room;
    Semaphore::Permit turn;
    std::shared_ptr<const Frame> frame;
  };

  bool is_in_demand(PackRange frame) const;
  std::optional<Bytes> find_kept(const PackTail& pack, PackId id, Range range) const;

  // False if the frame does not open, and `may_retry`.
  Task<bool> try_frame(PackRange range, const Use& use, bool may_retry);
  Task<InUse> open_for_use(const PackTail& pack, const FrameEntry& entry);
  Task<std::shared_ptr<const Bytes>> fetch_stored(const PackTail& pack, const FrameEntry& entry);
  Task<Bytes> fetch(const PackTail& pack, PackId id, Range range);

  Bucket bucket_;
  Urgency urgency_;
  Pool pool_;
  SharedCache<PackId, PackTail> tails_;
  // Stored frames are several times smaller than open ones, so a base that is needed again is seldom
  // fetched again.
  SharedCache<std::pair<PackId, Range>, Bytes> stored_;
  SharedCache<FrameVersion, Frame> open_;
  // All who wait for a frame share one turn, or it would have left the cache again before each one's came.
  // Nothing stays in here.
  SharedCache<FrameVersion, InUse> turns_{0, [](const InUse&) { return 0; }};
  std::map<FrameVersion, size_t> waiting_;  // How many.
  SharedCache<FrameVersion, StripHead> heads_;
  SharedCache<PackId, BlockSums> block_sums_;
  std::map<PackRange, Demand> demands_;
  std::optional<FrameScratch> scratch_;
  Semaphore requests_;
  Semaphore bytes_on_link_;
  Semaphore bytes_unopened_;
  Semaphore bytes_unfolded_;
  Semaphore frames_in_use_;
  Semaphore other_versions_{1};
  Semaphore next_ahead_{1};
  size_t most_ahead_;
  Semaphore bytes_ahead_{most_ahead_};
};

}  // namespace varve
