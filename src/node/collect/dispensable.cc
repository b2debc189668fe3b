#include "node/collect/dispensable.h"

#include "history/reading_store.h"
#include "node/collect/taint.h"
#include "stored/pack/pack_reader.h"
#include "stored/timeline/walk.h"

namespace varve {
namespace {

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

}  // namespace

Task<bool> are_dispensable(Bucket bucket, size_t memory, std::vector<Timeline> timelines, ObjectSet packs) {
  StoreWithout store(bucket.store, packs);
  PackReader reader(store, bucket.key, memory / 2, Urgency::kBackground);
  FrameSource frames(bucket, memory / 2, Urgency::kBackground);
  std::set<PackId> listed;
  for (const uint64_t writer : packs.writers()) {
    for (const PackId pack : packs.of_writer(writer)) listed.insert(pack);
  }
  Taint taint(frames, std::move(listed), {}, Taint::Unreadable::kMayTouch);
  const auto read = [&](std::vector<Piece> pieces, Timestamp) -> Task<> {
    std::vector<Piece> doubted;
    for (const Piece& piece : pieces) {
      if (co_await taint.touches({piece.pack, piece.offset, piece.length})) doubted.push_back(piece);
    }
    co_await yield();
    std::ranges::sort(doubted);
    co_await reader.stream(doubted, [](size_t, Bytes) -> Task<> { co_return; });
  };
  try {
    for (const Timeline& timeline : timelines) co_await walk_timeline(bucket, timeline, {.pieces = read});
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    co_return false;
  }
  co_return true;
}

}  // namespace varve
