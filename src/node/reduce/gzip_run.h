// A file system writes a file's parts in any order, and a part of a gzip file that comes a batch before the
// part in front of it cannot be unfolded. So a batch should not end among the writes of one.
#pragma once

#include <bitset>

#include "base/util/bytes.h"

namespace varve {

constexpr std::string_view kGzipMagic = "\x1f\x8b\x08";

// By its first bytes.
inline bool looks_compressed(ByteView bytes) {
  std::bitset<256> seen;
  for (const uint8_t byte : bytes.first(std::min<size_t>(bytes.size(), 512))) seen.set(byte);
  return seen.count() > 160;
}

class GzipRun {
 public:
  // Give it a group's writes in order.
  void add(const Bytes& write) {
    const bool goes_on = is_open_ && (write.size() < kLeastOfFile || looks_compressed(write));
    is_open_ = goes_on || write.text().starts_with(kGzipMagic);
  }

  // Whether the next write may belong to a gzip file that has begun.
  bool is_open() const { return is_open_; }

 private:
  static constexpr size_t kLeastOfFile = 64 * kKiB;  // The file system's own writes come in between.

  bool is_open_ = false;
};

}  // namespace varve
