#include "node/log/salvage.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "history/diff.h"
#include "history/touched_ranges.h"
#include "node/log/unheard_copies.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

// A splitter that does return after this long must begin its copy again.
constexpr Duration kHostIsLostAfter = 1min;

constexpr size_t kMemory = 64 * kMiB;
constexpr uint64_t kLongestWrite = kMiB;
constexpr size_t kReadsAtOnce = 16;

bool is_in_gap(const VolumeState& volume) { return volume.phase == VolumePhase::kResync; }

bool is_whole(const VolumeState& volume) {
  return volume.phase == VolumePhase::kProtected && volume.step_left == 0 && !volume.rollback;
}

// Nobody is closing it. A rollback, or a disk from `protect --from`, is an operator's choice of content.
bool has_abandoned_gap(const GroupState& state, Timestamp time) {
  const auto is_at_work = [&](const VolumeState& volume) {
    return is_in_gap(volume) &&
           (time - volume.clean_at < kHostIsLostAfter || volume.is_filling || volume.unchecked_since);
  };
  return has_open_gap(state) && !state.is_rolling_back() && !is_between_origins(state) &&
         std::ranges::none_of(state.volumes | std::views::values, is_at_work);
}

// Follows each volume through a copy's records, from the parting on.
class Branch {
 public:
  explicit Branch(const Parting& parting) {
    for (const auto& [id, end] : parting.volumes) {
      state_.volumes[id] = {.phase = end.is_whole ? VolumePhase::kProtected : VolumePhase::kResync,
                            .last_write = end.last_write};
    }
  }

  // Returns whether it is the next record of its volume.
  bool take(const Record& record) {
    if (record.kind == RecordKind::kRollBack) {
      for (const VolumeId id : decode<RollBack>(record.payload).volumes) state_.volumes.try_emplace(id);
    } else {
      const VolumeState& volume = state_.volumes[record.volume];
      const bool ends_rollback = record.kind == RecordKind::kRolledBack && volume.rollback;
      if (!ends_rollback && !is_next_of(volume, record)) return false;
    }
    state_.position = record.position - 1;
    state_.time = record.time - 1ns;
    state_.apply(record);
    return record.kind != RecordKind::kRollBack;
  }

  bool has_whole(VolumeId id) const { return state_.volumes.contains(id) && is_whole(state_.volumes.at(id)); }

 private:
  GroupState state_;
};

class Salvage {
 public:
  Salvage(LogContext& context, Leader& leader, Bucket bucket, UnheardCopy copy)
      : context_(context),
        leader_(leader),
        copy_(std::move(copy)),
        gap_began_(leader.head().gaps.back().from),
        last_point_(leader.head().before_outages(gap_began_)),
        cluster_(context.rpc, {context.directory.address_of(context.self)}),
        archive_(bucket, kMemory),
        source_(archive_, leader.group().name, &cluster_) {
    source_.outlast_gaps();
    for (const auto& [id, volume] : leader.head().volumes) {
      if (is_in_gap(volume)) parts_[id] = {volume.session, volume.last_write};
    }
  }

  // Whether the copy has writes that would make a moment inside the gap.
  Task<bool> is_needed() {
    co_await add_giver(copy_);
    for (const UnheardCopy& other : std::vector(leader_.placement().unheard)) {
      if (other.epoch == copy_.epoch && other.holder.node != copy_.holder.node)
        co_await deliver(add_giver(other), Promise<>());
    }
    co_await find_owed();
    co_return !owed_.empty();
  }

  // After is_needed(). Returns once the copy has nothing more to give.
  Task<> run() {
    co_await open_bases();
    co_await end_sessions();
    const auto present = co_await Moment::open(source_, {.position = leader_.committed().position});
    for (Moment* base : {at_gap_.get(), at_parting_.get()}) {
      if (base != nullptr) co_await take_back(*base, *present);
    }
    co_await read_branch([this](Record record, bool /*is_whole*/) -> Task<> {
      const auto owed = owed_.find(record.volume);
      if (owed != owed_.end() && record.position <= owed->second && record.changes_content())
        co_await append(owed->first, std::move(record));
    });
    co_await part_gap();
  }

 private:
  // A volume that is in the gap. Anything else that changes it ends this try.
  struct Part {
    Session session;
    WriteId last_write;
    Moment* base = nullptr;
    bool ends_whole = false;  // After the copy's last record.
  };

  // A silent copy of the epoch that has answered.
  struct Giver {
    UnheardCopy copy;
    StreamExtent held;
  };

