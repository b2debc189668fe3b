// What splitters and commands ask of a node about history. Any node answers.
#pragma once

#include "base/util/ids.h"
#include "clients/net/rpc.h"
#include "clients/s3/object_store.h"
#include "stored/format/cipher.h"

namespace varve {

struct VolumeRun {
  uint64_t offset = 0;
  uint64_t length = 0;
  Bytes content;          // Empty for zeros.
  bool is_zeros = false;  // Such a run may be of any length.
  uint64_t checksum = 0;  // Of the content, unless it is zeros.
};

struct VolumeRuns {
  uint64_t size = 0;            // Of the volume, at `at`.
  std::vector<VolumeRun> runs;  // In order, and disjoint. There may be none although more follow.
  uint64_t next = 0;            // The `offset` to ask for next. The last reply has `end` or `size`.
  bool exact = true;            // If not, history was thinned, and runs may cover bytes that did not change.
};

// A volume's content in every range that was written, zeroed or cut off after `since`, up to the committed
// position `at`. Copies do not count. With no `since` that is the whole volume. Gaps do not matter here.
//
// To bring an image forward: resize it to `size`, and apply the runs of each reply until `next` is `size`.
// Use Lane::kBulk, and the same node each time. A host may read only its own
// volumes. Throws kNotRetained if the content asked for has been thinned away.
struct ReadVolumeRequest {
  static constexpr std::string_view kMethod = "history.read_volume";
  using Reply = VolumeRuns;
  std::string group;
  VolumeId volume;
  Position since;
  Position at;
  uint64_t offset = 0;
  uint64_t end = UINT64_MAX;
  bool ranges_only = false;        // Runs have only an offset and a length.
  uint64_t most_bytes = 8 * kMiB;  // About so much content is in a reply.
  GroupId group_id;                // If set, another group of that name is kNotFound.
};

// The rest is for administrators and operators.

struct BucketKeyRequest {
  static constexpr std::string_view kMethod = "history.key";
  using Reply = Key;
  std::string purpose;  // For the audit log.
};

// ObjectStore's three reads.
struct ReadObjectRequest {
  static constexpr std::string_view kMethod = "history.read_object";
  using Reply = std::optional<Bytes>;
  enum class Part : uint8_t { kWhole, kRange, kTail };
  std::string key;
  Part part = Part::kWhole;
  uint64_t offset = 0;
  uint64_t length = 0;
  Urgency urgency = Urgency::kData;
};

// The same, from what the node has uploaded lately. Nothing means only that it does not have the object.
struct ReadRecentRequest {
  static constexpr std::string_view kMethod = "history.read_recent";
  using Reply = std::optional<Bytes>;
  ReadObjectRequest read;
};

// The writers, as keys name them, of what the node has uploaded lately.
struct RecentWritersRequest {
  static constexpr std::string_view kMethod = "history.recent_writers";
  using Reply = std::vector<std::string>;
};

}  // namespace varve
