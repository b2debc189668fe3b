#include "node/collect/dispensable.h"

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "history/reading_store.h"
#include "node/collect/taint.h"
#include "stored/pack/pack_reader.h"
#include "stored/timeline/walk.h"

namespace varve {
namespace {

constexpr size_t kTimelinesAtOnce = 4;
constexpr size_t kPacksAtOnce = 64;
// A walk names about one pack at a time, and each would cost its own round trips.
constexpr size_t kPiecesInRead = 100'000;

class StoreWithout : public ReadingStore {
 public:
  StoreWithout(ObjectStore& store, const ObjectSet& packs) : store_(store), packs_(packs) {}

 private:
  Task<std::optional<Bytes>> read(ReadObjectRequest request) override {
    const auto pack = parse_pack_key(request.key.substr(0, request.key.find('.')));
    if (pack && packs_.contains(*pack)) co_return std::nullopt;
    co_return co_await read_object(store_, std::move(request));
  }

  ObjectStore& store_;
  const ObjectSet& packs_;
};

Task<std::vector<Piece>> keep_tainted(Taint& taint, std::vector<Piece> pieces) {
  std::vector<std::span<const Piece>> by_pack;
  co_await offload(Pool::kCompute, [&] {
    std::ranges::sort(pieces);
    pieces.erase(std::ranges::unique(pieces).begin(), pieces.end());
    for (auto first = pieces.begin(); first != pieces.end();) {
      const auto end = std::ranges::upper_bound(first, pieces.end(), first->pack, {}, &Piece::pack);
      by_pack.emplace_back(std::exchange(first, end), end);
    }
  });
  std::vector<Piece> tainted;
  co_await parallel_for(by_pack.size(), kPacksAtOnce, [&](size_t index) -> Task<> {
    for (const Piece& piece : by_pack[index]) {
      if (co_await taint.touches({piece.pack, piece.offset, piece.length})) tainted.push_back(piece);
    }
    co_await yield();
  });
  co_return tainted;
}

}  // namespace

Task<bool> are_dispensable(Bucket bucket, size_t memory, std::vector<Timeline> timelines, ObjectSet packs) {
  StoreWithout store(bucket.store, packs);
  PackReader reader(store, bucket.key, memory, Urgency::kBackground);
  FrameSource frames(bucket, memory / 2, Urgency::kBackground);  // It only fills its small cache of tails.
  std::set<PackId> listed;
  for (const uint64_t writer : packs.writers()) {
    for (const PackId pack : packs.of_writer(writer)) listed.insert(pack);
  }
  Taint taint(frames, std::move(listed), {}, Taint::Unreadable::kMayTouch);
  std::vector<Piece> gathered;
  const auto read = [&]() -> Task<> {
    const std::vector<Piece> doubted = co_await keep_tainted(taint, std::exchange(gathered, {}));
    co_await reader.stream(doubted, [](size_t, Bytes) -> Task<> { co_return; });
  };
  const auto gather = [&](std::vector<Piece> pieces, Timestamp) -> Task<> {
    gathered.insert(gathered.end(), pieces.begin(), pieces.end());
    if (gathered.size() >= kPiecesInRead) co_await read();
  };
  try {
    co_await parallel_for(timelines.size(), kTimelinesAtOnce, [&](size_t index) {
      return walk_timeline(bucket, timelines[index], {.pieces = gather});
    });
    co_await read();
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    co_return false;
  }
  co_return true;
}

}  // namespace varve
