#include "host/splitter/fill_marks.h"

namespace varve::splitter {
namespace {

constexpr uint64_t kMarkSize = 512;
constexpr uint64_t kShift = 12 * kKiB;

}  // namespace

// Four for each doubling. None is among sampled_pages(), which are filled first.
std::vector<Range> mark_places(uint64_t size) {
  std::vector<Range> places;
  for (uint64_t at = 128 * kKiB; at + kShift + kMarkSize <= size; at += std::bit_floor(at) / 4) {
    if (at != kMiB) places.push_back({at + kShift, kMarkSize});
  }
  return places;
}

Bytes mark_for(Range place) {
  std::string text = fmt::format("Varve has not finished filling this disk. Offset {}.\n", place.offset);
  text.resize(kMarkSize);
  return Bytes(std::move(text));
}

Task<std::vector<Range>> find_marks(Primary& disk) {
  const std::vector<Range> places = mark_places(disk.size());
  const std::vector<uint64_t> sums = co_await disk.checksums(places);
  std::vector<Range> marked;
  for (size_t i = 0; i < places.size(); ++i) {
    if (sums[i] == checksum(mark_for(places[i]))) marked.push_back(places[i]);
  }
  co_return marked;
}

std::optional<uint64_t> find_foreign_byte(ByteView content, uint64_t offset, uint64_t size, bool has_marks) {
  std::vector<uint8_t> expected(content.size());
  for (const Range& place : mark_places(size)) {
    const Range part = place.within({offset, content.size()});
    if (!part.empty())
      copy_bytes(mark_for(place).slice(part.offset - place.offset, part.length),
                 &expected[part.offset - offset]);
  }
  if (std::equal(expected.begin(), expected.end(), content.data())) return std::nullopt;
  for (size_t at = 0; at < content.size(); ++at) {
    if (content[at] != expected[at] && (has_marks || content[at] != 0)) return offset + at;
  }
  return std::nullopt;
}

BytesUnderMarks::BytesUnderMarks(uint64_t size) {
  for (const Range& place : mark_places(size)) places_.add(place);
}

std::vector<Range> BytesUnderMarks::keep(const Record& record) {
  for (const Range& part : places_.parts_in(changed_by(record))) {
    std::vector<uint8_t>& bytes = bytes_[part.offset / kMarkSize * kMarkSize];
    bytes.resize(kMarkSize);
    if (record.kind != RecordKind::kZero)
      copy_bytes(record.payload.slice(part.offset - record.offset, part.length),
                 &bytes[part.offset % kMarkSize]);
    kept_.add(part);
  }
  return places_.gaps_in(changed_by(record));
}

Bytes BytesUnderMarks::read(Range range) const {
  const ByteView bytes = bytes_.at(range.offset / kMarkSize * kMarkSize);
  return Bytes::copy_of(bytes.subspan(range.offset % kMarkSize, range.length));
}

}  // namespace varve::splitter
