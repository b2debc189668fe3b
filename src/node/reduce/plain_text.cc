#include "node/reduce/plain_text.h"

namespace varve {
namespace {

constexpr double kLeastShareOfText = 0.9;
constexpr size_t kLeastText = 64 * kKiB;
constexpr size_t kTextSamples = 512;

constexpr size_t kVolumeBlock = 4 * kKiB;
constexpr size_t kHeaderSize = 24;

// With pages of 16 KiB, one block in four has a header. A log's records begin one by chance.
constexpr size_t kMostBlocksForHeader = 8;

// Whether the first byte is ASCII text, or belongs to a longer character of UTF-8.
bool begins_as_text(ByteView bytes) {
  const auto goes_on = [](uint8_t byte) { return byte >> 6 == 2; };
  const uint8_t first = bytes[0];
  if (first < 0x80) return (first >= ' ' && first <= '~') || (first >= '\t' && first <= '\r');
  return goes_on(first) || (first >= 0xc2 && first <= 0xf4 && goes_on(bytes[1]));
}

size_t count_text(ByteView bytes) {
  size_t count = 0;
  for (size_t at = 0; at < kHeaderSize; ++at) count += begins_as_text(bytes.subspan(at)) ? 1 : 0;
  return count;
}

}  // namespace

bool is_plain_text(ByteView literals) {
  if (literals.size() < kLeastText) return false;
  const size_t stride = (literals.size() / kTextSamples) | 1;
  double balance = 0;
  for (size_t at = 0; at + 1 < literals.size(); at += stride)
    balance += (begins_as_text(literals.subspan(at)) ? 1 : 0) - kLeastShareOfText;
  return balance >= 0;
}

void PageCount::add(uint64_t address, ByteView content) {
  for (size_t at = (0 - address) % kVolumeBlock; at + kVolumeBlock <= content.size(); at += kVolumeBlock) {
    if (count_text(content.subspan(at + (kVolumeBlock / 2))) < kHeaderSize) continue;
    ++with_text_;
    if (count_text(content.subspan(at)) <= kHeaderSize * 2 / 3) ++with_header_;
  }
}

bool PageCount::has_pages() const { return with_header_ * kMostBlocksForHeader > with_text_; }

}  // namespace varve
