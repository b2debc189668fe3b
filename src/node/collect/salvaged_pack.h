// What the journals still have of a pack's content. The timelines say where each write lies in it.
//
// The rest are its holes: the text of its folds, and writes that no journal has or no timeline names.
#pragma once

#include "base/util/range_set.h"
#include "node/collect/collector.h"

namespace varve {

class SalvagedPack {
 public:
  SalvagedPack(const Collector::Parts& parts, PackId pack)
      : parts_(parts), pack_(pack), nodes_(parts.directory.addresses()) {}

  // Each write is compared with its pieces' checksums.
  Task<> gather(const std::vector<Catalogue>& catalogues);
  // A frame that the pack had, and will have again.
  void keep_frame(PackRange frame);

  PackId id() const { return pack_; }
  uint64_t bytes() const;
  bool has(Range range) const { return known_.contains(range); }
  bool has_holes() const { return !has({0, end_}); }

  // A pack that copies from nothing, with zeros in the holes. Nothing if no pack can hold that. Any thread
  // may call it.
  std::optional<Chain> assemble() const;

 private:
  // A piece of the pack, and where it lies in its write.
  struct Wanted {
    Piece piece;
    uint64_t skip = 0;
  };
  using Writes = std::map<std::pair<Position, Timestamp>, std::vector<Wanted>>;

  Task<std::vector<Record>> ask(Address node, SalvageRequest request);
  Task<> gather_group(const Catalogue& catalogue);
  Task<Writes> find_writes(const Timeline& timeline, Mark after);
  bool take(const Record& record, const std::vector<Wanted>& wanted);
  std::vector<PackRange> cut_frames() const;

  const Collector::Parts& parts_;
  PackId pack_;
  std::vector<Address> nodes_;
  std::map<uint64_t, Bytes> found_;  // By offset in the pack's content.
  RangeSet known_;
  std::map<uint64_t, uint64_t> frame_ends_;  // By their starts.
  uint64_t end_ = 0;
};

}  // namespace varve
