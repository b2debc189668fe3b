// Judges the images of a group at one point against what its hosts sent. It knows only the promise, and
// nothing of how Varve keeps it.
//
// The images are right if some set of writes explains every byte, such that the set
//   - holds each write that was acknowledged before the point, and none that was sent after it;
//   - holds each write wholly or not at all, and overlapping writes in one order everywhere;
//   - holds, with any write, all that were acknowledged before that one was sent, on any volume.
// A write counts as present only where no other could have left the same bytes, so a right image is never
// condemned.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "lab/load/record.h"

namespace varve::lab {

// The point lies somewhere in here: for a bookmark, between the call and its return.
struct Interval {
  Nanos from;
  Nanos to;
};

struct VolumeImage {
  std::string name;
  std::span<const uint8_t> restored;
  std::span<const uint8_t> before;  // the load; zeros beyond its end
  std::vector<SentWrite> writes;
};

struct Violation {
  // "lost write", "late write", "torn write", "torn group", "wrong order", "wrong bytes" or "wrong size"
  std::string kind;
  std::string volume;
  uint64_t offset;
  std::string detail;
};

struct Verdict {
  std::vector<Violation> violations;  // the first few
  uint64_t writes_required = 0;
  uint64_t writes_in_flight = 0;
  uint64_t writes_forbidden = 0;
};

Verdict judge(std::span<const VolumeImage> group, Interval point);

}  // namespace varve::lab
