#include "history/standby/redo.h"

#include <boost/endian/conversion.hpp>

#include "base/runtime/offload.h"
#include "base/util/codec.h"
#include "base/util/sealed.h"

namespace varve::standby {
namespace {

constexpr SealedKind kBatchKind{"varve standby redo", 1};
constexpr size_t kHeader = sizeof(uint64_t);

std::span<const Filled> writes_to(VolumeId volume, const RedoBatch& batch) {
  return std::ranges::equal_range(batch.writes, volume, {},
                                  [](const Filled& part) { return part.spot.volume; });
}

}  // namespace

std::vector<Range> RedoBatch::written_in(VolumeId volume) const {
  std::vector<Range> ranges;
  for (const auto& [spot, content] : writes_to(volume, *this)) {
    if (ranges.empty() || ranges.back().end() != spot.offset) ranges.push_back({spot.offset, 0});
    ranges.back().length += content.size();
  }
  return ranges;
}

std::vector<Range> RedoBatch::changed_in(VolumeId volume) const {
  std::vector<Range> ranges = written_in(volume);
  for (const auto& [id, range] : zeros) {
    if (id == volume) ranges.push_back(range);
  }
  return ranges;
}

Task<> BatchTarget::expect_scattered(Extents runs) {
  if (lay_out) co_await lay_out(std::move(runs));
}

Task<> BatchTarget::write(std::vector<Filled> parts) {
  co_await offload(Pool::kCompute, [&] { std::ranges::sort(parts, {}, &Filled::spot); });
  co_await use({.writes = std::move(parts)});
}

Task<> BatchTarget::zero(Extents holes) {
  RedoBatch batch;
  for (const Extent& hole : holes) batch.zeros.emplace_back(hole.volume, Range{hole.offset, hole.length});
  co_await use(std::move(batch));
}

RedoBatch decode_batch(const Bytes& encoded, const Shapes& volumes) {
  const auto check = [&](VolumeId id, Range range) {
    const auto volume = volumes.find(id);
    if (volume == volumes.end() || range.offset > volume->second.size ||
        range.length > volume->second.size - range.offset)
      throw Error(ErrorCode::kDamaged, "the redo file has a write outside the volumes");
  };
  auto batch = decode<RedoBatch>(encoded);
  for (const auto& [volume, range] : batch.zeros) check(volume, range);
  for (const auto& [spot, content] : batch.writes) check(spot.volume, {spot.offset, content.size()});
  return batch;
}

Task<> write_part(const RedoBatch& batch, VolumeId volume, StandbyDisk& disk) {
  for (const auto& [id, range] : batch.zeros) {
    if (id == volume) co_await disk.zero(range);
  }
  const std::span<const Filled> parts = writes_to(volume, batch);
  if (!parts.empty()) co_await disk.write(parts);
}

Task<> write_batch(const RedoBatch& batch, const OpenDisks& disks) {
  for (const auto& [volume, disk] : disks) co_await write_part(batch, volume, *disk);
}

Task<> Redo::append(RedoBatch batch) {
  const Bytes sealed = co_await offload(Pool::kCompute, [&] { return kBatchKind.seal(encode(batch)); });
  std::vector<uint8_t> header(kHeader);
  boost::endian::store_little_u64(header.data(), sealed.size());
  Chain record{Bytes(std::move(header)), sealed};
  co_await file_.write(std::exchange(length_, length_ + kHeader + sealed.size()), std::move(record));
}

Task<> Redo::for_each(const Shapes& volumes, std::function<Task<>(const RedoBatch&)> use) const {
  uint64_t at = 0;
  const auto take = [&](uint64_t length) -> Task<Bytes> {
    if (length > std::min(length_, file_.size()) - at)
      throw Error(ErrorCode::kDamaged, "the redo file is cut short");
    co_return co_await file_.read(std::exchange(at, at + length), length);
  };
  while (at < length_) {
    const Bytes header = co_await take(kHeader);
    const Bytes sealed = co_await take(boost::endian::load_little_u64(header.data()));
    const RedoBatch batch =
        co_await offload(Pool::kCompute, [&] { return decode_batch(kBatchKind.open(sealed), volumes); });
    co_await use(batch);
  }
}

}  // namespace varve::standby
