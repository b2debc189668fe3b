#include "stored/timeline/changes.h"

namespace varve {
namespace {

Change cut_off(Change::Kind kind, VolumeId volume, const Mark& mark, uint64_t size) {
  return {.kind = kind, .volume = volume, .mark = mark, .offset = size, .length = kMaxVolumeSize - size};
}

// A snapshot that follows lost records may differ in any way.
void add_differences(const GroupState& before, const GroupState& after, Changes& out) {
  const Mark mark{after.time, after.position};
  for (const auto& [id, volume] : before.volumes) {
    if (!after.volumes.contains(id)) out.list.push_back(cut_off(Change::Kind::kRetire, id, mark, 0));
  }
  for (const auto& [id, volume] : after.volumes) {
    const auto old = before.volumes.find(id);
    if (old == before.volumes.end() || old->second.name != volume.name) {
      out.list.push_back({.kind = Change::Kind::kAdd, .volume = id, .mark = mark, .length = volume.size});
      out.names.push_back(volume.name);
    } else if (old->second.size != volume.size) {
      out.list.push_back(cut_off(Change::Kind::kResize, id, mark, volume.size));
    }
  }
}

}  // namespace

void Changes::add(GroupState& state, const Record& record, std::span<const Piece> recipe) {
  const bool adds_volume = record.kind == RecordKind::kAttach && !state.volumes.contains(record.volume);
  const bool retires = record.kind == RecordKind::kRetire || record.kind == RecordKind::kRetireWithGap;
  if (record.kind == RecordKind::kSnapshot || adds_volume || retires) {
    if (record.position != state.position + 1 && state.position != Position{}) {
      list.push_back({.kind = Change::Kind::kLeap, .mark = {record.time, state.position + 1}});
      list.push_back({.kind = Change::Kind::kLand, .mark = {record.time, record.position}});
    }
    GroupState before;
    before.volumes = state.volumes;
    state.apply(record);
    add_differences(before, state, *this);
    return;
  }
  state.apply(record);
  const Mark mark{record.time, record.position};
  if (record.kind == RecordKind::kResize) {
    list.push_back(cut_off(Change::Kind::kResize, record.volume, mark, record.length));
  } else if (record.changes_content()) {
    const bool is_write = record.kind == RecordKind::kWrite;
    uint64_t covered = 0;
    for (const Piece& piece : recipe) {
      invariant(piece.length > 0, "no piece is empty");
      pieces.push_back(piece.is_zeros() ? Piece{.length = piece.length} : piece);
      covered += piece.length;
    }
    invariant(covered == (is_write ? record.length : 0), "a recipe covers its write");
    list.push_back({.kind = is_write ? Change::Kind::kWrite : Change::Kind::kZero,
                    .is_copy = record.is_copy,
                    .looks_random = is_write && looks_random(record),
                    .volume = record.volume,
                    .mark = mark,
                    .offset = record.offset,
                    .length = record.length,
                    .pieces = static_cast<uint32_t>(recipe.size())});
  }
}

bool looks_random(const Record& write) {
  constexpr uint64_t kLeastJudged = 256;
  return write.payload.size() == 1 ? write.length >= kLeastJudged : looks_random(write.payload.view());
}

void count_activity(const Change& write, Activity& activity) {
  if (write.kind == Change::Kind::kZero && !write.is_copy) activity.zeroed_bytes += write.length;
  if (write.kind != Change::Kind::kWrite) return;
  if (!write.is_copy) ++activity.writes;
  (write.is_copy ? activity.copied_bytes : activity.bytes) += write.length;
  if (write.looks_random)
    (write.is_copy ? activity.copied_random_bytes : activity.random_bytes) += write.length;
}

void count_activity(const Changes& changes, std::map<VolumeId, Activity>& by_volume) {
  for (const Change& change : changes.list) {
    if (change.kind == Change::Kind::kWrite || change.kind == Change::Kind::kZero)
      count_activity(change, by_volume[change.volume]);
  }
}

void Replay::apply(const Changes& changes, const Mark& until, const Mark& after) {
  std::span<const Piece> pieces = changes.pieces;
  auto name = changes.names.begin();
  for (const Change& change : changes.list) {
    if (!until.includes(change.mark)) break;
    if (!after.includes(change.mark)) {
      if (change.kind == Change::Kind::kAdd) volumes_[change.volume] = {*name, change.length};
      apply(change, pieces.first(change.pieces));
    }
    if (change.kind == Change::Kind::kAdd) ++name;
    pieces = pieces.subspan(change.pieces);
  }
  constexpr size_t kSlack = 512 * kKiB;
  if (extents_.size() > (2 * flat_size_) + kSlack) {
    extents_ = flatten_extents(extents_);
    flat_size_ = extents_.size();
  }
}

Extents Replay::flatten() const { return flatten_extents(extents_); }

Extents Replay::take_flattened() {
  flat_size_ = 0;
  return flatten_extents(std::exchange(extents_, {}));
}

void Replay::apply(const Change& change, std::span<const Piece> recipe) {
  position_ = change.mark.position;
  is_in_leap_ = change.kind == Change::Kind::kLeap;
  if (change.kind == Change::Kind::kResize) volumes_[change.volume].size = change.offset;
  if (change.kind == Change::Kind::kRetire) volumes_.erase(change.volume);
  Extent extent{.volume = change.volume, .offset = change.offset, .length = change.length};
  if (change.kind == Change::Kind::kAdd) extent.length = kMaxVolumeSize;
  if (change.kind != Change::Kind::kWrite && extent.length > 0) extents_.push_back(extent);
  for (const Piece& piece : recipe) {
    extent.length = piece.length;
    extent.piece = piece.is_zeros() ? Piece{} : piece;
    extents_.push_back(extent);
    extent.offset += piece.length;
  }
}

}  // namespace varve
