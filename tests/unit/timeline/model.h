// A random log whose every moment is known, byte by byte, without any timeline code.
#pragma once

#include <gmock/gmock.h>

#include <set>

#include "stored/timeline/fallbacks.h"
#include "stored/timeline/walk.h"
#include "stored/timeline/writer.h"
#include "world/sim_store.h"

namespace varve {

// For each byte: its piece and its place in that. A default one is a zero.
using Cell = std::pair<Piece, uint32_t>;
using Picture = std::map<VolumeId, std::vector<Cell>>;

struct Window {
  GroupState before;
  std::vector<Record> records;
  std::vector<Recipe> recipes;
};

class ModelLog {
 public:
  static constexpr uint64_t kLargestVolume = 300;

  explicit ModelLog(sim::World& world) : world_(world) { state_.time = world.true_time(); }

  Window grow(size_t records) {
    window_ = {.before = state_};
    while (window_.records.size() < records) add_random_record();
    return window_;
  }

  const GroupState& state() const { return state_; }
  const std::map<Timestamp, Picture>& pictures() const { return pictures_; }
  const std::vector<Record>& records() const { return records_; }
  const Picture& at(Timestamp time) const { return std::prev(pictures_.upper_bound(time))->second; }

 private:
  void add_random_record() {
    const uint64_t dice = world_.below(100);
    if (now_.empty() || (dice == 0 && now_.size() < 4)) {
      Record record = make_record(RecordKind::kAttach);
      record.volume = state_.last_volume + static_cast<uint32_t>(1 + world_.below(70));
      const uint64_t size = 1 + world_.below(kLargestVolume);
      record.payload = encode(Attach{.volume = fmt::format("v{}", record.volume), .size = size});
      now_[record.volume].resize(size);
      commit(record);
      return;
    }
    const auto chosen = std::next(now_.begin(), static_cast<ptrdiff_t>(world_.below(now_.size())));
    auto& cells = chosen->second;
    Record record{.kind = RecordKind::kTick, .volume = chosen->first};
    if (dice == 1 && world_.chance(0.3)) {
      record.kind = RecordKind::kRetire;
      now_.erase(chosen);
    } else if (dice == 2) {
      record.kind = RecordKind::kResize;
      cells.resize(record.length = 1 + world_.below(kLargestVolume));
    } else if (dice == 3) {
      GroupState recovered = state_;
      cells.resize(recovered.volumes[record.volume].size = 1 + world_.below(kLargestVolume));
      record = make_record(RecordKind::kSnapshot, encode(recovered));
    } else if (dice > 10) {
      record.kind = dice < 18 ? RecordKind::kZero : RecordKind::kWrite;
      record.offset = world_.below(cells.size());
      record.length =
          1 + world_.below(std::min<uint64_t>(cells.size() - record.offset, dice % 9 == 0 ? 200 : 6));
      const auto range = std::span(cells).subspan(record.offset, record.length);
      std::ranges::fill(range, Cell{});
      if (record.kind == RecordKind::kWrite) window_.recipes.push_back(fill_with_pieces(range));
    }
    commit(record);
  }

  Recipe fill_with_pieces(std::span<Cell> cells) {
    Recipe recipe;
    for (; !cells.empty(); cells = cells.subspan(recipe.back().length)) {
      Piece piece{.length = static_cast<uint32_t>(world_.chance(0.7) ? cells.size()
                                                                     : 1 + world_.below(cells.size()))};
      if (world_.chance(0.9)) {
        piece.pack = {0xfeed00000000 + world_.below(2), static_cast<uint32_t>(1 + world_.below(9))};
        piece.offset = world_.below(kMiB) << world_.below(15);
        piece.checksum = static_cast<uint32_t>(world_.random());
        for (uint32_t i = 0; i < piece.length; ++i) cells[i] = {piece, i};
      }
      recipe.push_back(piece);
    }
    return recipe;
  }

  void commit(Record record) {
    record.position = state_.position + (record.kind == RecordKind::kSnapshot ? uint64_t{1} << 32 : 1);
    record.time = state_.time + (world_.chance(0.5) ? 1ns : world_.between(1ns, 2s));
    state_.apply(record);
    pictures_[record.time] = now_;
    records_.push_back(record);
    window_.records.push_back(std::move(record));
  }

  sim::World& world_;
  GroupState state_;
  Picture now_;
  std::map<Timestamp, Picture> pictures_;
  std::vector<Record> records_;
  Window window_;
};

// A store, and a writer whose limits are small enough for a short log to need every kind of object.
struct TimelineRig {
  explicit TimelineRig(uint64_t seed) : world(seed) {}

  void replace_writer() {
    writer.emplace(bucket, [this] { return ObjectId{7, ++serial}; }, budget);
  }

  Task<Timeline> extended(const Window& window) {
    if (!writer) replace_writer();
    return writer->extend(timeline, window.before, window.records, window.recipes);
  }

  Task<Picture> picture_at(Mark mark) const {
    BlockCache cache(bucket);
    const View view = co_await (co_await open_view(cache, timeline, mark)).finish();
    Picture picture;
    for (const auto& [id, shape] : view.volumes) {
      EXPECT_EQ(shape.name, fmt::format("v{}", id));
      picture[id].resize(shape.size);
    }
    Fallbacks fallbacks(cache, timeline);
    for (SpotRange rest; !rest.empty();) {
      const Scan scan = co_await fallbacks.fill_in(co_await view.scan(cache, rest), mark);
      for (const Extent& extent : scan.extents) {
        for (uint32_t i = 0; !extent.is_zeros() && i < extent.length; ++i)
          picture.at(extent.volume).at(extent.offset + i) = {extent.piece, extent.skip + i};
      }
      rest.from = scan.end;
    }
    co_return picture;
  }

  // Deletes every object that the timeline does not need, and returns the pieces that it does.
  Task<std::set<Piece>> collect(Position after = {}) {
    const uint32_t pending = writer->first_pending().value_or(ObjectId{7, serial + 1}).serial;
    std::set<uint32_t> needed;
    std::set<Piece> pieces;
    const TimelineVisitor visitor{[&](ObjectId id) { needed.insert(id.serial); },
                                  [&](std::vector<Piece> more, Timestamp) -> Task<> {
                                    pieces.insert(more.begin(), more.end());
                                    co_return;
                                  }};
    co_await walk_timeline(bucket, timeline, visitor, after);
    for (uint32_t id = 1; id < pending; ++id) {
      if (!needed.contains(id)) store.objects().erase(timeline_key({7, id}));
    }
    co_return pieces;
  }

  sim::World world;
  sim::SimStore store{world};
  std::unique_ptr<ObjectStore> client = store.attach();
  Bucket bucket{*client, Key{1, 2, 3}};
  ModelLog log{world};
  Timeline timeline;
  uint32_t serial = 0;
  TimelineBudget budget{.span_segments = 3, .span_weight = 25, .block_entries = 2};
  std::optional<TimelineWriter> writer;
};

}  // namespace varve
