// What the journals still have of a pack's content. The timelines say where each write lies in it.
//
// The rest are its holes: the text of its folds, and writes that no journal has or no timeline names.
#pragma once

#include <set>

#include "base/util/range_set.h"
#include "node/collect/collector.h"
#include "stored/format/recipe.h"

namespace varve {

// Those of `packs` of which the journals may have every write that `catalogues` name. It reads the timelines
// once for all of them, so the hopeless ones cost nothing more.
Task<ObjectSet> find_salvageable(const Collector::Parts& parts, const std::vector<Catalogue>& catalogues,
                                 ObjectSet packs);

class SalvagedPack {
 public:
  SalvagedPack(const Collector::Parts& parts, PackId pack) : parts_(parts), pack_(pack) {}

  // Each write is compared with its pieces' checksums.
  Task<> gather(const std::vector<Catalogue>& catalogues);
  // Frees the writes' bytes. The second gathers them again, and returns whether it has got just those.
  void set_aside() { found_.clear(); }
  Task<bool> take_up(const std::vector<Catalogue>& catalogues);
  // A frame that the pack had, and will have again.
  void keep_frame(PackRange frame);

  PackId id() const { return pack_; }
  uint64_t bytes() const;
  bool has(Range range) const { return known_.contains(range); }
  bool has_holes() const { return !has({0, end_}); }

  // A pack that copies from nothing, with zeros in the holes. Nothing if no pack can hold that. Each piece is
  // read back from it. Any thread may call it.
  std::optional<Chain> assemble() const;

  // A piece of the pack, and where it lies in its write.
  struct Wanted {
    Piece piece;
    uint64_t skip = 0;
  };

 private:
  Task<> gather_group(const Catalogue& catalogue);
  bool take(const Record& record, const std::vector<Wanted>& wanted);
  std::vector<PackRange> cut_frames() const;
  void read_back(const Chain& object) const;

  const Collector::Parts& parts_;
  PackId pack_;
  std::map<uint64_t, Bytes> found_;  // By offset in the pack's content.
  std::set<Piece> pieces_;           // As the timelines name them.
  RangeSet known_;
  std::map<uint64_t, uint64_t> frame_ends_;  // By their starts.
  uint64_t end_ = 0;
};

}  // namespace varve
