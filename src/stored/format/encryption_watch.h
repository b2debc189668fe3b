// The rule by which a volume is suspected of being encrypted. A log applies it as writes arrive, and
// `varve history` afterwards. These structs are stored: fields may only be appended.
#pragma once

#include "stored/format/record.h"

namespace varve {

// Whether data may be encrypted or compressed, by 256 of its bytes.
bool looks_random(ByteView content);

// A twentieth of the volume, at least 1 MiB and at most 256 MiB.
uint64_t suspicious_bytes(uint64_t volume_size);

// Follows by how much encrypted bytes lead plain ones. A lead begins at an encrypted write, and ends at zero.
// It is suspicious once it has reached suspicious_bytes(), if the volume had been given as many plain bytes
// before, and more of those than encrypted ones.
struct EncryptionWatch {
  // A lead that has not grown for this long is forgotten.
  static constexpr Duration kLongestPause = 10min;
  // So are writes that have waited this long for a verdict.
  static constexpr Duration kVerdictWithin = 1min;

  uint64_t plain = 0;
  uint64_t encrypted = 0;
  uint64_t lead = 0;
  bool was_plain = false;  // When the lead began.
  Timestamp began;
  Timestamp grew_at;
  uint64_t unjudged = 0;
  Timestamp unjudged_since;
  Timestamp compressed_since;  // The last sample that was judged so. It may have ended in encrypted writes.
  uint64_t unjudged_copy = 0;

  // Writes of an application, of which the first was made at `first`.
  void see(Timestamp first, uint64_t plain_bytes, uint64_t encrypted_bytes, uint64_t volume_size);
  void see(const Record& write, uint64_t volume_size);

  bool is_rising(Timestamp time) const { return was_plain && lead > 0 && time - grew_at <= kLongestPause; }
  bool suspects(uint64_t volume_size) const { return was_plain && lead >= suspicious_bytes(volume_size); }
  Timestamp last_clean() const { return began - 1ns; }

  // The moments up to `time` that an alert may yet name as the last clean one.
  std::vector<Timestamp> candidates(Timestamp time, uint64_t volume_size) const;

 private:
  bool is_mostly_plain(uint64_t volume_size) const {
    return plain > encrypted && plain >= suspicious_bytes(volume_size);
  }
};

// A suspicion that an operator has not dismissed.
struct EncryptionAlert {
  static constexpr Duration kKeptFor = 30 * 24h;  // By the clock that history ages by.

  Timestamp raised;
  Timestamp last_clean;
};

}  // namespace varve
