// A host that goes back to a snapshot with its memory gives other records the numbers that it has used. So a
// volume's records are chained by a hash of their own, and a number counts only together with that hash.
//
// A splitter sends it in Record::hash, where the leader then puts the log's. A VolumeState has the last one.
#pragma once

#include "stored/format/group_state.h"

namespace varve {

// It leaves out what the leader sets, and with that a lapse's payload. It is never zero.
inline uint64_t write_hash_after(uint64_t parent, const Record& record) {
  const std::array<uint64_t, 6> words = {
      parent,
      (static_cast<uint64_t>(record.kind) << 1) | (record.is_copy ? 1 : 0),
      record.write.value,
      record.offset,
      record.length,
      record.kind == RecordKind::kLapse ? 0 : record.expanded_checksum.value_or(record.checksum)};
  return checksum({reinterpret_cast<const uint8_t*>(words.data()), sizeof words}) | 1;
}

// False if its splitter has made it after other records than the volume's.
inline bool may_follow(const VolumeState& volume, const Record& sent) {
  return sent.hash == 0 || sent.hash == write_hash_after(volume.write_hash, sent);
}

// The hashes of the records at which a running splitter's volume may end: its last saved one, and the rest.
using OwnWrites = std::map<WriteId, uint64_t>;

inline bool has_other_writes(const VolumeState& volume, const OwnWrites& own) {
  if (own.empty() || volume.last_write < own.begin()->first) return false;
  const auto last = own.find(volume.last_write);
  return last == own.end() || last->second != volume.write_hash;
}

}  // namespace varve