  Task<> add_giver(UnheardCopy copy) {
    const SealRequest seal{{leader_.group().id, copy.epoch}};
    const SealReply answer = co_await context_.ask(copy.holder.node, seal, kSealTimeout, Lane::kControl);
    givers_.push_back({std::move(copy), answer.extent.value_or(StreamExtent{})});
  }

  // The records after `given` and up to `last`. What one giver lacks comes from the later ones, as far as it
  // continues the same log.
  Task<> read_joined(size_t giver, LogMark& given, Position last, const std::function<Task<>(Record)>& take) {
    if (giver == givers_.size() || given.position >= last) co_return;
    const UnheardCopy& copy = givers_[giver].copy;
    const StreamExtent& held = givers_[giver].held;
    const auto follow = [&](Record record) -> Task<> {
      if (record.position > last) co_return;
      co_await read_joined(giver + 1, given, record.position - 1, take);
      if (giver > 0 && (record.position != given.position + 1 || !record.may_follow(given))) co_return;
      given = record.mark();
      co_await take(std::move(record));
    };
    const StreamExtent range{std::max(held.first, given.position + 1), std::min(held.last, last)};
    co_await read_copy(context_, leader_.group().id, copy, range, follow, [&](Position, bool is_hole) {
      if (!is_hole && giver == 0)
        throw Error(ErrorCode::kUnavailable, "{} cannot read its journal", copy.holder.node);
      return std::vector<Record>();
    });
    co_await read_joined(giver + 1, given, last, take);
  }

  Task<> read_branch(std::function<Task<>(Record, bool is_whole)> take) {
    Branch branch(copy_.parting);
    const std::function follow = [&](Record record) -> Task<> {
      if (!branch.take(record) || !parts_.contains(record.volume)) co_return;
      const bool leaves_it_whole = branch.has_whole(record.volume);
      co_await take(std::move(record), leaves_it_whole);
    };
    LogMark given{copy_.shared()};
    co_await read_joined(0, given, Position{UINT64_MAX}, follow);
    for (auto& [id, part] : parts_) part.ends_whole = branch.has_whole(id);
  }

  // A volume that was changed between the parting and the gap has a newer point already.
  Task<> find_owed() {
    co_await read_branch([this](Record record, bool leaves_it_whole) -> Task<> {
      if (leaves_it_whole && !record.is_routine()) owed_[record.volume] = record.position;
      co_return;
    });
    if (gap_began_ <= copy_.parting.time) co_return;
    for (const auto& [id, part] : parts_) {
      if (!owed_.contains(id)) continue;
      const Touched since = co_await find_touched(source_, range_of(id, 0, kMaxVolumeSize),
                                                  {.position = copy_.parting.position}, {gap_began_}, true);
      if (!since.ranges().empty()) owed_.erase(id);
    }
  }

  // The later of the parting and the last point, unless that would leave the volume half copied. Retention
  // keeps the last point, so that is used wherever they are the same.
  Task<> open_bases() {
    for (auto& [id, part] : parts_) {
      const auto end = copy_.parting.volumes.find(id);
      const bool is_usable =
          end != copy_.parting.volumes.end() && (end->second.is_whole || owed_.contains(id));
      const bool is_later = is_usable && end->second.written_at > last_point_;
      std::unique_ptr<Moment>& base = is_later ? at_parting_ : at_gap_;
      const Mark mark = is_later ? Mark{.position = copy_.parting.position} : Mark{last_point_};
      if (!base) base = co_await Moment::open(source_, mark);
      if (!base->volumes().contains(id) || (!is_usable && last_point_ < leader_.head().first_point))
        throw Error(ErrorCode::kUnavailable, "a volume that is in no point has yet to be copied");
      part.base = base.get();
    }
  }

  void require_unchanged(VolumeId id) const {
    const auto found = leader_.head().volumes.find(id);
    if (found == leader_.head().volumes.end() || !parts_.contains(id) ||
        found->second.session != parts_.at(id).session ||
        found->second.last_write != parts_.at(id).last_write)
      throw Error(ErrorCode::kUnavailable, "a volume has changed meanwhile");
  }

  void require_all_unchanged() const {
    for (const auto& [id, part] : parts_) require_unchanged(id);
    for (const auto& [id, volume] : leader_.head().volumes) {
      if (is_in_gap(volume)) require_unchanged(id);
    }
    if (leader_.head().gaps.back().from != gap_began_)
      throw Error(ErrorCode::kUnavailable, "the gap has grown meanwhile");
  }

  // No splitter may count on what it has copied so far.
  Task<> end_sessions() {
    return leader_.amend([this](GroupState& state) {
      require_all_unchanged();
      for (auto& [id, part] : parts_) {
        state.lose_volume(id);
        state.volumes.at(id).step_left = 0;
        state.volumes.at(id).is_in_step = false;
        part.session = {};
      }
      state.close_finished_outages();
      return true;
    });
  }

