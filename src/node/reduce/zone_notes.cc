#include "node/reduce/zone_notes.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <ranges>

#include "node/reduce/mark_table.h"

namespace varve {
namespace {

namespace endian = boost::endian;

// Then come the frames and the marks.
struct PageHead {
  endian::little_uint64_t checksum;
  endian::little_uint64_t number;
  endian::little_uint16_t kind;
  endian::little_uint16_t frames;
  endian::little_uint16_t marks;
};

struct FrameNote {
  endian::little_uint64_t writer;
  endian::little_uint32_t serial;
  uint8_t frame;
};

struct MarkNote {
  endian::little_uint48_t key;
  endian::little_uint16_t place;  // Twice the offset in kSliceAlignment, and one for a page.
  endian::little_uint8_t size;
};

constexpr size_t kMostFrames = 32;
constexpr int kIgnoredBits = 16;

}  // namespace

Bytes ZoneNotes::to_page(uint64_t seed) const {
  Buffer page(kPage);
  std::ranges::fill(page.span(), 0);
  PageHead head{0, number, kind, 0, 0};
  size_t size = sizeof head;
  const auto put = [&](const auto& note, auto& count) {
    if (size + sizeof note > kPage) return;
    std::memcpy(page.data() + std::exchange(size, size + sizeof note), &note, sizeof note);
    ++count;
  };
  for (const FrameId id : std::views::take(frames, kMostFrames))
    put(FrameNote{id.pack.writer, id.pack.serial, id.frame}, head.frames);
  // Every slice gets its first mark before any gets its second.
  std::vector<std::pair<size_t, size_t>> turns;
  for (size_t i = 0; i < marks.size(); ++i)
    turns.emplace_back(i > 0 && marks[i - 1].offset == marks[i].offset ? turns.back().first + 1 : 0, i);
  if (size + marks.size() * sizeof(MarkNote) > kPage) std::ranges::sort(turns);
  for (const auto& [turn, index] : turns) {
    const SliceMark& mark = marks[index];
    put(MarkNote{mark.key >> kIgnoredBits,
                 static_cast<uint16_t>(mark.offset / kSliceAlignment * 2 + (mark.is_page ? 1 : 0)),
                 MarkTable::size_in_units(mark.size)},
        head.marks);
  }
  std::memcpy(page.data(), &head, sizeof head);
  head.checksum = checksum(page.span().subspan(sizeof head.checksum), seed);
  std::memcpy(page.data(), &head, sizeof head);
  return page.share();
}

std::optional<ZoneNotes> ZoneNotes::from_page(ByteView page, uint64_t seed) {
  if (page.size() < kPage) return std::nullopt;
  ByteView rest = page.first(kPage);
  const auto take = [&](auto& note) {
    if (rest.size() < sizeof note) return false;
    std::memcpy(&note, std::exchange(rest, rest.subspan(sizeof note)).data(), sizeof note);
    return true;
  };
  PageHead head{};
  take(head);
  if (head.checksum != checksum(page.first(kPage).subspan(sizeof head.checksum), seed)) return std::nullopt;
  ZoneNotes notes{head.number, head.kind};
  FrameNote frame{};
  for (size_t i = 0; i < head.frames && take(frame); ++i)
    notes.frames.insert({{frame.writer, frame.serial}, frame.frame});
  MarkNote mark{};
  for (size_t i = 0; i < head.marks && take(mark); ++i) {
    notes.marks.push_back({uint64_t{mark.key} << kIgnoredBits,
                           static_cast<uint32_t>(mark.place / 2 * kSliceAlignment),
                           static_cast<uint32_t>(mark.size * MarkTable::kSizeUnit), mark.place % 2 != 0});
  }
  return notes;
}

}  // namespace varve
