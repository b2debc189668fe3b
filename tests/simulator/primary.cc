#include "simulator/primary.h"

#include <algorithm>

namespace varve::sim {
namespace {

constexpr uint64_t kSector = 512;
constexpr uint64_t kBlock = 4 * kKiB;

void edit(Image& image, const Record& record, Range part) {
  if (record.kind == RecordKind::kResize) return image.resize(record.length);
  part = part.within({record.offset, record.length}).within({0, image.size()});
  if (part.empty()) return;
  if (record.kind == RecordKind::kZero) {
    std::fill_n(image.data() + part.offset, part.length, 0);
  } else {
    std::copy_n(record.payload.data() + (part.offset - record.offset), part.length,
                image.data() + part.offset);
  }
}

}  // namespace

Task<Bytes> FilePrimary::read(uint64_t offset, size_t length) {
  co_await take_time();
  if (offset + length > size()) throw Error(ErrorCode::kFailed, "a read goes past the end of the primary");
  const Bytes content = Bytes::copy_of(ByteView(cached_).subspan(offset, length));
  co_await take_time();
  co_return content;
}

Task<std::vector<nbd::Extent>> FilePrimary::extents(Range range, size_t at_most) {
  const Bytes content = co_await read(range.offset, range.length);
  std::vector<nbd::Extent> extents;
  for (uint64_t at = 0; at < content.size(); at += kBlock) {
    const Bytes block = content.slice(at, std::min(kBlock, content.size() - at));
    if (extents.empty() || extents.back().is_hole != is_all_zero(block))
      extents.push_back({0, is_all_zero(block)});
    extents.back().length += block.size();
  }
  extents.resize(std::min(extents.size(), at_most));
  co_return extents;
}

Task<> FilePrimary::apply(std::vector<splitter::Edit> edits) {
  for (splitter::Edit& next : edits) {
    if (world_.chance(0.3)) co_await take_time();
    edit(cached_, next.record, {0, size()});
    modified_ = std::max(runtime().wall_time(), modified_ + 1ns);
    unsynced_.push_back(std::move(next.record));
  }
  co_await take_time();
}

Task<> FilePrimary::sync(bool with_stamp) {
  const uint64_t covered = synced_ + unsynced_.size();
  const Timestamp modified = modified_;
  co_await sleep_for(world_.between({}, latency_));
  for (; synced_ < covered; ++synced_) {
    edit(durable_, unsynced_.front(), {0, durable_.size()});
    unsynced_.pop_front();
  }
  if (with_stamp) durably_modified_ = modified;
}

void FilePrimary::power_cut() {
  const double kept = static_cast<double>(world_.below(5)) / 4;
  for (const Record& record : unsynced_) {
    if (record.kind == RecordKind::kResize) {
      if (world_.chance(kept)) edit(durable_, record, {});
      continue;
    }
    for (uint64_t at = record.offset / kSector * kSector; at < record.offset + record.length; at += kSector) {
      if (world_.chance(kept)) edit(durable_, record, {at, kSector});
    }
  }
  synced_ += std::exchange(unsynced_, {}).size();
  cached_ = durable_;
  if (world_.chance(0.5)) modified_ = durably_modified_;
  durably_modified_ = modified_;
}

}  // namespace varve::sim