  Task<> take_back(Moment& base, Moment& present) {
    std::vector<std::pair<VolumeId, Range>> changed;
    co_await diff(base, present, {.memory = kMemory}, [&](VolumeId id, Range range) {
      if (!parts_.contains(id) || parts_.at(id).base != &base) return;
      const uint64_t end = std::min(range.end(), base.volumes().at(id).size);
      for (uint64_t offset = range.offset; offset < end; offset += kLongestWrite)
        changed.emplace_back(id, Range{offset, std::min(kLongestWrite, end - offset)});
    });
    for (const auto& [id, part] : parts_) {
      if (part.base == &base) co_await append(id, make_resize(base.volumes().at(id).size));
    }
    co_await parallel_for(changed.size(), kReadsAtOnce, [&](size_t index) -> Task<> {
      const auto [id, range] = changed[index];
      Bytes content = co_await base.read(id, range.offset, range.length);
      co_await append(id, make_write(range.offset, std::move(content)));
    });
  }

  // To a splitter that returns, it looks like more of its own copy.
  Task<> append(VolumeId id, Record record) {
    while (!leader_.has_room() || leader_.pressure().fullness > Intake::kSlowFrom) co_await sleep_for(10ms);
    require_unchanged(id);
    WriteId& last_write = parts_.at(id).last_write;
    record.volume = id;
    record.write = last_write = last_write + 1;
    record.is_copy = true;
    leader_.append(std::move(record));
  }

  // Whether one volume has writes that were made after some that another lacks, since hosts write on inside a
  // gap. A volume that is in doubt since the parting has only got its own lost writes back.
  bool is_torn(const GroupState& state) const {
    const Timestamp parted = copy_.parting.time;
    const Position newest = std::ranges::max(owed_ | std::views::values);
    return std::ranges::any_of(state.volumes, [&](const auto& entry) {
      const auto& [id, volume] = entry;
      if (parts_.contains(id))
        return !parts_.at(id).ends_whole && (!owed_.contains(id) || owed_.at(id) < newest);
      return volume.written_at > parted && (volume.doubt == Doubt::kNone || volume.doubted_since > parted);
    });
  }

  // A torn moment is only for an operator who gives the lost hosts up.
  Task<> part_gap() {
    co_await leader_.amend([this](GroupState& state) {
      require_all_unchanged();
      const Outage moment{state.time - 1ns, state.time + 1ns};
      state.gaps.back().to = state.time;
      state.gaps.push_back({.from = state.time});
      insert_stretch(state.unproven, moment);
      if (!is_torn(state)) return true;
      for (const auto& [id, part] : parts_) insert_stretch(state.withheld[state.volumes.at(id).host], moment);
      return true;
    });
    spdlog::warn("{}: {} had writes that the log lacked, so the open gap now has one moment with them",
                 leader_.group().name, copy_.holder.node);
  }

  LogContext& context_;
  Leader& leader_;
  UnheardCopy copy_;
  Timestamp gap_began_;
  Timestamp last_point_;  // Earlier, if the gap began inside a step, a rollback or a first copy.
  ClusterClient cluster_;
  Archive archive_;
  Source source_;
  std::vector<Giver> givers_;  // The first is `copy_`.
  std::map<VolumeId, Part> parts_;
  std::map<VolumeId, Position> owed_;  // The copy's last record that leaves the volume whole.
  std::unique_ptr<Moment> at_gap_;
  std::unique_ptr<Moment> at_parting_;
};

}  // namespace

Parting parting_at(const GroupState& state) {
  Parting parting{state.position, state.time};
  for (const auto& [id, volume] : state.volumes)
    parting.volumes[id] = {volume.last_write, volume.written_at, is_whole(volume)};
  return parting;
}

Task<> salvage_into_gap(LogContext& context, Leader& leader) {
  if (!context.bucket) co_return;
  const Bucket bucket = *context.bucket;
  const std::vector<UnheardCopy> copies = leader.placement().unheard;
  for (const UnheardCopy& copy : copies | std::views::reverse) {
    if (!has_open_gap(leader.head())) co_return;
    if (!copy.is_heard && may_lack_writes(leader.head())) continue;  // The other volumes get theirs first.
    try {
      Salvage salvage(context, leader, bucket, copy);
      if (co_await salvage.is_needed()) {
        if (!has_abandoned_gap(leader.head(), context.clock.time())) continue;
        co_await salvage.run();
      }
      co_await strike_off(leader, copy, true);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kUnavailable) throw;  // That one is usual: the node is still away.
    }
  }
}

}  // namespace varve
