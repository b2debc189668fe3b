// The record of a load: what was sent, and when it was acknowledged.
//
// A record file is one line of JSON, {"version": 1, "volumes": [{"name": "G/VOL", "size": N}, ...]},
// then little-endian `SentWrite`s in the order in which they ended, then one whose outcome is kEndOfRecord.
#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <limits>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "lab/load/payload.h"

namespace varve::lab {

// Nanoseconds since 1970 on this machine's clock.
using Nanos = int64_t;
constexpr Nanos kNever = std::numeric_limits<Nanos>::max();
Nanos now();

enum class Outcome : uint8_t {
  kAcknowledged = 0,
  kUnanswered = 1,  // the connection broke: the write may or may not have happened
  kRefused = 2,     // the host saw an I/O error: likewise
  kEndOfRecord = 3,
};

struct SentWrite {
  Nanos due;
  Nanos sent;
  // When it was answered. An unanswered write cannot happen once its volume is served again, so for it
  // this is the time of the reconnection, or kNever.
  Nanos ended;
  uint64_t offset;
  uint64_t key;  // of its payload
  uint32_t length;
  uint32_t volume;  // an index into the record's volumes
  Payload payload;
  Outcome outcome;
  uint16_t reserved16;
  uint32_t reserved32;

  uint64_t limit() const { return offset + length; }
};
static_assert(sizeof(SentWrite) == 56);

struct RecordedVolume {
  std::string name;  // G/VOL
  uint64_t size;
};

// Safe to share between threads.
class RecordWriter {
 public:
  RecordWriter(const std::filesystem::path& path, std::span<const RecordedVolume> volumes);
  void append(std::span<const SentWrite> writes);
  void finish();

 private:
  std::mutex mutex_;
  std::ofstream file_;
};

struct Record {
  std::vector<RecordedVolume> volumes;
  std::vector<SentWrite> writes;
};

// Throws unless the record is finished: one that lacks writes would condemn a right restore.
Record read_record(const std::filesystem::path& path);

}  // namespace varve::lab
