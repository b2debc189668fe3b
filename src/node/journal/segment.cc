#include "node/journal/segment.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <ranges>

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "node/journal/fixed.h"

namespace varve::journal {
namespace {

constexpr std::string_view kPrefix = "journal-";

// Reading across other streams' records is cheaper than another request, up to this much.
constexpr uint64_t kMaxSkip = 32 * kKiB;
constexpr uint64_t kMaxReadSize = ReadPace::kUsualBytes;
constexpr size_t kReadsInFlight = 16;

struct TableHead {
  uint64_t length = 0;
  std::vector<Stretch> stretches;
};

std::string batches_name(uint32_t number) { return fmt::format("{}{:06}.segment", kPrefix, number); }
std::string table_name(uint32_t number) { return fmt::format("{}{:06}.table", kPrefix, number); }

uint64_t end_of(Place place) { return uint64_t{place.offset} + place.size; }

// The places that each read will cover, as ranges of indexes.
std::vector<std::pair<size_t, size_t>> plan_reads(const std::vector<Place>& places, size_t max_bytes) {
  std::vector<std::pair<size_t, size_t>> reads;
  uint64_t bytes = 0;
  for (size_t i = 0; i < places.size() && (i == 0 || bytes < max_bytes); ++i) {
    if (i == 0 || places[i].offset - end_of(places[i - 1]) > kMaxSkip ||
        end_of(places[i]) - places[reads.back().first].offset > kMaxReadSize) {
      reads.emplace_back(i, i);
    }
    ++reads.back().second;
    bytes += places[i].size;
  }
  return reads;
}

// Cuts a read that begins at the first of `places` into their bytes. A slice keeps its whole buffer alive, so
// they are copied together unless they are most of it. A small read's buffer has whole blocks.
void cut_out(const Bytes& read, std::span<const Place> places, std::span<Bytes> entries) {
  size_t size = 0;
  for (size_t i = 0; i < places.size(); ++i) {
    const size_t skip = std::min<size_t>(places[i].offset - places.front().offset, read.size());
    entries[i] = read.slice(skip, std::min<size_t>(places[i].size, read.size() - skip));
    size += entries[i].size();
  }
  if (size >= read.size() / 4 * 3 && size >= kMaxSkip) return;
  Buffer dense(size);
  for (size_t at = 0; Bytes & entry : entries) {
    copy_bytes(entry, dense.data() + at);
    entry = dense.share(at, entry.size());
    at += entry.size();
  }
}

}  // namespace

Task<SegmentFiles> SegmentFiles::open(Disk& disk, uint32_t number) {
  auto batches = co_await disk.open(batches_name(number));
  auto table = co_await disk.open(table_name(number));
  co_return SegmentFiles{number, std::move(batches), std::move(table)};
}

Task<> SegmentFiles::remove(Disk& disk, uint32_t number) {
  co_await disk.remove(table_name(number));
  co_await disk.remove(batches_name(number));
}

std::optional<uint32_t> SegmentFiles::number_of(std::string_view name) {
  uint32_t number = 0;
  if (name.starts_with(kPrefix)) std::from_chars(name.begin() + kPrefix.size(), name.end(), number);
  return name == batches_name(number) ? std::optional(number) : std::nullopt;
}

void Segment::add(const Label& label, Place place) {
  const auto [slot, is_new] = growing_.try_emplace(label.stream);
  if (is_new || stretches_[slot->second].last + 1 != label.position) {
    slot->second = stretches_.size();
    stretches_.push_back({.stream = label.stream, .first = label.position});
    places_.emplace_back();
    sizes_.emplace_back();
  }
  Stretch& stretch = stretches_[slot->second];
  stretch.last = label.position;
  if (label.is_snapshot) stretch.last_snapshot = label.position;
  places_[slot->second].push_back(place);
  sizes_[slot->second] += place.size;
}

Task<std::vector<uint64_t>> Segment::measure() {
  std::vector<uint64_t> sizes;
  while (sizes_.size() != stretches_.size() && sizes.size() < stretches_.size()) {
    const Stretch stretch = stretches_[sizes.size()];
    uint64_t size = 0;
    for (const Place place : co_await locate(stretch.stream, stretch.first, stretch.last)) size += place.size;
    sizes.push_back(size);
  }
  if (sizes_.size() != stretches_.size())
    sizes_ = std::move(sizes);  // Unless the table was rebuilt meanwhile.
  co_return sizes_;
}

void Segment::seal(uint64_t length) {
  info_.sealed = true;
  info_.length = length;
  growing_.clear();
}

Task<bool> Segment::load_table() {
  const auto content = co_await read_wrapped(*files_.table, 0, info_.salt);
  if (!content) co_return false;
  auto head = decode<TableHead>(*content);
  seal(head.length);
  if (file().size() < head.length) co_return false;
  stretches_ = std::move(head.stretches);
  places_begin_ = kEnvelopeOverhead + content->size();
  table_tried_ = true;
  co_return true;
}

Task<> Segment::save_table() {
  table_tried_ = true;
  Chain content(1);
  uint64_t size = 0;
  for (size_t i = 0; i < stretches_.size(); ++i) {
    const ByteView places(reinterpret_cast<const uint8_t*>(places_[i].data()),
                          places_[i].size() * sizeof(Place));
    stretches_[i].places_at = size;
    // The seed ties the places to their stretch, since a rebuilt table may lie over an older one.
    size += content.emplace_back(wrap(places, checksum(encode(stretches_[i]), info_.salt))).size();
  }
  content.front() = wrap(encode(TableHead{info_.length, stretches_}), info_.salt);
  places_begin_ = content.front().size();
  if (files_.table->size() < places_begin_ + size) co_await files_.table->resize(places_begin_ + size);
  co_await files_.table->write_synced(0, std::move(content));
  places_ = {};
  stretches_.shrink_to_fit();
}

Task<std::vector<FoundBatch>> Segment::scan() const {
  const Bytes content = co_await file().read(0, info_.sealed ? info_.length : file().size());
  co_return co_await offload(Pool::kBlocking, [&] { return find_batches(info_.salt, content); });
}

Task<> Segment::rebuild_table() {
  const auto batches = co_await scan();
  if (!places_.empty()) co_return;  // Another reader has done it.
  spdlog::warn("the table of journal segment {} is damaged: rebuilding it", info_.file);
  stretches_.clear();
  sizes_.clear();
  for (const FoundBatch& batch : batches) {
    for (const auto& [label, place] : batch.intact) add(label, place);
  }
  growing_.clear();
}

Task<std::vector<Place>> Segment::locate(StreamId stream, Position first, Position last) {
  const auto found = std::find_if(stretches_.rbegin(), stretches_.rend(), [&](const Stretch& stretch) {
    return stretch.stream == stream && stretch.first <= first && first <= stretch.last;
  });
  if (found == stretches_.rend()) co_return {};
  const Stretch stretch = *found;
  const uint64_t skipped = first - stretch.first;
  std::vector<Place> places(std::min(last, stretch.last) - first + 1);
  if (!places_.empty()) {
    std::copy_n(places_[stretches_.rend() - found - 1].data() + skipped, places.size(), places.data());
    co_return places;
  }
  std::optional<Bytes> stored;
  try {
    stored = co_await read_wrapped(*files_.table, places_begin_ + stretch.places_at,
                                   checksum(encode(stretch), info_.salt));
  } catch (const Error&) {  // It is only a hint, and the batches may be readable.
  }
  if (!stored) {
    co_await rebuild_table();
    co_return co_await locate(stream, first, last);
  }
  const Bytes wanted = stored->slice(skipped * sizeof(Place), places.size() * sizeof(Place));
  std::memcpy(places.data(), wanted.data(), wanted.size());
  co_return places;
}

// How far the stretch that has `first` may be read, before a later one replaces it.
Position Segment::last_unreplaced(StreamId stream, Position first) const {
  Position last{UINT64_MAX};
  for (const Stretch& stretch : std::views::reverse(stretches_)) {
    if (stretch.stream != stream || stretch.last < first) continue;
    if (stretch.first <= first) break;
    last = std::min(last, stretch.first - 1);
  }
  return last;
}

Task<bool> Segment::has_appended(StreamId stream, Position position) {
  const std::vector<Place> places = co_await locate(stream, position, position);
  if (places.empty()) co_return false;
  const Place place = places.front();
  const auto label = parse_label(info_.salt, place.offset, co_await file().read(place.offset, place.size));
  co_return label.has_value() && !label->is_filled_in;
}

Task<std::vector<Record>> Segment::read(StreamId stream, Position first, Position last, size_t max_bytes,
                                        ReadPace& pace) {
  const std::vector<Place> places =
      co_await locate(stream, first, std::min(last, last_unreplaced(stream, first)));
  const auto reads = plan_reads(places, max_bytes);
  std::vector<Bytes> entries(reads.empty() ? 0 : reads.back().second);
  co_await parallel_for(reads.size(), kReadsInFlight, [&](size_t i) -> Task<> {
    const auto [begin, end] = reads[i];
    const uint64_t offset = places[begin].offset;
    const uint64_t size = end_of(places[end - 1]) - offset;
    const auto room = co_await pace.admit(size);
    const Bytes content = co_await file().read(offset, size);
    cut_out(content, std::span(places).subspan(begin, end - begin),
            std::span(entries).subspan(begin, end - begin));
  });
  co_return co_await offload(Pool::kBrief, [&] {
    std::vector<Record> records;
    for (size_t i = 0; i < entries.size(); ++i) {
      auto record = parse_record(info_.salt, places[i].offset, entries[i], stream, first + i);
      if (!record) break;
      records.push_back(std::move(*record));
    }
    return records;
  });
}

}  // namespace varve::journal
