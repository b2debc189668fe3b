#include "node/mirror/prover.h"

#include <spdlog/spdlog.h>

#include "base/io/scratch_file.h"
#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "base/util/units.h"
#include "node/collect/taint.h"
#include "node/mirror/walk_since.h"

namespace varve::mirror {
namespace {

constexpr size_t kPacksAtOnce = 32;
constexpr size_t kReadMemory = 192 * kMiB;
constexpr size_t kPiecesInRead = 100'000;
constexpr size_t kBatchesAtOnce = 3;
constexpr size_t kBytesInBatch = 16 * kMiB;
constexpr uint64_t kChunk = 256 * kKiB;
constexpr size_t kChunksAtOnce = 16;
constexpr size_t kMemoryOfChunks = 16 * kMiB;
constexpr size_t kMostKnownPacks = 100'000;
constexpr Duration kReportEvery = 1min;

// The steps' prover and an audit's each have two files.
constexpr uint64_t kScratchFiles = 4;

}  // namespace

std::optional<StoredPack> parse_stored_pack(std::string_view key) {
  const auto id = parse_pack_key(key.substr(0, key.find('.')));
  for (uint32_t version = 0; id && version <= kMaxPackVersion; ++version) {
    if (key == pack_key(*id, version)) return StoredPack{*id, version};
  }
  return std::nullopt;
}

Prover::Prover(Bucket bucket, Scratch scratch)
    : bucket_(bucket),
      scratch_(std::move(scratch)),
      room_(scratch_.folder.empty() ? 0 : scratch_room(scratch_.folder, 0) / kScratchFiles),
      chunks_(kMemoryOfChunks, [](const std::optional<Bytes>&) { return kChunk; }),
      directories_({*this, bucket.key}, kReadMemory, Urgency::kData),
      reader_(*this, bucket.key, kReadMemory, Urgency::kData),
      reading_(kBatchesAtOnce) {
  if (room_ > 0) reader_.scratch().emplace(scratch_.folder).take_at_most(room_);
}

Task<> Prover::open_cache() {
  const auto alone = co_await opening_.acquire();
  if (cache_ || room_ == 0) co_return;
  try {
    file_ = co_await scratch_.open_file();
    cache_.emplace(bucket_.store, *file_, room_);
  } catch (const Error& error) {
    spdlog::warn("{}: without scratch space, some data is fetched many times", error.what());
    room_ = 0;
  }
}

// A frame is read in strips at first, and then whole. Chunks make that one download.
Task<std::optional<Bytes>> Prover::read_in_chunks(std::string key, Range range, Urgency urgency) {
  const uint64_t first = range.offset / kChunk;
  Chain parts(((range.end() + kChunk - 1) / kChunk) - first);
  bool is_absent = false;
  co_await parallel_for(parts.size(), kChunksAtOnce, [&](size_t index) -> Task<> {
    const Range place{(first + index) * kChunk, kChunk};
    const std::pair name(key, place.offset);
    const auto chunk =
        co_await chunks_.get(name, [&] { return cache_.value().get_range(key, place, urgency); });
    if (!*chunk) {
      is_absent = true;
      co_return chunks_.erase(name);
    }
    const Range part = range.within({place.offset, chunk->value().size()});
    if (!part.empty()) parts[index] = chunk->value().slice(part.offset - place.offset, part.length);
  });
  if (is_absent) co_return std::nullopt;
  co_return Bytes::copy_of(flatten(parts));
}

// Finding a hollowed pack takes a request for each version, so it remembers which are absent too.
Task<std::optional<Bytes>> Prover::read(ReadObjectRequest request) {
  const auto pack = parse_stored_pack(request.key);
  if (!pack) co_return co_await read_object(bucket_.store, std::move(request));
  if (!cache_) co_await open_cache();
  if (absent_.size() >= kMostKnownPacks) absent_.clear();
  std::shared_ptr<Versions>& known = absent_[pack->id];
  if (!known) known = std::make_shared<Versions>();
  const std::shared_ptr<Versions> absent = known;
  if (absent->test(pack->version)) co_return std::nullopt;
  std::optional<Bytes> content;
  if (cache_ && request.part == ReadObjectRequest::Part::kRange) {
    content = co_await read_in_chunks(request.key, {request.offset, request.length}, request.urgency);
  } else {
    ObjectStore& store = cache_ ? *cache_ : bucket_.store;
    content = co_await read_object(store, std::move(request));
  }
  if (!content) absent->set(pack->version);
  co_return content;
}

Task<> Prover::read_pieces(std::vector<Piece> pieces) {
  std::vector<std::vector<PiecePart>> batches;
  co_await offload(Pool::kCompute, [&] {
    std::ranges::sort(pieces);
    size_t size = kBytesInBatch;
    for (const Piece& piece : pieces) {
      if (size >= kBytesInBatch) {
        batches.emplace_back();
        size = 0;
      }
      batches.back().push_back({piece, 0, piece.length});
      size += piece.length;
    }
  });
  co_await parallel_for(batches.size(), kBatchesAtOnce, [&](size_t index) -> Task<> {
    const auto turn = co_await reading_.acquire();
    co_await reader_.read(batches[index], Fetching::kLeastBytes);
  });
}

Task<> Prover::read_back(Timeline timeline, std::optional<Timeline> after, std::set<PackId> doubted) {
  if (doubted.empty()) co_return;
  Taint taint(directories_, std::move(doubted), {}, Taint::Unreadable::kMayTouch);
  std::map<PackId, std::set<Piece>> gathered;
  size_t count = 0;
  uint64_t read_bytes = 0;
  Instant reported = now();
  const auto read = [&]() -> Task<> {
    std::vector<Piece> touched;
    auto next = gathered.begin();
    co_await parallel_for(gathered.size(), kPacksAtOnce, [&](size_t) -> Task<> {
      for (const Piece& piece : next++->second) {
        if (!co_await taint.touches({piece.pack, piece.offset, piece.length})) continue;
        touched.push_back(piece);
        read_bytes += piece.length;
      }
    });
    gathered.clear();
    count = 0;
    co_await read_pieces(std::move(touched));
    if (now() < reported + kReportEvery) co_return;
    reported = now();
    spdlog::info("{} of a group's history have been read back so far", format_size(read_bytes));
  };
  const auto gather = [&](std::vector<Piece> pieces, Timestamp) -> Task<> {
    for (const Piece& piece : pieces) {
      if (piece.pack != kLostPack && gathered[piece.pack].insert(piece).second) ++count;
    }
    if (count >= kPiecesInRead) co_await read();
  };
  co_await walk_since(bucket_, timeline, after, {.pieces = gather});
  co_await read();
}

}  // namespace varve::mirror
