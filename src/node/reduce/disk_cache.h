// What this node expects to see again, as slices on its own disk. It reaches much further back than memory,
// and gives back only the slices that a batch resembles.
//
// A node that goes back to a snapshot with its memory builds other bytes under a name that it has used. So a
// slice reaches the disk, and with that other nodes, only once the store has its bytes at the places that it
// names. Every slice is checked when it is read. So a disk that is slow, full, old or damaged costs bytes
// only.
#pragma once

#include "base/runtime/rate_meter.h"
#include "node/reduce/batch.h"
#include "node/reduce/slice_file.h"
#include "stored/catalogue/object_set.h"

namespace varve {

// How much of the file one call of next_to_mirror() covers at most.
constexpr size_t kMirrorRead = 512 * kKiB;

// A slice on its way to another node.
struct LentSlice {
  uint64_t position = 0;  // In the lender's file, so a higher one is newer.
  Bytes stored;
  std::vector<uint64_t> marks;
};

struct Loan {
  std::vector<LentSlice> slices;
  bool is_whole = false;  // No slice was left out because the lender's disk is slow or damaged.
};

class DiskCache {
 public:
  DiskCache(Disk& disk, uint64_t size, std::function<bool(PackId)> is_condemned)
      : file_(disk, size), is_condemned_(std::move(is_condemned)) {}

  // False while the disk is behind or failing.
  bool takes_more() const { return file_.is_ready() && !file_.is_behind(); }

  // For slices of frames that were read from the store.
  Task<> keep_fetched(std::vector<Parcel> parcels);

  // Slices of a pack that was built here wait in memory, and serve only this node, until it is stored.
  Task<bool> takes_built_within(Duration patience);
  Task<> keep_once_stored(PackId pack, std::vector<Parcel> parcels);
  void stored(const Announcement& batch);

  // The pack must not be leaned on.
  void forget(PackId pack);

  bool holds(FrameId id) const { return file_.holds(id); }

  // What it can take before it drops anything.
  uint64_t room() const { return file_.is_ready() ? file_.zones().free_slots() * kZoneSize : 0; }

  // For new slices.
  SlicePacking packing(bool has_cpu_to_spare = false) const;

  // For one pack: the kinds that are not worth cutting.
  std::set<SliceKind> kinds_to_skip() const;

  // Waits briefly for what the last run left.
  Task<> warm_up();

  // Reads up to `budget` bytes of the slices that may share data with the batch, and that `memory` lacks.
  // Those that may soon leave are kept again. Of `lent`, the usable ones come back too.
  Task<std::vector<OldFrame>> recall(const Batch& batch, const CacheView& memory, size_t budget,
                                     std::vector<OldFrame> lent);

  // The rest is for node/reduce/peer_caches.h.

  struct Missing {
    std::vector<uint64_t> keys;  // Anchors and pages that are no marks here, and may be elsewhere.
    size_t bytes = 0;            // That no slice here resembles.
  };

  Task<Missing> missing(const Batch& batch);

  // Up to `budget` bytes of the slices with these marks. All their packs are in the store.
  Task<Loan> lend(std::vector<uint64_t> keys, size_t budget);

  // Opens and keeps what another node's lend() or next_to_mirror() gave. Returns them oldest first.
  Task<std::vector<OldFrame>> take_in(std::vector<LentSlice> lent, SliceOrigin origin);

  // Whether writes resemble its slices. Memory may serve them for now, but a successor would need those.
  bool is_in_use() const;

  // Whether hardly anything that it has dropped is missed.
  bool has_reach_to_spare() const { return !file_.is_ready() || !file_.zones().misses(); }

  // This node's own slices from `position` on, as lend() gives them. Moves `position` past them.
  Task<std::vector<LentSlice>> next_to_mirror(uint64_t& position);

 private:
  using Span = SliceFile::Span;
  using Spans = std::span<const Span>;
  template <class Slice>
  using Placed = std::pair<Span, Slice>;

  // An anchor of the batch, or the key of one of its pages, that is a mark of this slice.
  struct Clue {
    Span slice;
    uint64_t key = 0;
    const uint8_t* content = nullptr;
    std::optional<uint64_t> volume;  // For a page.
    bool is_held = true;
    bool is_unfolded = false;
    bool is_first = false;
  };
  using Take = std::function<void(size_t job, Span place, const Bytes& stored)>;
  using Visit = std::function<void(size_t share, const Block& block, std::vector<Clue> clues)>;

  Task<std::vector<uint64_t>> place(std::vector<Parcel> parcels);
  std::vector<uint64_t> take_unstored(PackId pack);
  bool is_usable(PackId pack) const { return !forgotten_.contains(pack) && !is_condemned_(pack); }
  bool is_lendable(const StoredSlice& slice) const;
  std::vector<Clue> look_up(const Block& block) const;
  void look_up_pages(const Block& block, std::vector<Clue>& clues);
  Task<> for_each_block(const Batch& batch, Visit visit);
  static Task<std::map<uint64_t, Zones::Use>> count_uses(std::vector<std::vector<Clue>>& by_share,
                                                         const CacheView& memory);
  static Task<std::set<PackId>> packs_of(std::span<const OldFrame> slices);
  static void join_neighbours(std::span<Clue> clues, size_t budget);
  static Task<std::vector<Clue>> choose(std::vector<std::vector<Clue>> by_share, const CacheView& memory,
                                        size_t budget);
  static std::vector<Spans> plan_reads(Spans slices);
  Task<> read_all(std::span<const Spans> reads, Take take);
  Task<> drop_unusable(std::vector<OldFrame>& slices);
  Task<std::vector<MarkedSlice>> with_marks(std::span<const Placed<OldFrame>> slices);
  Task<std::vector<LentSlice>> to_lend(std::vector<Placed<StoredSlice>> slices);
  bool needs_renewal(const Clue& clue) const;
  Task<> keep_again(std::span<const MarkedSlice> slices, SliceOrigin origin);

  SliceFile file_;
  std::function<bool(PackId)> is_condemned_;
  std::map<PackId, std::vector<uint64_t>> unstored_;  // The positions of its parcels.
  ObjectSet forgotten_;
  Admission guesses_;  // Of reading slices for their addresses alone.
  RateMeter kept_{10min};
  RateMeter resembled_{10min};
};

}  // namespace varve
