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

// One that is in a gap for a known loss has no session, and only a new copy ends that.
bool may_lack_writes(const VolumeState& volume) {
  return volume.doubt != Doubt::kNone || (volume.rechecked_since && volume.session != Session{});
}

// Nothing lies between the volume's last record and this one, but for checks and vouches.
bool is_next_of(const VolumeState& volume, const Record& record) {
  return record.write > volume.last_write && record.write - volume.last_write - 1 <= record.routine_before;
}

// Routine records up to `last` only take their places in the volume's chain.
void pass_over(VolumeState& volume, WriteId last, uint64_t write_hash) {
  volume.idle_records += last - volume.last_write;
  volume.last_write = last;
  volume.write_hash = write_hash;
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

  struct Outcome {
    bool has_said_all = false;  // It has answered, and its disk gave no error that may pass.
    bool has_holes = false;     // What lies behind them may follow another copy's records.
    bool has_given_any = false;
  };

  Task<Outcome> hold() {
    SealReply answer;
    try {
      answer = co_await context_.ask(copy_.holder.node, SealRequest{stream_}, kSealTimeout, Lane::kControl);
    } catch (const Error&) {
      co_return outcome_;
    }
    outcome_.has_said_all = true;
    held_ = answer.extent.value_or(StreamExtent{.last = copy_.released});
    outcome_.has_holes = held_.first > copy_.noted + 1;
    co_await read([this](Record record) { return survey(std::move(record)); });
    for (const Instant until = now() + kSplittersTurn; now() < until && is_splitters_turn();)
      co_await sleep_for(kLookEvery);
    const bool is_whole = !answer.has_gone_back && answer.journal == copy_.holder.journal &&
                          held_.last >= copy_.noted && !outcome_.has_holes;
    co_await leader_.amend([&](GroupState& state) { return judge(state, is_whole); });
    if (!missing_.empty()) co_await read([this](Record record) { return put_back(std::move(record)); });
    co_return outcome_;
  }

 private:
  // Every record that it can give after etcd's note.
  Task<> read(std::function<Task<>(Record)> take) {
    for (Position next = std::max(copy_.noted + 1, held_.first); next <= held_.last;) {
      std::vector<Record> records = co_await fetch(next);
      if (!std::ranges::all_of(records, &Record::is_intact))
        throw Error(ErrorCode::kUnavailable, "records arrived damaged");
      next = next + std::max<size_t>(records.size(), 1);
      for (Record& record : records) co_await take(std::move(record));
    }
  }

  Task<std::vector<Record>> fetch(Position from) {
    try {
      const FetchRequest request{stream_, from, kFetchBytes};
      co_return co_await context_.ask(copy_.holder.node, request, kFetchTimeout, Lane::kBulk);
    } catch (const Error& error) {
      const bool is_hole = error.code() == ErrorCode::kNotFound || error.code() == ErrorCode::kDamaged;
      if (!is_hole && error.code() != ErrorCode::kFailed) throw;
      outcome_.has_holes |= is_hole;
      outcome_.has_said_all &= is_hole;
    }
    co_return attachment_at(from);
  }

  // The log's own state stands in for an attachment that it has too.
  std::vector<Record> attachment_at(Position position) const {
    for (const auto& [id, volume] : leader_.head().volumes) {
      if (volume.session_began != position || volume.doubt == Doubt::kNone) continue;
      const Attach details{volume.name, volume.host, volume.session, volume.size, 0, volume.lineage};
      Record record = make_record(RecordKind::kAttach, encode(details));
      record.volume = id;
      record.position = position;
      record.uncommitted = static_cast<uint32_t>(position - copy_.noted - 1);
      return {record};
    }
    return {};
  }

  // A record speaks only for those that it follows from. A leader that has gone back has records of its own,
  // which were never committed, among those of the true log's tail.
  void note_commits(const Record& record) {
    if (!record.may_follow(std::exchange(surveyed_, record.mark()))) chain_began_ = record.position;
    for (auto& [id, missing] : missing_)
      missing.is_committed |= chain_began_ <= missing.first && missing.first <= last_committed_before(record);
  }

  Task<> survey(Record record) {
    note_commits(record);
    const auto found = leader_.head().volumes.find(record.volume);
    if (found == leader_.head().volumes.end()) co_return;
    const VolumeState& volume = found->second;
    // Write numbers can be compared only from a session on that both logs have.
    const bool is_noted = volume.session_began <= copy_.noted;
    if (is_noted || session_opened_by(record) == volume.session) comparable_.insert(record.volume);
    if (!is_noted || record.kind == RecordKind::kAttach) unclear_.insert(record.volume);
    if (comparable_.contains(record.volume) && record.write > volume.last_write && !record.is_routine()) {
      missing_.try_emplace(record.volume,
                           Missing{record.position, record.time, is_noted ? volume.session : Session{}});
    }
  }

  bool is_splitters_turn() const {
    bool is_awaited = false;
    for (const auto& [id, volume] : leader_.head().volumes) {
      if (volume.doubt == Doubt::kNone || !missing_.contains(id)) continue;
      if (missing_.at(id).is_committed) return false;
      is_awaited = true;
    }
    return is_awaited;
  }

  // Where this copy cannot prove a volume whole, only its splitter can end the doubt.
  bool judge(GroupState& state, bool is_whole) const {
    bool has_changed = false;
    for (auto& [id, volume] : state.volumes) {
      if (!is_whole || unclear_.contains(id) || missing_.contains(id))
        has_changed |= std::exchange(volume.awaits_copies, false);
    }
    return has_changed;
  }

  // For the moments that lack what is about to be put back.
  void withdraw_moments(GroupState& state, VolumeId id) const {
    VolumeState& volume = state.volumes.at(id);
    const Missing& missing = missing_.at(id);
    spdlog::warn("{}/{}: {} has writes that the log lacks, so they are put back", leader_.group().name,
                 volume.name, copy_.holder.node);
    // A host that was given up long ago may have come back only for these writes.
    const Timestamp since =
        std::max(volume.doubted_since, std::min(missing.time, state.time) - kLongestUnchecked);
    if (missing.is_committed && volume.phase == VolumePhase::kProtected)
      insert_stretch(state.gaps, {since, state.time + 1ns});
    volume.rechecked_since = volume.rechecked_since.value_or(volume.doubted_since);  // No vouch proves these.
  }

  // Each of a volume's records comes back if it is the next. An attachment comes with its first record.
  Task<> put_back(Record record) {
    const VolumeId id = record.volume;
    if (!missing_.contains(id)) co_return;
    Missing& missing = missing_.at(id);
    if (record.kind == RecordKind::kAttach) missing.attachments.push_back(record);
    if (record.write == WriteId{}) co_return;
    if (!missing.step.empty() && record.write != missing.step.back().write + 1) missing.step.clear();
    missing.step.push_back(std::move(record));
    if (next_to_append(missing.step).empty()) co_return;
    const std::vector<Record> step = std::exchange(missing.step, {});
    const auto is_next = [&] {
      const auto found = leader_.head().volumes.find(id);
      return found != leader_.head().volumes.end() && may_lack_writes(found->second) &&
             found->second.session == missing.session && is_next_of(found->second, step.front());
    };
    const auto make_way = [&]() -> Task<bool> {
      if (is_next() && !std::exchange(missing.has_begun, true)) {
        outcome_.has_given_any = true;
        co_await leader_.amend([&](GroupState& state) {
          if (is_next()) withdraw_moments(state, id);
          return is_next();
        });
      }
      co_await leader_.wait_for_room(now() + Leader::kLongestWait);
      co_return is_next();
    };
    for (const Record& attachment : std::exchange(missing.attachments, {})) {
      if (co_await make_way()) attach_again(attachment);
      missing.session = session_opened_by(attachment).value_or(Session{});
    }
    if (!co_await make_way()) co_return;
    const Record& first = step.front();
    const bool is_vouch = first.kind == RecordKind::kVouch;  // It is no longer true.
    const auto follows_a_hole = [&] { return first.write != leader_.head().volumes.at(id).last_write + 1; };
    if (is_vouch || follows_a_hole()) {
      co_await leader_.amend([&](GroupState& state) {
        if (!is_next()) return false;
        admission_.ask_to_resend(id);
        VolumeState& volume = state.volumes.at(id);
        if (follows_a_hole()) pass_over(volume, first.write - 1, first.routine_hash);
        if (is_vouch) pass_over(volume, first.write, write_hash_after(volume.write_hash, first));
        return true;
      });
      if (!co_await make_way()) co_return;
    }
    if (!is_vouch && !follows_a_hole()) co_await append_in_doubt(step);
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
    const Doubt doubt = leader_.head().volumes.at(id).doubt;
    const bool was_given_up = leader_.head().volumes.at(id).given_up;
    for (const Record& record : step) leader_.append(record, &record != &step.front());
    if (leader_.head().volumes.at(id).doubt == doubt) co_return;
    co_await leader_.amend([&](GroupState& state) {
      const auto found = state.volumes.find(id);
      if (found == state.volumes.end() || found->second.last_write != step.back().write ||
          found->second.doubt != Doubt::kNone)
        return false;
      found->second.doubt = doubt;
      found->second.given_up = was_given_up;
      return true;
    });
  }

  // A volume's records that the log lacks, and how far they have been read.
  struct Missing {
    Position first;
    Timestamp time;  // Of that one.
    Session session;
    bool is_committed = false;  // That one, as far as the copy's later records show.
    bool has_begun = false;
    std::vector<Record> attachments;
    std::vector<Record> step;
  };

  LogContext& context_;
  Leader& leader_;
  WriteAdmission& admission_;
  UnheardCopy copy_;
  StreamId stream_;
  StreamExtent held_;
  LogMark surveyed_;
  Position chain_began_;
  std::map<VolumeId, Missing> missing_;
  std::set<VolumeId> unclear_;
  std::set<VolumeId> comparable_;
  Outcome outcome_;
};

