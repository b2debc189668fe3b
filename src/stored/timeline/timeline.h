// A group's shipped history: which piece holds each byte of each volume, at every retained moment.
//
// History is cut into spans. A span starts from a checkpoint, which is a stack of sorted layers, and goes
// on in time-ordered segments. Every object is immutable, and a Timeline is their root.
// To extend one see writer.h, to thin one retention.h, and to find what it needs walk.h.
// These structs are stored: fields may only be appended.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/util/ids.h"
#include "base/util/time.h"

namespace varve {

// A prefix of a log: the records that are past neither limit.
struct Mark {
  Timestamp time = Timestamp::max();
  Position position{UINT64_MAX};

  bool includes(const Mark& other) const { return other.time <= time && other.position <= position; }
  bool operator==(const Mark&) const = default;
};

constexpr Mark kLogStart{Timestamp{}, Position{}};
constexpr Mark kBeforeLog{Timestamp::min(), Position{}};

// Drawn from the same counter as the shipper's packs, so none is used twice.
using ObjectId = PackId;

inline std::string timeline_key(ObjectId id) { return fmt::format("timelines/{}", id); }

struct VolumeShape {
  std::string name;
  uint64_t size = 0;
  bool operator==(const VolumeShape&) const = default;
};

using Shapes = std::map<VolumeId, VolumeShape>;

// One encrypted block of a layer's tree.
struct BlockRef {
  ObjectId object;
  uint32_t offset = 0;
  uint32_t length = 0;
  auto operator<=>(const BlockRef&) const = default;
};

// What the records after the layer below it, up to `last`, left behind.
struct LayerRef {
  BlockRef root;
  uint8_t height = 0;  // Of the root. Leaves have 0.
  Position last;
  uint64_t extents = 0;
  bool operator==(const LayerRef&) const = default;
};

struct Checkpoint {
  Mark mark = kLogStart;
  Shapes volumes;
  std::vector<LayerRef> layers;  // Oldest first.
};

struct SegmentRef {
  ObjectId id;
  Mark last;                // Its last change.
  uint64_t weight = 0;      // Its changes and pieces.
  uint64_t volumes = 0;     // The volume_bit() of each that it changes.
  Mark first = kBeforeLog;  // Its first change. Releases up to 0.4.0 do not say.
};

inline uint64_t volume_bit(VolumeId volume) { return uint64_t{1} << (volume.value - 1) % 64; }

// What applications wrote to a volume.
struct Activity {
  uint64_t writes = 0;
  uint64_t bytes = 0;
  uint64_t random_bytes = 0;  // In writes that look encrypted or compressed.
  uint64_t copied_bytes = 0;  // The same two for first copies and resyncs, which the others leave out.
  uint64_t copied_random_bytes = 0;
  uint64_t zeroed_bytes = 0;  // Or discarded. Spans that were closed by releases up to 0.4.0 do not say.
};

struct Span {
  Checkpoint base;
  std::vector<SegmentRef> segments;
  // Once it is closed: the base of the span that followed. Thinning may drop that span, and the last
  // segments of this one.
  Mark end;
  std::map<VolumeId, Activity> activity;

  bool is_open() const { return end == Mark{}; }
  const Mark& last() const { return segments.empty() ? base.mark : segments.back().last; }
};

// An object that lists closed spans, in order.
struct PageRef {
  ObjectId id;
  Mark first;  // The base of its first span.
  uint64_t spans = 0;
};

// A default one is the history of an empty log. It encodes to a kilobyte or two.
struct Timeline {
  Mark end = kLogStart;  // The last record that it covers.
  Span open;
  std::vector<PageRef> pages;
  Timestamp all_since;               // Every moment from here on is retained,
  std::optional<ObjectId> points;    // and before that, those listed here.
  std::vector<Timestamp> fallbacks;  // Retained moments, in order. See fallbacks.h.
};

}  // namespace varve
