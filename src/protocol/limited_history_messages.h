// How someone who is limited to groups reads their history. Any node answers.
//
// Packs mix groups, and one key opens all, so such a reader gets neither. It reads the group's timeline
// through a node, and has that node fetch the bytes. A timeline's objects do not say whose they are, so the
// node gives a pass for each part that the group's catalogue names, and with each part the passes for those
// that it names.
#pragma once

#include "protocol/catalogue_messages.h"
#include "stored/format/cipher.h"

namespace varve {

// What is relayed is sealed under this, so that it opens as a stored object does. TLS keeps it secret.
constexpr Key kRelayKey{};

struct TimelinePass {
  enum class Kind : uint8_t { kValue, kPage, kBlock };  // A value names no further part.
  BlockRef place;                                       // Only a block has an offset and a length.
  Kind kind = Kind::kValue;
  uint8_t height = 0;
  std::array<uint64_t, 2> seal{};
};

struct OpenedCatalogue {
  Catalogue catalogue;
  std::vector<TimelinePass> passes;
};

struct OpenCatalogueRequest {
  static constexpr std::string_view kMethod = "limited.open_catalogue";
  using Reply = OpenedCatalogue;
  CatalogueRequest request;
  std::string purpose;  // For the audit log, unless it is empty.
};

struct TimelinePart {
  Bytes content;
  std::vector<TimelinePass> passes;
};

struct ReadTimelineRequest {
  static constexpr std::string_view kMethod = "limited.read_timeline";
  using Reply = TimelinePart;
  std::string group;
  std::vector<TimelinePass> passes;  // For a whole object, or for blocks that lie side by side.
};

struct ReadStraysRequest {
  static constexpr std::string_view kMethod = "limited.read_strays";
  using Reply = std::optional<Bytes>;
  std::string group;
  std::string key;
};

constexpr size_t kMostMomentParts = 2048;
constexpr uint64_t kMostMomentBytes = 16 * kMiB;  // More than any piece.

struct VolumePart {
  VolumeId volume;
  uint64_t offset = 0;
  uint64_t length = 0;
};

struct MomentBytes {
  Bytes content;  // Of the parts, end to end.
  uint64_t checksum = 0;
};

// The reader has judged the moment, and holds it. Use Lane::kBulk.
struct ReadMomentRequest {
  static constexpr std::string_view kMethod = "limited.read_moment";
  using Reply = MomentBytes;
  std::string group;
  GroupId group_id;
  Mark mark;
  Position position;              // Of its last change. Throws kNotRetained if the node finds another.
  std::vector<VolumePart> parts;  // In order, and disjoint.
  bool wants_whole_frames = false;
};

}  // namespace varve
