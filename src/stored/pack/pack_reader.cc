#include "stored/pack/pack_reader.h"

#include <numeric>

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "stored/pack/other_versions.h"
#include "stored/pack/read_parts.h"

namespace varve {
namespace {

constexpr size_t kStreamBatches = 4;
constexpr size_t kParallelDeliveries = 16;

}  // namespace

PackReader::PackReader(ObjectStore& store, const Key& key, size_t memory, Urgency urgency)
    : memory_(memory), frames_(std::make_unique<FrameSource>(Bucket{store, key}, memory, urgency)) {}

PackReader::~PackReader() = default;

Task<std::vector<Bytes>> PackReader::read(std::span<const Piece> pieces) {
  std::vector<PiecePart> parts;
  parts.reserve(pieces.size());
  for (const Piece& piece : pieces) parts.push_back({piece, 0, piece.length});
  co_return co_await read(parts, Fetching::kWholeFrames);
}

Task<std::vector<Bytes>> PackReader::read(std::span<const PiecePart> parts, Fetching how) {
  std::exception_ptr damage;
  Blame blame;
  try {
    co_return co_await read_parts(*frames_, parts, how);
  } catch (const PackError& error) {
    damage = std::current_exception();
    blame = Blame(error);
  }
  auto contents = co_await read_from_other_versions(*frames_, memory_ / 4, parts, how, blame);
  if (!contents) std::rethrow_exception(damage);
  co_return *std::move(contents);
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

Task<std::shared_ptr<const PackTail>> PackReader::tail(PackId pack) { return frames_->tail(pack); }

Task<std::shared_ptr<const BlockSums>> PackReader::block_sums(PackId pack) {
  return frames_->block_sums(pack);
}

std::optional<FrameScratch>& PackReader::scratch() { return frames_->scratch(); }

Task<bool> PackReader::keep_in_scratch(PackRange frame) { return frames_->keep_in_scratch(frame); }

Task<Prefetched> PackReader::prefetch(std::span<const Piece> pieces) { return frames_->prefetch(pieces); }

}  // namespace varve
