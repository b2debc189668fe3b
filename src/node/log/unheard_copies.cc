#include "node/log/unheard_copies.h"

#include <spdlog/spdlog.h>

#include "stored/format/outages.h"

namespace varve {
namespace {

constexpr size_t kFetchBytes = 1 * kMiB;
constexpr Duration kFetchTimeout = 10s;

// Any crash leaves records that may not have been committed. A live splitter sends them again, and its word
// proves the moments that putting them back would leave unproven. So it gets this long.
constexpr Duration kSplittersTurn = 15s;
constexpr Duration kLookEvery = 100ms;

// One copy's word on the end of one epoch.
class Hearing {
 public:
  Hearing(LogContext& context, Leader& leader, WriteAdmission& admission, UnheardCopy copy)
      : context_(context),
        leader_(leader),
        admission_(admission),
        copy_(std::move(copy)),
        stream_{leader.group().id, copy_.epoch} {}

  // Returns false if it is still silent.
  Task<bool> hold() {
    SealReply answer;
    try {
      answer = co_await context_.ask(copy_.holder.node, SealRequest{stream_}, kSealTimeout, Lane::kControl);
    } catch (const Error&) {
      co_return false;
    }
    last_ = answer.extent ? answer.extent->last : copy_.released;
    bool is_whole = !answer.has_gone_back && answer.journal == copy_.holder.journal && last_ >= copy_.noted;
    if (is_whole) is_whole = co_await read([this](Record record) { return survey(std::move(record)); });
    for (const Instant until = now() + kSplittersTurn; now() < until && is_splitters_turn();)
      co_await sleep_for(kLookEvery);
    co_await leader_.amend([&](GroupState& state) { return judge(state, is_whole); });
    if (!to_put_back_.empty()) co_await read([this](Record record) { return put_back(std::move(record)); });
    co_await leader_.tick();  // The verdict is committed before the copy is struck off.
    co_return true;
  }

 private:
  // What it has after etcd's note. Returns false if it has lost some of that.
  Task<bool> read(std::function<Task<>(Record)> take) {
    for (Position next = copy_.noted + 1; next <= last_;) {
      std::vector<Record> records;
      try {
        records = co_await context_.ask(copy_.holder.node, FetchRequest{stream_, next, kFetchBytes},
                                        kFetchTimeout, Lane::kBulk);
      } catch (const Error& error) {
        if (error.code() != ErrorCode::kNotFound && error.code() != ErrorCode::kDamaged) throw;
      }
      if (records.empty() || !std::ranges::all_of(records, &Record::is_intact)) co_return false;
      next = records.back().position + 1;
      for (Record& record : records) co_await take(std::move(record));
    }
    co_return true;
  }

  Task<> survey(Record record) {
    committed_ = std::max(committed_, last_committed_before(record));
    const auto found = leader_.head().volumes.find(record.volume);
    if (found == leader_.head().volumes.end()) co_return;
    const VolumeState& volume = found->second;
    const bool is_routine = record.kind == RecordKind::kChecked || record.kind == RecordKind::kVouch;
    // Write numbers can be compared only within the session that both logs have.
    if (volume.session_began > copy_.noted || record.kind == RecordKind::kAttach) {
      unclear_.insert(record.volume);
    } else if (record.write > volume.last_write && !is_routine) {
      first_missing_.try_emplace(record.volume, record.position);
    }
  }

  bool is_splitters_turn() const {
    bool is_awaited = false;
    for (const auto& [id, volume] : leader_.head().volumes) {
      if (!volume.awaits_copies || !first_missing_.contains(id)) continue;
      if (first_missing_.at(id) <= committed_) return false;
      is_awaited = true;
    }
    return is_awaited;
  }

  // Where this copy cannot prove a volume whole, only its splitter can end the doubt.
  bool judge(GroupState& state, bool is_whole) {
    bool has_changed = false;
    for (auto& [id, volume] : state.volumes) {
      const bool is_clear = is_whole && !unclear_.contains(id);
      if (!volume.awaits_copies || (is_clear && !first_missing_.contains(id))) continue;
      volume.awaits_copies = false;
      has_changed = true;
      if (!is_clear) continue;
      spdlog::warn("{}/{}: {} has writes that the log lacks, so they are put back", leader_.group().name,
                   volume.name, copy_.holder.node);
      if (first_missing_.at(id) <= committed_ && volume.phase == VolumePhase::kProtected)
        insert_stretch(state.gaps, {volume.doubted_since, state.time + 1ns});
      volume.rechecked_since =
          volume.rechecked_since.value_or(volume.doubted_since);  // No vouch proves these.
      to_put_back_.try_emplace(id);
    }
    return has_changed;
  }

  // A splitter's word on its own state is stale by now, so a volume's records end before the first such.
  Task<> put_back(Record record) {
    const VolumeId id = record.volume;
    const bool is_kept =
        record.changes_content() || record.kind == RecordKind::kStep || record.kind == RecordKind::kChecked;
    if (!is_kept || !to_put_back_.contains(id)) co_return;
    std::vector<Record>& step = to_put_back_.at(id);
    step.push_back(std::move(record));
    if (next_to_append(step).empty()) co_return;
    co_await leader_.wait_for_room(now() + Leader::kLongestWait);
    const auto found = leader_.head().volumes.find(id);
    if (found != leader_.head().volumes.end() && found->second.attached &&
        found->second.session_began <= copy_.noted && step.front().write == found->second.last_write + 1)
      admission_.put_back(step);
    step.clear();
  }

  LogContext& context_;
  Leader& leader_;
  WriteAdmission& admission_;
  UnheardCopy copy_;
  StreamId stream_;
  Position last_;
  Position committed_;  // As far as its own records show.
  std::map<VolumeId, Position> first_missing_;
  std::set<VolumeId> unclear_;
  std::map<VolumeId, std::vector<Record>> to_put_back_;  // With the part of a step that has been read.
};

}  // namespace

bool awaits_copies(const GroupState& state) {
  return std::ranges::any_of(state.volumes, [](const auto& entry) { return entry.second.awaits_copies; });
}

Task<> hear_late_copies(LogContext& context, Leader& leader, WriteAdmission& admission) {
  const std::vector<UnheardCopy> unheard = leader.placement().unheard;
  for (const UnheardCopy& copy : unheard) {
    if (!awaits_copies(leader.head())) co_return;
    Hearing hearing(context, leader, admission, copy);
    if (!co_await hearing.hold()) continue;
    co_await leader.update_placement([&](Placement& placement) {
      return std::erase_if(placement.unheard, [&](const UnheardCopy& listed) {
               return listed.epoch == copy.epoch && listed.holder.node == copy.holder.node;
             }) > 0;
    });
  }
  const auto is_proven = [&] { return awaits_copies(leader.head()) && leader.placement().unheard.empty(); };
  if (!is_proven()) co_return;
  co_await leader.amend([&](GroupState& state) {
    if (!is_proven()) return false;
    for (auto& [id, volume] : state.volumes) {
      if (volume.awaits_copies) volume.end_doubt();
    }
    return true;
  });
}

}  // namespace varve
