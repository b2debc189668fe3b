// Writes that lie end to end on a volume, and so may hold the parts of one compressed block.
#pragma once

#include "node/reduce/reducer.h"
#include "stored/fold/fold.h"

namespace varve {

// Some bytes of a write that a fold gives back.
struct Cover {
  size_t write = 0;
  uint32_t offset = 0;  // In the write.
  uint32_t length = 0;
  uint32_t from = 0;  // In the fold's bytes.
};

struct FoundFold {
  fold::Unfolded unfolded;
  std::vector<Cover> covers;
  bool is_entropy_coded = false;  // Then sealing gains little on its text.
};

class Track {
 public:
  static constexpr size_t kEarlierBatch = SIZE_MAX;

  struct Leg {
    size_t start = 0;     // In the track.
    size_t write = 0;     // Or kEarlierBatch.
    uint32_t offset = 0;  // In the write.
    uint64_t address = 0;
    Bytes content;

    Leg part(Range range) const;  // Of its content.
  };

  size_t size() const { return legs_.empty() ? 0 : legs_.back().start + legs_.back().content.size(); }
  std::span<const Leg> legs() const { return legs_; }
  uint64_t end_address() const { return legs_.back().address + legs_.back().content.size(); }

  void append(Leg leg);
  void append(const Track& other);
  void drop_last(size_t bytes);

  // These take as much of the range as there is. read() copies only if it has to.
  Track part(Range range) const;
  Bytes read(Range range) const;
  std::vector<Cover> covers(Range range) const;

  // A copy that holds on to no write.
  Track detached() const;

 private:
  std::vector<Leg> legs_;
};

// `indexes` name the writes of one volume, in the order in which they came. So do the tracks, by their first.
std::vector<Track> join_into_tracks(std::span<const HostWrite> writes, std::vector<size_t> indexes);

}  // namespace varve
