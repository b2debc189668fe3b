#include "node/log/texture_meter.h"

#include <algorithm>

#include "stored/format/encryption_watch.h"

namespace varve {
namespace {

constexpr size_t kSample = 64 * kKiB;

// After a verdict, writes go unsampled for this long, or for this part of what would raise an alert.
constexpr Duration kRest = 100ms;
constexpr uint64_t kVerdictsForAnAlert = 8;

// Chi-squared with 253 degrees of freedom. Random bytes pass this once in 20,000 samples.
constexpr double kMostUneven = 350;

// Zeros say nothing about a volume: it may be wiped before it is given a cipher.
bool is_blank(const Record& write) {
  constexpr size_t kLastLiterals = 5;  // An LZ4 block ends as its content does.
  constexpr size_t kZerosShrinkBy = 64;
  ByteView content = write.payload;
  if (write.expanded_checksum) {
    if (content.size() > write.length / kZerosShrinkBy) return false;
    content = content.last(std::min(content.size(), kLastLiterals));
  }
  return std::ranges::all_of(content.first(std::min(content.size(), kKiB)),
                             [](uint8_t byte) { return byte == 0; });
}

// The headers of ext4's journal, of XFS's log and of NTFS's, and btrfs's superblock. An LZ4 block has them
// as they are, since nothing that it could copy comes before them.
bool is_commit(ByteView content) {
  constexpr size_t kWithin = 128;
  const ByteView head = content.first(std::min(content.size(), kWithin));
  const auto is_in_head = [&](std::string_view magic) {
    return !std::ranges::search(head, magic, {}, {}, [](char byte) { return uint8_t(byte); }).empty();
  };
  return std::ranges::any_of(std::array{"\xc0\x3b\x39\x98", "\xfe\xed\xba\xbe", "RCRD", "_BHRfS_M"},
                             is_in_head);
}

}  // namespace

// Encrypted files shrink only by the zeros that pad them, and an LZ4 block holds the rest unchanged.
Texture TextureMeter::measure(const Record& write, uint64_t volume_size) {
  const ByteView content = write.payload;
  const bool has_shrunk = content.size() < write.length / 3 * 2;
  if (has_shrunk || !looks_random(content)) {
    if (is_commit(content)) return Texture::kCommit;
    return is_blank(write) ? Texture::kUnknown : Texture::kPlain;
  }
  if (write.time < rests_until_ && write.length < rest_bytes_) {
    rest_bytes_ -= write.length;
    return Texture::kDense;
  }
  rest_bytes_ = 0;
  if (sampled_ == 0 || content.size() >= kSample ||
      write.time - sample_began_ > EncryptionWatch::kVerdictWithin) {
    start_sample(write.time);
  }
  const size_t size = std::min(content.size(), kSample);
  for (const uint8_t byte : content.subspan((content.size() - size) / 2, size)) ++counts_.at(byte);
  sampled_ += size;
  if (sampled_ < kSample) return Texture::kDense;
  sampled_ = 0;
  rests_until_ = write.time + kRest;
  rest_bytes_ = suspicious_bytes(volume_size) / kVerdictsForAnAlert;
  return is_even() ? Texture::kEncrypted : Texture::kCompressed;
}

void TextureMeter::start_sample(Timestamp time) {
  counts_ = {};
  sampled_ = 0;
  sample_began_ = time;
}

// It leaves out 0, which pads the ends of files, and 255, in which LZ4 counts lengths.
bool TextureMeter::is_even() const {
  const auto counts = std::span(counts_).subspan(1, counts_.size() - 2);
  double total = 0;
  double squares = 0;
  for (const double count : counts) {
    total += count;
    squares += count * count;
  }
  return (squares * static_cast<double>(counts.size()) / total) - total < kMostUneven;
}

}  // namespace varve
