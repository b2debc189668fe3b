#include "node/log/gap_reach.h"

namespace varve {
namespace {

// A comparison after a recovery may take this long to find what was lost.
constexpr Duration kLongestReach = 24h;

}  // namespace

Timestamp earliest_gap(const GroupState& log, const VolumeState& volume) {
  const Timestamp limit = log.time - kLongestReach;
  if (volume.doubted_at > limit) return limit;
  return std::max(limit, volume.heard_before_silence(log.time) - kLongestUnchecked);
}

void limit_reach(const GroupState& log, const VolumeState& volume, Record& record) {
  if (record.kind != RecordKind::kLapse || record.payload.empty()) return;
  auto lapse = decode<Lapse>(record.payload);
  lapse.spares_until = earliest_gap(log, volume);
  record.payload = encode(lapse);
  record.checksum = checksum(record.payload);
}

}  // namespace varve
