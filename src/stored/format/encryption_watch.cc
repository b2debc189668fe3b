#include "stored/format/encryption_watch.h"

#include <algorithm>
#include <bitset>

namespace varve {
namespace {

// Plain writes may cancel the first encrypted ones. A lead that soon follows is dated from those.
constexpr Duration kSameOnset = 1min;

constexpr size_t kMostOtherAttacks = 8;

}  // namespace

// Of 256 random bytes about 162 differ, and fewer than 140 almost never. Text and tables have under 100.
bool looks_random(ByteView content) {
  constexpr size_t kSample = 256;
  constexpr size_t kRun = 32;
  if (content.size() < kSample) return false;
  std::bitset<256> seen;
  const size_t stride = content.size() / (kSample / kRun);
  for (size_t i = 0; i < kSample; ++i) seen.set(content[(i / kRun * stride) + (i % kRun)]);
  return seen.count() >= 140;
}

uint64_t suspicious_bytes(uint64_t volume_size) { return std::clamp(volume_size / 20, kMiB, 256 * kMiB); }

void EncryptionWatch::note_deletion(Timestamp time) {
  if (time - deleting_since > kCachedFor) {
    deleting_before = time - deleting_at > kCachedFor ? time : deleting_since;
    deleting_since = time;
  }
  deleting_at = time;
}

Timestamp EncryptionWatch::first_deletion_behind(Timestamp onset) const {
  if (onset - deleting_at > kCachedFor) return onset;
  return std::min(onset, onset - deleting_since > kCachedFor ? deleting_since : deleting_before);
}

void EncryptionWatch::see(Timestamp first, uint64_t plain_bytes, uint64_t encrypted_bytes,
                          uint64_t volume_size) {
  if (encrypted_bytes > 0) {
    if (first - std::exchange(grew_at, first) > kLongestPause) lead = 0;
    if (lead == 0) {
      was_plain = is_mostly_plain(volume_size);
      if (first - began > kSameOnset) deleted_since = first_deletion_behind(began = first);
    }
  }
  lead = std::max(lead + encrypted_bytes, plain_bytes) - plain_bytes;
  plain += plain_bytes;
  encrypted += encrypted_bytes;
}

// A copy's bytes tell what the volume holds, and never when an attack began.
void EncryptionWatch::see(const Record& write, uint64_t volume_size) {
  const bool is_commit = write.texture == Texture::kCommit;
  if (!write.is_copy && (is_commit || write.kind == RecordKind::kZero)) note_deletion(write.time);
  if (write.texture == Texture::kUnknown) return;
  if (write.texture == Texture::kPlain || is_commit) {
    if (!write.is_copy) return see(write.time, write.length, 0, volume_size);
    plain += write.length;
    return;
  }
  if (write.is_copy) {
    unjudged_copy += write.length;
  } else {
    if (unjudged == 0 || write.time - unjudged_since > kVerdictWithin) {
      unjudged = 0;
      unjudged_since = write.time;
    }
    unjudged += write.length;
  }
  if (write.texture == Texture::kDense) return;
  const bool is_encrypted = write.texture == Texture::kEncrypted;
  (is_encrypted ? encrypted : plain) += std::exchange(unjudged_copy, 0);
  const uint64_t bytes = std::exchange(unjudged, 0);
  if (bytes == 0 || write.time - unjudged_since > kVerdictWithin) return;
  if (!is_encrypted) return see(compressed_since = unjudged_since, bytes, 0, volume_size);
  const bool follows_compressed = lead == 0 && write.time - compressed_since <= kVerdictWithin;
  see(follows_compressed ? compressed_since : unjudged_since, 0, bytes, volume_size);
}

std::vector<Timestamp> EncryptionWatch::candidates(Timestamp time, uint64_t volume_size) const {
  std::vector<Timestamp> moments;
  if (is_rising(time)) moments.push_back(last_clean());
  if (!is_mostly_plain(volume_size)) return moments;
  if (time - began <= kSameOnset + kVerdictWithin) moments.push_back(last_clean());
  if (unjudged > 0 && time - unjudged_since <= kVerdictWithin) moments.push_back(unjudged_since - 1ns);
  if (time - compressed_since <= kVerdictWithin) moments.push_back(compressed_since - 1ns);
  if (time - deleting_at <= kCachedFor + kVerdictWithin)
    moments.insert(moments.end(), {deleting_before - 1ns, deleting_since - 1ns});
  return moments;
}

void EncryptionAlert::see_attack(Timestamp time, Timestamp clean) {
  if (clean == last_clean || std::ranges::count(other_attacks, clean) > 0) return;
  raised = time;
  if (std::exchange(is_rolled_back, false)) std::swap(clean, last_clean);
  if (other_attacks.size() == kMostOtherAttacks) other_attacks.erase(other_attacks.begin() + 1);
  other_attacks.insert(std::ranges::upper_bound(other_attacks, clean), clean);
}

}  // namespace varve
