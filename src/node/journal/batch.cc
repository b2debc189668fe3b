#include "node/journal/batch.h"

#include <algorithm>

#include "node/journal/fixed.h"

namespace varve::journal {
namespace {

struct BatchHeader {
  uint64_t checksum;  // Of the rest of the header.
  uint32_t version;
  uint32_t size;  // With the header, without the padding.
  uint64_t synced_sequence;
  uint64_t synced_end;
};
static_assert(sizeof(BatchHeader) == kBatchHeaderSize);

struct EntryHeader {
  uint64_t checksum;  // Of the rest of the header, and the fields. The payload's is among the fields.
  uint32_t fields_size;
  uint32_t payload_size;
};

struct Fields {
  StreamId stream;
  Record record;  // Without its payload.
  bool is_filled_in = false;
};

struct ParsedEntry {
  Fields fields;
  uint32_t size;
};

// The payload is not verified.
std::optional<ParsedEntry> parse_entry(uint64_t salt, uint64_t offset, const Bytes& bytes) {
  if (bytes.size() < sizeof(EntryHeader)) return std::nullopt;
  const auto header = load_fixed<EntryHeader>(bytes);
  const uint64_t head_size = sizeof header + uint64_t{header.fields_size};
  const uint64_t size = head_size + header.payload_size;
  if (size > bytes.size() || !is_stamped(bytes.view().first(head_size), salt + offset)) return std::nullopt;
  auto fields = decode<Fields>(bytes.slice(sizeof header, header.fields_size));
  if (header.payload_size > 0) fields.record.payload = bytes.slice(head_size, header.payload_size);
  return ParsedEntry{std::move(fields), static_cast<uint32_t>(size)};
}

Label label_of(StreamId stream, const Record& record, bool is_filled_in) {
  return {stream, record.position, record.kind == RecordKind::kSnapshot, is_filled_in};
}

void find_entries(uint64_t salt, const Bytes& segment, uint64_t end, FoundBatch& batch) {
  for (uint64_t at = batch.offset + kBatchHeaderSize; at < end;) {
    const auto entry = parse_entry(salt, at, segment.slice(at));
    if (!entry) {
      batch.breaks_off = true;
      return;
    }
    const auto& [stream, record, is_filled_in] = entry->fields;
    const Label label = label_of(stream, record, is_filled_in);
    if (record.is_intact()) {
      batch.intact.emplace_back(label, Place{static_cast<uint32_t>(at), entry->size});
    } else {
      batch.spoilt.push_back(label);
    }
    at += entry->size;
  }
}

}  // namespace

Entry::Entry(StreamId stream, Record record, bool is_filled_in)
    : label(label_of(stream, record, is_filled_in)), payload(std::exchange(record.payload, {})) {
  thread_local Encoder encoder;
  encoder.clear();
  codec::put(encoder, Fields{stream, std::move(record), is_filled_in});
  const ByteView encoded = encoder.unshared();
  invariant(encoded.size() <= fields.size(), "a record's fields fit an entry");
  fields_size = copy_bytes(encoded, fields.data()) - fields.data();
}

uint64_t Entry::size() const { return sizeof(EntryHeader) + fields_size + payload.size(); }

Chain build_batch(uint64_t salt, uint64_t offset, SyncMark synced, std::span<const Entry> entries) {
  static constexpr std::array<uint8_t, kBlock> kPadding{};
  uint64_t heads_size = kBatchHeaderSize;
  for (const Entry& entry : entries) heads_size += sizeof(EntryHeader) + entry.fields_size;
  Buffer heads(heads_size);

  Chain chain;
  chain.reserve((2 * entries.size()) + 2);
  chain.push_back(heads.share(0, kBatchHeaderSize));
  uint64_t size = kBatchHeaderSize;
  uint64_t filled = kBatchHeaderSize;
  for (const Entry& entry : entries) {
    const auto head = heads.span().subspan(filled, sizeof(EntryHeader) + entry.fields_size);
    store_fixed(head, EntryHeader{0, entry.fields_size, static_cast<uint32_t>(entry.payload.size())});
    copy_bytes(ByteView(entry.fields).first(entry.fields_size), head.data() + sizeof(EntryHeader));
    stamp(head, salt + offset + size);
    chain.push_back(heads.share(filled, head.size()));
    chain.push_back(entry.payload);
    filled += head.size();
    size += entry.size();
  }
  const auto header = heads.span().first(kBatchHeaderSize);
  store_fixed(header,
              BatchHeader{0, kFormatVersion, static_cast<uint32_t>(size), synced.sequence, synced.end});
  stamp(header, salt + offset);
  chain.emplace_back(nullptr, ByteView(kPadding).first(round_to_blocks(size) - size));
  return chain;
}

std::optional<Record> parse_record(uint64_t salt, uint64_t offset, const Bytes& bytes, StreamId stream,
                                   Position position) {
  auto entry = parse_entry(salt, offset, bytes);
  if (!entry || entry->fields.stream != stream) return std::nullopt;
  Record& record = entry->fields.record;
  if (record.position != position || !record.is_intact()) return std::nullopt;
  return std::move(record);
}

std::optional<Label> parse_label(uint64_t salt, uint64_t offset, const Bytes& bytes) {
  const auto entry = parse_entry(salt, offset, bytes);
  if (!entry) return std::nullopt;
  return label_of(entry->fields.stream, entry->fields.record, entry->fields.is_filled_in);
}

std::vector<FoundBatch> find_batches(uint64_t salt, const Bytes& segment) {
  std::vector<FoundBatch> batches;
  for (uint64_t at = 0; at + kBatchHeaderSize <= segment.size();) {
    const ByteView bytes = segment.view().subspan(at, kBatchHeaderSize);
    const auto header = load_fixed<BatchHeader>(bytes);
    if (header.size < kBatchHeaderSize || !is_stamped(bytes, salt + at)) {
      at += kBlock;
      continue;
    }
    check_version(header.version);
    FoundBatch& batch = batches.emplace_back(FoundBatch{.offset = at,
                                                        .end = at + round_to_blocks(header.size),
                                                        .synced = {header.synced_sequence, header.synced_end},
                                                        .only_marks = header.size == kBatchHeaderSize});
    find_entries(salt, segment, at + header.size, batch);
    at = batch.end;
  }
  return batches;
}

}  // namespace varve::journal
