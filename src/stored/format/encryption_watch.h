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

  // A file system commits a file's deletion at once, and may keep its encrypted copy in memory for this long.
  static constexpr Duration kCachedFor = 1min;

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

  // Writes that may delete files are commits and zeroings. They are counted in spells of kCachedFor.
  Timestamp deleting_at;                   // The last one,
  Timestamp deleting_since;                // the first of its spell,
  Timestamp deleting_before;               // and of the spell before, if that was recent.
  std::optional<Timestamp> deleted_since;  // The first that may belong to the lead.

  // Writes of an application, of which the first was made at `first`.
  void see(Timestamp first, uint64_t plain_bytes, uint64_t encrypted_bytes, uint64_t volume_size);
  void see(const Record& write, uint64_t volume_size);  // Or a zeroing.
  void forget_lead() { *this = {.plain = plain, .encrypted = encrypted}; }

  bool is_rising(Timestamp time) const { return was_plain && lead > 0 && time - grew_at <= kLongestPause; }
  bool suspects(uint64_t volume_size) const { return was_plain && lead >= suspicious_bytes(volume_size); }
  Timestamp last_clean() const { return deleted_since.value_or(began) - 1ns; }

  // The moments up to `time` that an alert may yet name as the last clean one.
  std::vector<Timestamp> candidates(Timestamp time, uint64_t volume_size) const;

 private:
  void note_deletion(Timestamp time);
  Timestamp first_deletion_behind(Timestamp onset) const;
  bool is_mostly_plain(uint64_t volume_size) const {
    return plain > encrypted && plain >= suspicious_bytes(volume_size);
  }
};

// A suspicion that an operator has not dismissed.
struct EncryptionAlert {
  static constexpr Duration kKeptFor = 30 * 24h;  // By the clock that history ages by.

  Timestamp raised;                      // By the newest attack.
  Timestamp last_clean;                  // Before the first attack that no rollback has undone.
  std::vector<Timestamp> other_attacks;  // The last clean moment of each.
  bool is_rolled_back = false;           // Since `last_clean` was named.

  // No attack unpins the first one's moment.
  void see_attack(Timestamp time, Timestamp clean);
};

}  // namespace varve