bool awaits_copies(const GroupState& state) {
  return std::ranges::any_of(state.volumes, [](const auto& entry) { return entry.second.awaits_copies; });
}

// First etcd notes the verdict and what was put back, so that no copy can forget them unseen. What the copy
// has not given then becomes strays.
Task<> strike_off(Leader& leader, UnheardCopy copy) {
  co_await leader.note_served(co_await leader.tick());
  co_await leader.update_placement([&](Placement& placement) {
    return std::erase_if(placement.unheard, [&](const UnheardCopy& each) {
             return each.epoch == copy.epoch && each.holder.node == copy.holder.node;
           }) > 0;
  });
}

}  // namespace

bool may_lack_writes(const GroupState& state) {
  return std::ranges::any_of(state.volumes, [](const auto& entry) { return may_lack_writes(entry.second); });
}

Task<> hear_late_copies(LogContext& context, Leader& leader, WriteAdmission& admission) {
  const std::vector<UnheardCopy> unheard = leader.placement().unheard;
  std::vector<UnheardCopy> with_holes;
  std::set<Epoch> unfinished;  // More of their records may yet come back.
  for (const UnheardCopy& copy : unheard) {
    if (!may_lack_writes(leader.head())) co_return;
    Hearing hearing(context, leader, admission, copy);
    const Hearing::Outcome outcome = co_await hearing.hold();
    if (!outcome.has_said_all || outcome.has_given_any) unfinished.insert(copy.epoch);
    if (outcome.has_holes) with_holes.push_back(copy);
    if (outcome.has_said_all && !outcome.has_holes) co_await strike_off(leader, copy);
  }
  for (const UnheardCopy& copy : with_holes) {
    if (!unfinished.contains(copy.epoch)) co_await strike_off(leader, copy);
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
