#include "node/collect/salvaged_pack.h"

#include <ranges>

#include "base/runtime/offload.h"
#include "base/util/mistakes.h"
#include "stored/format/lz4_record.h"
#include "stored/pack/unsent_pack.h"
#include "stored/timeline/objects.h"
#include "stored/timeline/walk.h"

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

using Writes = std::map<std::pair<Position, Timestamp>, std::vector<SalvagedPack::Wanted>>;
using Oldest = std::map<Address, Position>;  // Of a group's records, on each node that has any.

Task<std::vector<Record>> ask(RpcClient& rpc, Address node, SalvageRequest request) {
  try {
    co_return co_await rpc.call(node, request, 10s, Lane::kBulk);
  } catch (const Error&) {
    co_return std::vector<Record>{};
  }
}

Task<Oldest> find_oldest(const Collector::Parts& parts, const Catalogue& catalogue) {
  Oldest oldest;
  if (catalogue.deleted) co_return oldest;
  const std::vector<Address> nodes = parts.directory.addresses();
  co_await parallel_for(nodes.size(), nodes.size(), [&](size_t i) -> Task<> {
    const auto records = co_await ask(parts.rpc, nodes[i], {.group = catalogue.group.id, .max_bytes = 1});
    if (!records.empty()) oldest[nodes[i]] = records[0].position;
  });
  co_return oldest;
}

Task<Writes> find_writes(Bucket bucket, const Timeline& timeline, const Oldest& oldest,
                         const ObjectSet& packs) {
  if (oldest.empty()) co_return Writes();
  const Mark after{.position = std::ranges::min(oldest | std::views::values) - 1};
  const auto note = [&](Writes& writes, const Changes& changes) {
    auto piece = changes.pieces.begin();
    for (const Change& change : changes.list) {
      uint64_t skip = 0;
      for (const auto end = piece + change.pieces; piece != end; skip += piece++->length) {
        if (packs.contains(piece->pack))
          writes[{change.mark.position, change.mark.time}].push_back({*piece, skip});
      }
    }
  };
  std::vector<Span> spans;
  co_await until_damage(for_each_span(bucket, timeline, after, {}, [&](const Span& span) -> Task<> {
    spans.push_back(span);
    co_return;
  }));
  Writes all;
  co_await parallel_for(spans.size(), kSpansAtOnce, [&](size_t index) -> Task<> {
    Writes of_span;  // It is filled on another thread.
    co_await until_damage(for_each_segment(bucket, segments_between(spans[index], after, {}),
                                           std::bind_front(note, std::ref(of_span))));
    all.merge(of_span);
  });
  co_return all;
}

}  // namespace

Task<ObjectSet> find_salvageable(const Collector::Parts& parts, const std::vector<Catalogue>& catalogues,
                                 ObjectSet packs) {
  std::map<PackId, RangeSet> covered;
  co_await parallel_for(catalogues.size(), kGroupsAtOnce, [&](size_t i) -> Task<> {
    const Oldest oldest = co_await find_oldest(parts, catalogues[i]);
    for (const auto& [write, wanted] :
         co_await find_writes(parts.bucket, catalogues[i].timeline, oldest, packs)) {
      for (const auto& [piece, skip] : wanted) covered[piece.pack].add({piece.offset, piece.length});
    }
  });
  const auto drop_uncovered = [&](std::vector<Piece> pieces, Timestamp) -> Task<> {
    for (const Piece& piece : pieces) {
      const auto found = covered.find(piece.pack);
      if (found != covered.end() && !found->second.contains({piece.offset, piece.length}))
        covered.erase(found);
    }
    co_await yield();
  };
  for (const Catalogue& catalogue : catalogues) {
    if (covered.empty()) break;
    co_await until_damage(walk_timeline(parts.bucket, catalogue.timeline,
                                        {.pieces = drop_uncovered, .lost = [](const Loss&) {}}));
  }
  ObjectSet salvageable;
  for (const PackId pack : covered | std::views::keys) salvageable.add(pack);
  co_return salvageable;
}

Task<> SalvagedPack::gather(const std::vector<Catalogue>& catalogues) {
  co_await parallel_for(catalogues.size(), kGroupsAtOnce,
                        [&](size_t i) { return gather_group(catalogues[i]); });
}

Task<bool> SalvagedPack::take_up(const std::vector<Catalogue>& catalogues) {
  const std::vector<Range> had = std::exchange(known_, {}).parts_in({0, end_});
  co_await gather(catalogues);
  co_return known_.parts_in({0, end_}) == had;
}

Task<> SalvagedPack::gather_group(const Catalogue& catalogue) {
  const GroupId group = catalogue.group.id;
  const Oldest oldest = co_await find_oldest(parts_, catalogue);
  ObjectSet own;
  own.add(pack_);
  Writes wanted = co_await find_writes(parts_.bucket, catalogue.timeline, oldest, own);
  for (const Address& node : oldest | std::views::keys) {
    for (auto next = wanted.begin(); next != wanted.end();) {
      std::vector<Record> records = co_await ask(parts_.rpc, node, {group, next->first.first, 8 * kMiB});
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

bool SalvagedPack::take(const Record& record, const std::vector<Wanted>& wanted) {
  for (const auto& [piece, skip] : wanted) {
    if (skip + piece.length > record.payload.size()) return false;
    const Bytes bytes = Bytes::copy_of(record.payload.slice(skip, piece.length));
    if (piece_checksum(bytes) != piece.checksum) return false;
    if (found_[piece.offset].size() < bytes.size()) found_[piece.offset] = bytes;
    pieces_.insert(piece);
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
  Chain object = assemble_pack(parts_.bucket.key, sealed, has_holes() ? bytes() : 0);
  read_back(object);
  return object;
}

void SalvagedPack::read_back(const Chain& object) const try {
  const UnsentPack made(parts_.bucket.key, pack_, object);
  const auto by_frame = made.sort_by_frame({pieces_.begin(), pieces_.end()});
  for (size_t frame = 0; frame < by_frame.size(); ++frame) made.require_pieces(frame, by_frame[frame]);
} catch (const Error& error) {
  throw report_mistake(fmt::format("a rebuilt pack does not read back: {}", error.what()));
}

}  // namespace varve
