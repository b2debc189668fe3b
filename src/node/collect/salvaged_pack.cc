#include "node/collect/salvaged_pack.h"

#include <ranges>

#include "base/runtime/offload.h"
#include "stored/format/lz4_record.h"
#include "stored/pack/pack_file.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 4;
constexpr uint64_t kUsualFrame = 8 * kMiB;
constexpr int kCompressionLevel = 3;
constexpr size_t kSpansAtOnce = 8;

Task<> until_damage(Task<> reading) {
  try {
    co_await reading;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
}

}  // namespace

Task<> SalvagedPack::gather(const std::vector<Catalogue>& catalogues) {
  co_await parallel_for(catalogues.size(), kGroupsAtOnce,
                        [&](size_t i) { return gather_group(catalogues[i]); });
}

Task<std::vector<Record>> SalvagedPack::ask(Address node, SalvageRequest request) {
  try {
    co_return co_await parts_.rpc.call(node, request, 10s, Lane::kBulk);
  } catch (const Error&) {
    co_return std::vector<Record>{};
  }
}

Task<> SalvagedPack::gather_group(const Catalogue& catalogue) {
  if (catalogue.deleted) co_return;
  const GroupId group = catalogue.group.id;
  std::map<Address, Position> oldest;
  co_await parallel_for(nodes_.size(), nodes_.size(), [&](size_t i) -> Task<> {
    const auto records = co_await ask(nodes_[i], {.group = group, .max_bytes = 1});
    if (!records.empty()) oldest[nodes_[i]] = records[0].position;
  });
  if (oldest.empty()) co_return;
  const Position first = std::ranges::min(oldest | std::views::values);
  auto wanted = co_await find_writes(catalogue.timeline, {.position = first - 1});
  for (const Address& node : oldest | std::views::keys) {
    for (auto next = wanted.begin(); next != wanted.end();) {
      std::vector<Record> records = co_await ask(node, {group, next->first.first, 8 * kMiB});
      if (records.empty()) break;
      co_await offload(Pool::kCompute, [&] {
        std::erase_if(records, [](Record& record) { return !expand_payload(record); });
      });
      const Position last = records.empty() ? next->first.first : records.back().position;
      for (const Record& record : records) {
        const auto write = wanted.find({record.position, record.time});
        if (write != wanted.end() && take(record, write->second)) wanted.erase(write);
      }
      next = wanted.upper_bound({last, Timestamp::max()});
    }
  }
}

Task<SalvagedPack::Writes> SalvagedPack::find_writes(const Timeline& timeline, Mark after) {
  const auto note = [&](Writes& writes, const Changes& changes) {
    auto piece = changes.pieces.begin();
    for (const Change& change : changes.list) {
      uint64_t skip = 0;
      for (const auto end = piece + change.pieces; piece != end; skip += piece++->length) {
        if (piece->pack == pack_) writes[{change.mark.position, change.mark.time}].push_back({*piece, skip});
      }
    }
  };
  std::vector<Span> spans;
  co_await until_damage(for_each_span(parts_.bucket, timeline, after, {}, [&](const Span& span) -> Task<> {
    spans.push_back(span);
    co_return;
  }));
  Writes all;
  co_await parallel_for(spans.size(), kSpansAtOnce, [&](size_t index) -> Task<> {
    Writes of_span;  // It is filled on another thread.
    co_await until_damage(for_each_segment(parts_.bucket, segments_between(spans[index], after, {}),
                                           std::bind_front(note, std::ref(of_span))));
    all.merge(of_span);
  });
  co_return all;
}

bool SalvagedPack::take(const Record& record, const std::vector<Wanted>& wanted) {
  for (const auto& [piece, skip] : wanted) {
    if (skip + piece.length > record.payload.size()) return false;
    const Bytes bytes = Bytes::copy_of(record.payload.slice(skip, piece.length));
    if (piece_checksum(bytes) != piece.checksum) return false;
    if (found_[piece.offset].size() < bytes.size()) found_[piece.offset] = bytes;
    known_.add({piece.offset, piece.length});
    end_ = std::max(end_, piece.offset + piece.length);
  }
  return true;
}

uint64_t SalvagedPack::bytes() const {
  uint64_t bytes = 0;
  for (const Range part : known_.parts_in({0, end_})) bytes += part.length;
  return bytes;
}

void SalvagedPack::keep_frame(PackRange frame) {
  frame_ends_[frame.offset] = frame.end();
  end_ = std::max(end_, frame.end());
}

std::vector<PackRange> SalvagedPack::cut_frames() const {
  const uint64_t end = end_;
  std::vector<PackRange> frames;
  for (uint64_t start = 0; start < end; start = frames.back().end()) {
    const auto kept = frame_ends_.lower_bound(start);
    const auto piece = found_.lower_bound(start + kUsualFrame);
    uint64_t until = piece == found_.end() ? end : piece->first;
    if (kept != frame_ends_.end()) until = kept->first == start ? kept->second : std::min(until, kept->first);
    frames.push_back({pack_, start, until - start});
  }
  return frames;
}

std::optional<Chain> SalvagedPack::assemble() const {
  const std::vector<PackRange> frames = cut_frames();
  if (frames.size() > kMaxFramesInPack) return std::nullopt;
  std::vector<SealedFrame> sealed;
  for (const PackRange& range : frames) {
    if (range.length > kMaxFrameLength) return std::nullopt;
    std::vector<uint8_t> content(range.length);
    for (auto piece = found_.lower_bound(range.offset); piece != found_.lower_bound(range.end()); ++piece) {
      if (piece->first + piece->second.size() > range.end()) return std::nullopt;
      copy_bytes(piece->second.view(), &content[piece->first - range.offset]);
    }
    const Frame frame{.steps = {{.length = static_cast<uint32_t>(range.length)}}, .literals = content};
    sealed.push_back({range, {}, seal_frame(parts_.bucket.key, range, frame, kCompressionLevel)});
  }
  return assemble_pack(parts_.bucket.key, sealed, has_holes() ? bytes() : 0);
}

}  // namespace varve
