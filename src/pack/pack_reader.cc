#include "pack/pack_reader.h"

#include <cstring>
#include <numeric>

#include "base/offload.h"
#include "pack/gather.h"

namespace varve {
namespace {

constexpr size_t kParallelPacks = 256;
constexpr size_t kStreamBatches = 4;
constexpr size_t kPiecesInCheck = 256;
constexpr size_t kParallelChecks = 8;
constexpr size_t kParallelDeliveries = 16;

void check(const Piece& piece, Buffer& content) {
  if (piece.is_zeros()) {
    std::memset(content.data(), 0, content.size());
  } else if (piece_checksum(content.span()) != piece.checksum) {
    throw PackError(piece.pack,
                    fmt::format("{} bytes at {} fail their checksum", piece.length, piece.offset));
  }
}

}  // namespace

PackReader::PackReader(ObjectStore& store, const Key& key, size_t memory, Urgency urgency)
    : memory_(memory), frames_(std::make_unique<FrameSource>(Bucket{store, key}, memory, urgency)) {}

PackReader::~PackReader() = default;

Task<std::vector<Bytes>> PackReader::read(std::span<const Piece> pieces) {
  std::vector<Buffer> contents;
  contents.reserve(pieces.size());
  std::map<PackId, std::vector<size_t>> by_pack;
  for (const Piece& piece : pieces) {
    if (!piece.is_zeros()) {
      if (piece.length > kMaxFrameLength) throw PackError(piece.pack, "a piece is longer than any frame");
      by_pack[piece.pack].push_back(contents.size());
    }
    contents.emplace_back(piece.length);
  }

  Gather gather(*frames_);
  const std::vector<std::pair<PackId, std::vector<size_t>>> packs(by_pack.begin(), by_pack.end());
  co_await parallel_for(packs.size(), kParallelPacks, [&](size_t next) -> Task<> {
    const auto& [pack, indexes] = packs[next];
    const auto tail = co_await frames_->tail(pack);
    std::map<PackRange, std::vector<Gather::Fragment>> by_frame;
    for (const size_t index : indexes) {
      const Piece& piece = pieces[index];
      const auto frames = tail->directory.frames_of({pack, piece.offset, piece.length});
      if (frames.size() != 1) throw PackError(pack, "a piece does not lie in one frame");
      const PackRange frame = frames.front().content;
      by_frame[frame].push_back(
          {contents[index].data(), static_cast<uint32_t>(piece.offset - frame.offset), piece.length});
    }
    for (auto& [frame, fragments] : by_frame) gather.add(frame, std::move(fragments));
  });
  co_await gather.finish();

  std::vector<Bytes> results(pieces.size());
  co_await parallel_for((pieces.size() + kPiecesInCheck - 1) / kPiecesInCheck, kParallelChecks,
                        [&](size_t part) {
                          return offload(Pool::kCompute, [&, part] {
                            for (size_t i = part * kPiecesInCheck;
                                 i < std::min(pieces.size(), (part + 1) * kPiecesInCheck); ++i) {
                              check(pieces[i], contents[i]);
                              results[i] = contents[i].share();
                            }
                          });
                        });
  co_return results;
}

Task<> PackReader::stream(std::span<const Piece> pieces, std::function<Task<>(size_t, Bytes)> deliver) {
  std::vector<size_t> order(pieces.size());
  std::vector<size_t> cuts{0};
  co_await offload(Pool::kCompute, [&] {
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](size_t index) -> const Piece& { return pieces[index]; });
    for (size_t i = 0, size = 0; i < order.size(); ++i) {
      size += pieces[order[i]].length + sizeof(Piece) + sizeof(Bytes);
      if (size < memory_ / 4 / kStreamBatches && i + 1 < order.size()) continue;
      cuts.push_back(i + 1);
      size = 0;
    }
  });
  co_await parallel_for(cuts.size() - 1, kStreamBatches, [&](size_t cut) -> Task<> {
    const auto indexes = std::span(order).subspan(cuts[cut], cuts[cut + 1] - cuts[cut]);
    std::vector<Piece> batch;
    batch.reserve(indexes.size());
    for (const size_t index : indexes) batch.push_back(pieces[index]);
    std::vector<Bytes> contents = co_await read(batch);
    co_await parallel_for(batch.size(), kParallelDeliveries,
                          [&](size_t i) { return deliver(indexes[i], std::move(contents[i])); });
  });
}

Task<std::shared_ptr<const PackDirectory>> PackReader::directory(PackId pack) {
  const auto tail = co_await frames_->tail(pack);
  co_return std::shared_ptr<const PackDirectory>(tail, &tail->directory);
}

std::optional<FrameShelf>& PackReader::shelf() { return frames_->shelf(); }

Task<Prefetched> PackReader::prefetch(std::span<const Piece> pieces) { return frames_->prefetch(pieces); }

}  // namespace varve
