#include "node/log/unheard_copies.h"

#include <spdlog/spdlog.h>

#include "stored/format/outages.h"
#include "stored/format/write_chain.h"

namespace varve {
namespace {

constexpr size_t kFetchBytes = 1 * kMiB;
constexpr Duration kFetchTimeout = 10s;

// Any crash leaves records that may not have been committed. A live splitter sends them again, and its word
// proves the moments that putting them back would leave unproven. So it gets this long.
constexpr Duration kSplittersTurn = 15s;
constexpr Duration kLookEvery = 100ms;

std::optional<Session> session_opened_by(const Record& record) {
  if (record.kind != RecordKind::kAttach) return std::nullopt;
  return decode<Attach>(record.payload).session;
}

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
    // Write numbers can be compared only from a session on that both logs have.
    if (volume.session_began <= copy_.noted || session_opened_by(record) == volume.session)
      comparable_.insert(record.volume);
    if (volume.session_began > copy_.noted || record.kind == RecordKind::kAttach)
      unclear_.insert(record.volume);
    if (comparable_.contains(record.volume) && record.write > volume.last_write && !is_routine)
      first_missing_.try_emplace(record.volume, record.position);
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
      has_changed = true;
      // It waits until they are all back, so that a failure meanwhile only repeats the hearing.
      volume.awaits_copies = first_missing_.contains(id);
      if (!volume.awaits_copies) continue;
      spdlog::warn("{}/{}: {} has writes that the log lacks, so they are put back", leader_.group().name,
                   volume.name, copy_.holder.node);
      if (first_missing_.at(id) <= committed_ && volume.phase == VolumePhase::kProtected)
        insert_stretch(state.gaps, {volume.doubted_since, state.time + 1ns});
      volume.rechecked_since =
          volume.rechecked_since.value_or(volume.doubted_since);  // No vouch proves these.
      to_put_back_[id].session = volume.session_began <= copy_.noted ? volume.session : Session{};
    }
    return has_changed;
  }

  // Each of a volume's records comes back if it is the next. An attachment comes with its first record.
  Task<> put_back(Record record) {
    const VolumeId id = record.volume;
    if (!to_put_back_.contains(id)) co_return;
    Replay& replay = to_put_back_.at(id);
    if (record.kind == RecordKind::kAttach) replay.attachments.push_back(record);
    if (record.write == WriteId{}) co_return;
    replay.step.push_back(std::move(record));
    if (next_to_append(replay.step).empty()) co_return;
    const std::vector<Record> step = std::exchange(replay.step, {});
    const auto is_next = [&] {
      const auto found = leader_.head().volumes.find(id);
      return found != leader_.head().volumes.end() && found->second.awaits_copies &&
             found->second.session == replay.session && step.front().write == found->second.last_write + 1;
    };
    co_await leader_.wait_for_room(now() + Leader::kLongestWait);
    for (const Record& attachment : std::exchange(replay.attachments, {})) {
      if (is_next()) attach_again(attachment);
      replay.session = session_opened_by(attachment).value_or(Session{});
    }
    if (!is_next()) co_return;
    if (step.front().kind != RecordKind::kVouch) co_return co_await append_in_doubt(step);
    // A vouch is no longer true, so it only takes its place in the chain.
    co_await leader_.amend([&](GroupState& state) {
      if (!is_next()) return false;
      admission_.ask_to_resend(id);
      VolumeState& volume = state.volumes.at(id);
      volume.last_write = step.front().write;
      volume.write_hash = write_hash_after(volume.write_hash, step.front());
      ++volume.idle_records;
      return true;
    });
  }

  void attach_again(const Record& attachment) {
    auto details = decode<Attach>(attachment.payload);
    details.attachments = leader_.head().attachments;
    Record record = make_record(RecordKind::kAttach, encode(details));
    record.volume = attachment.volume;
    leader_.append(std::move(record));
  }

  // A lapse or a clean stop ends a doubt only if it is the splitter's newest word.
  Task<> append_in_doubt(const std::vector<Record>& step) {
    const VolumeId id = step.front().volume;
    admission_.ask_to_resend(id);
    for (const Record& record : step) leader_.append(record, &record != &step.front());
    if (leader_.head().volumes.at(id).awaits_copies) co_return;
    co_await leader_.amend([&](GroupState& state) {
      const auto found = state.volumes.find(id);
      if (found == state.volumes.end() || found->second.last_write != step.back().write ||
          found->second.doubt != Doubt::kNone)
        return false;
      found->second.doubt = Doubt::kSlight;
      found->second.awaits_copies = true;
      return true;
    });
  }

  // How far a volume's records have been read.
  struct Replay {
    Session session;
    std::vector<Record> attachments;
    std::vector<Record> step;
  };

  LogContext& context_;
  Leader& leader_;
  WriteAdmission& admission_;
  UnheardCopy copy_;
  StreamId stream_;
  Position last_;
  Position committed_;  // As far as its own records show.
  std::map<VolumeId, Position> first_missing_;
  std::set<VolumeId> unclear_;
  std::set<VolumeId> comparable_;
  std::map<VolumeId, Replay> to_put_back_;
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
      if (std::exchange(volume.awaits_copies, false) && !volume.rechecked_since) volume.end_doubt();
    }
    return true;
  });
}

}  // namespace varve
