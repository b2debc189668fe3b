// The bytes of a segment: batches of entries. docs/format/journal.md gives the layout.
//
// Every checksum is seeded with the segment's salt and the offset. So what an earlier life of the file
// left behind, and host data that imitates a journal, never pass for a batch.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "node/journal/journal.h"

namespace varve::journal {

// Batches begin on a block, so writing one never touches a sector that holds another.
constexpr uint64_t kBlock = 4 * kKiB;
constexpr uint64_t kBatchHeaderSize = 32;

constexpr uint64_t round_to_blocks(uint64_t size) { return (size + kBlock - 1) / kBlock * kBlock; }

// An entry's bytes within its segment.
struct Place {
  uint32_t offset = 0;
  uint32_t size = 0;
};

// What the journal must know of a record without reading it.
struct Label {
  StreamId stream;
  Position position;
  bool is_snapshot = false;
  bool is_filled_in = false;  // Later records of its stream may lie before it.
};

// A record that is ready to join a batch.
struct Entry {
  Entry(StreamId stream, Record record, bool is_filled_in = false);
  uint64_t size() const;

  Label label;
  Bytes payload;
  std::array<uint8_t, 144> fields;
  uint8_t fields_size = 0;
  bool is_trimmed = false;  // Before it was synced.
  Instant queued;
};

// The segment with this sequence number was synced up to `end` before a batch was written.
struct SyncMark {
  uint64_t sequence = 0;
  uint64_t end = 0;
};

// Whole blocks. With no entries, it only carries the mark.
Chain build_batch(uint64_t salt, uint64_t offset, SyncMark synced, std::span<const Entry> entries);

// The record of the entry that `bytes` begin with, if it is intact and is the one asked for.
std::optional<Record> parse_record(uint64_t salt, uint64_t offset, const Bytes& bytes, StreamId stream,
                                   Position position);

// Its payload may be damaged.
std::optional<Label> parse_label(uint64_t salt, uint64_t offset, const Bytes& bytes);

struct FoundBatch {
  uint64_t offset = 0;
  uint64_t end = 0;
  SyncMark synced;
  bool only_marks = false;
  std::vector<std::pair<Label, Place>> intact;
  std::vector<Label> spoilt;  // Only their payloads are damaged.
  bool breaks_off = false;    // What came after those cannot be told.

  bool is_whole() const { return spoilt.empty() && !breaks_off; }
};

// Every batch with a sound header, in order, whatever lies between them.
std::vector<FoundBatch> find_batches(uint64_t salt, const Bytes& segment);

}  // namespace varve::journal
