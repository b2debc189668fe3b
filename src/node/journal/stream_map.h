// Which segment holds which positions of each stream. It keeps those segments pinned.
#pragma once

#include "node/journal/segment.h"

namespace varve::journal {

class StreamMap {
 public:
  struct Run {
    Position last;
    Pin segment;                 // None where the records are known to be damaged.
    bool is_unreadable = false;  // The last read of its one record failed. The next may not.
  };

  // Replaces whatever was at those positions.
  void add(const Stretch& stretch, Pin segment);
  void trim(StreamId stream, Position through);

  // Does nothing unless `segment` still has the record.
  void set_unreadable(StreamId stream, Position position, const Pin& segment, bool is_unreadable);

  std::optional<Run> find(StreamId stream, Position position) const;

  // The parts of `stretch` that are still read from `segment`, as first and last positions.
  std::vector<std::pair<Position, Position>> parts_in(const Stretch& stretch, const Pin& segment) const;

  bool holds(StreamId stream, Position first, Position last) const;

  // Those that it pins, by their sequence numbers.
  std::map<uint64_t, std::weak_ptr<Segment>> segments() const;

  const std::map<StreamId, StreamExtent>& extents() const { return extents_; }

 private:
  using Runs = std::map<Position, Run>;  // By first position. They do not overlap.

  static void erase(Runs& runs, Position first, Position last);

  std::map<StreamId, Runs> runs_;
  std::map<StreamId, StreamExtent> extents_;
};

}  // namespace varve::journal
