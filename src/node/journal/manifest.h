// The list of a journal's segments. It is kept twice, so that neither a torn write nor damage loses it.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "node/journal/journal.h"

namespace varve::journal {

// One life of a segment file.
struct SegmentInfo {
  uint32_t file = 0;
  uint64_t sequence = 0;  // Segments are written in this order.
  uint64_t salt = 0;      // Random, and unknown to hosts.
  bool sealed = false;
  uint64_t length = 0;  // If sealed, of its batches, all synced. If not, the least that its file has.
};

struct Manifest {
  uint64_t revision = 0;
  uint64_t identity = 0;
  uint64_t next_sequence = 1;
  std::map<StreamId, uint64_t> other_identities;  // For these streams, in place of `identity`.
  std::vector<SegmentInfo> segments;
  std::vector<SegmentInfo>
      released;  // Only a hint, for healing: their files may have been reused or removed.
};

class ManifestFiles {
 public:
  // Call it first. Nothing if neither copy is sound.
  Task<std::optional<Manifest>> load(Disk& disk);

  // One at a time. Both copies are durable when it returns.
  Task<> save(Manifest manifest);

 private:
  std::array<std::unique_ptr<File>, 2>
      copies_;  // The second is the one to rely on while the first is written.
  uint64_t revision_ = 0;
  size_t segments_ = 0;
};

}  // namespace varve::journal
