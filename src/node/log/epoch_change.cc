#include "node/log/epoch_change.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "node/log/choose_nodes.h"
#include "node/log/epoch_ends.h"
#include "node/log/last_commit.h"
#include "node/log/log_notes.h"
#include "node/log/lost_labels.h"
#include "node/log/noted_vouches.h"
#include "node/log/standstill.h"
#include "node/log/unheard_copies.h"
#include "protocol/timeouts.h"
#include "stored/format/clock_readings.h"

namespace varve {
namespace {

constexpr int kTriesToSwap = 3;

// A splitter that had been silent for this long when the log ended is not expected to vouch.
constexpr Duration kLongSilence = 10s;

constexpr uint64_t kPositionJump = uint64_t{1} << 32;

// Records may be missing that nothing here knows of, not even how far they had jumped, and users have their
// positions. Logs grow by far less than a record a microsecond, so the time lies beyond them all. It stays
// under 2^53. If the clock is behind what is known, a fixed jump stands in.
Position position_after_loss(Position last_known, Timestamp time) {
  const auto microseconds = std::chrono::floor<std::chrono::microseconds>(time).time_since_epoch().count();
  const Position by_time{static_cast<uint64_t>(std::max<int64_t>(microseconds, 0))};
  return by_time > last_known + 1 ? by_time : last_known + kPositionJump;
}

// A copy that has gone back by itself has a prefix of the true log, but for what it has added as the leader,
// and could not commit. So lost writes lie after etcd's note, and after any splitter's last record in that
// prefix.
Timestamp whole_beside_silent_copy(const GroupState& state, const LogEnd& end) {
  Timestamp until = std::min(end.served_until, state.time);
  const bool is_leader_lost = end.rests_on.has_value();
  for (const auto& [id, volume] : (is_leader_lost ? state : end.tail.committed).volumes)
    until = std::max(until, volume.clean_at);
  return until;
}

void await_copies(VolumeState& volume, Timestamp whole_until) {
  if (volume.doubt != Doubt::kNone) return;
  volume.doubt = Doubt::kSlight;
  volume.doubted_since = std::max(whole_until, volume.clean_at);
  volume.doubt_expires = Timestamp{};
  volume.awaits_copies = true;
}

// A live copy lacks no saved write unless it has gone back with its memory, which its clock shows. Asking
// takes a round of readings, so that is done only for volumes whose doubt no vouch would end. Returns those
// that it clears.
Task<std::set<VolumeId>> clear_silent_volumes(LogContext& context, const LogEnd& end) {
  std::set<VolumeId> silent;
  const auto is_survivor = [&](const UnheardCopy& copy) { return copy.holder.node == end.survivor; };
  if (end.doubt != Doubt::kNone || end.cut_short || end.unheard.empty() || !end.survivor ||
      std::ranges::any_of(end.unheard, is_survivor))
    co_return silent;
  const GroupState state = state_at_end(end.tail);
  for (const auto& [id, volume] : state.volumes) {
    if (may_have_a_splitter(volume) && volume.doubt == Doubt::kNone &&
        state.time - volume.clean_at > kLongSilence)
      silent.insert(id);
  }
  if (silent.empty()) co_return silent;
  const HasRunSinceRequest request{whole_beside_silent_copy(state, end)};
  try {
    Task<bool> asking =
        end.survivor == context.self
            ? with_timeout(2s, "reading the clocks", context.clock.has_run_since(request.label))
            : context.call(*end.survivor, request, 2s, Lane::kControl);
    if (co_await std::move(asking)) co_return silent;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): then they are in doubt.
  }
  co_return std::set<VolumeId>();
}

// Only the splitter's word, or an operator's, ends it. A host that was given up stays so until it attaches.
void cast_doubt(GroupState& state, const LogEnd& end, const Placement& placement, Timestamp recovered,
                const std::set<VolumeId>& cleared) {
  const Timestamp whole_until = whole_beside_silent_copy(state, end);
  for (auto& [id, volume] : state.volumes) {
    const auto announced = placement.announced.find(id);
    const bool attached_since =
        announced != placement.announced.end() && announced->second.attachments > state.attachments;
    if ((!may_have_a_splitter(volume) || cleared.contains(id)) && !attached_since) continue;
    if (end.doubt == Doubt::kNone) {
      await_copies(volume, whole_until);
      continue;
    }
    volume.awaits_copies = false;
    if (volume.doubt == Doubt::kNone) volume.doubted_since = state.time;
    if (!volume.is_held_at(state.time)) volume.held_since = state.time;
    if (attached_since) volume.given_up = false;
    volume.doubt_expires.reset();
    volume.doubted_at = recovered;
    volume.doubt = std::max(volume.doubt, end.doubt);
  }
}

// A volume whose very attachment may be lost still belongs to the group, and no later moment is a point until
// it is copied. If a believable copy lacks the attachment it most likely was never committed, so that is a
// first copy. It becomes a gap if the splitter says otherwise.
void add_lost_volumes(GroupState& state, const LogEnd& end, const Placement& placement) {
  for (const auto& [id, attach] : placement.announced) {
    if (attach.attachments <= state.attachments || state.volumes.contains(id)) continue;
    if (const auto namesake = state.find_volume(attach.volume)) state.volumes.erase(*namesake);
    state.add_volume(id, attach, state.time);
    state.volumes.at(id).doubted_since = state.volumes.at(id).held_since = state.time;
    if (end.believable == 0) {
      state.lose_volume(id);
    } else if (end.doubt == Doubt::kNone) {
      await_copies(state.volumes.at(id), state.time);
    }
  }
}

// A stopped splitter that may start alone holds back its group's later moments. Up to release 0.2.0 its stop
// did not say so, and it may have started while the nodes were down.
void hold_for_old_stops(GroupState& state, Timestamp served_until) {
  for (auto& [id, volume] : state.volumes) {
    if (volume.may_start_alone && !volume.vouched_until)
      volume.vouched_until = std::max(state.time, served_until);
  }
}

// Copies that have gone back may have made records of their own, but took none from a splitter whose writes
// they had lost. So those writes lie after that splitter's last record.
Timestamp last_moment_before_loss(const GroupState& state, const LogEnd& end) {
  if (!end.verified_until) return state.time;
  Timestamp heard;
  for (const auto& [id, volume] : state.volumes) heard = std::max(heard, volume.clean_at);
  for (const auto& [id, volume] : state.volumes) {
    if (may_have_a_splitter(volume)) heard = std::min(heard, volume.clean_at);
  }
  return std::min(state.time, std::max(heard, *end.verified_until));
}

// A copy that has run all along would have any write that the others have forgotten.
std::optional<Timestamp> standstill_of_every_copy(const LogEnd& end, const LogSpan& open, Timestamp label) {
  std::optional<Timestamp> since;
  for (const Holder& holder : open.holders) {
    const auto heard = end.clocks.find(holder.node);
    if (heard == end.clocks.end()) return std::nullopt;
    const std::optional<Timestamp> began = began_if_after(heard->second.word.standstill, label);
    if (!began) return std::nullopt;
    since = std::min(*began, since.value_or(*began));
  }
  return since;
}

struct Recorded {
  Versioned<Placement> placement;
  Versioned<GroupState> released;
  Versioned<LogNote> note;
  NewRefusals heard;  // By any node, after that note.
};

Record opening_snapshot(const LogEnd& end, const Recorded& log, const std::optional<LostTail>& loss,
                        const ClusterClock& clock, std::optional<Timestamp> unconfirmed,
                        const std::set<VolumeId>& cleared) {
  const Placement& placement = log.placement.value;
  GroupState state = state_at_end(end.tail);
  const Timestamp end_time = state.time;
  const Timestamp whole_until = last_moment_before_loss(state, end);
  const Timestamp cluster_time = clock.time();
  const Timestamp time = std::max({cluster_time, end_time + 1ns, end.served_until + 1ns});
  const std::vector<Outage> unplaced = unplaced_times(state);
  if (clock.has_news_for(state)) add_reading(state, clock.read_for(state, time));
  if (unconfirmed) leave_unconfirmed(state, *unconfirmed, time);
  if (end.doubt != Doubt::kNone || !end.unheard.empty()) {
    cast_doubt(state, end, placement, time, cleared);
    add_lost_volumes(state, end, placement);
  }
  for (const auto standstill :
       {clock.standstill_since(end_time), standstill_of_every_copy(end, placement.open, end_time)}) {
    if (standstill) doubt_standstill(state, *standstill);
  }
  hold_for_old_stops(state, end.served_until);

  // A log that begins with a time follows a deleted group of its name, whose positions users still have.
  const bool follows_namesake = state.position == Position{} && end_time != Timestamp{};
  const bool unusual = end.from_disks || loss.has_value() || follows_namesake;
  const Position last = std::max(state.position, placement.open.first);
  state.position = unusual ? position_after_loss(std::max(last, end.noted), time) : last + 1;
  state.time = time;
  state.attachments = placement.attachments;
  add_vouches(state, placement, end.tail.end().position);
  if (has_new_vouches(placement)) state.last_news = state.position;
  if (unusual || unplaced_times(state) != unplaced) state.last_news = state.position;
  if (end.cut_short) {
    add_verdicts(state, log.note.value, log.released.value);
    add_verdicts(state, {.refusals = log.heard}, log.released.value);
  }
  if (end.cut_short) state.lose_history(whole_until);
  if (loss) state.lose_history(loss->after);

  Record snapshot = make_record(RecordKind::kSnapshot, encode(state));
  snapshot.position = state.position;
  snapshot.time = time;
  snapshot.hash = snapshot.hash_after(state.hash);
  return snapshot;
}

// The last record that the next epoch's snapshot comes after.
LogMark last_kept(const LogEnd& end, const std::optional<LostTail>& loss) {
  const LogMark last = end.tail.end();
  return loss && loss->first <= last.position ? LogMark{loss->first - 1, loss->hash} : last;
}

// The spans that hold the old records, once the tail is on `holders`.
std::vector<LogSpan> close_spans(const Placement& old, const LogTail& tail,
                                 const std::vector<Holder>& holders, Position unwanted,
                                 const std::optional<LostTail>& loss, bool is_out_of_room) {
  std::vector<LogSpan> spans = old.closed;
  // The next snapshot says all that a lone one does. Kept, they would use up the room that opens epochs.
  if (!is_out_of_room || tail.committed.position != old.open.first || !tail.records.empty()) {
    spans.push_back(old.open);
    spans.back().last = Position{UINT64_MAX};
  }
  const auto end_at = [&](LogMark end) {
    for (LogSpan& span : spans) {
      if (span.last > end.position) std::tie(span.last, span.hash) = std::tie(end.position, end.hash);
    }
  };
  end_at(tail.committed.mark());
  if (!tail.records.empty()) {
    spans.push_back(
        {old.open.epoch, tail.records.front().position, tail.end().position, holders, {}, tail.end().hash});
  }
  if (loss) end_at({loss->first - 1, loss->hash});
  std::erase_if(spans, [&](const LogSpan& span) { return span.last < span.first || span.last <= unwanted; });
  return spans;
}

// Beyond what etcd knew, a copy that was not heard may have other records than those that were.
EpochEnd end_of_epoch(const LogEnd& end, const Recorded& log, const std::optional<LostTail>& loss) {
  const LogMark last = last_kept(end, loss);
  if (!end.from_disks && end.unheard.empty()) return {last.position, last};
  const Position noted = end.cut_short ? Position{} : log.note.value.last.position;
  const Position known = std::max({noted, log.released.value.position, log.placement.value.open.first});
  return {std::min(known, last.position), last};
}

Task<std::vector<NodeName>> choose_copies(LogContext& context, const GroupInfo& group, const LogSpan& open,
                                          const EpochChange& change) {
  if (!change.copies.empty()) co_return change.copies;
  const size_t count = std::max<size_t>(group.policy.copies, kLeastCopies);
  co_return co_await choose_nodes(context, {count, {context.self}, open.nodes(), change.avoid, change.stuck});
}

bool is_better(const LogContext& context, const std::vector<NodeName>& copies, std::vector<NodeName> old,
               size_t wanted, const EpochChange& change) {
  if (std::ranges::is_permutation(copies, old)) return false;
  if (change.is_for_zones && context.zones_of(copies).size() <= context.zones_of(old).size()) return false;
  std::erase_if(old, [&](const NodeName& node) { return change.stuck.contains(node); });
  return copies.size() >= std::max(kLeastCopies, std::min(old.size(), wanted));
}

// If etcd's leader fails meanwhile the answer is lost, and a mirror may take seconds to show what happened.
Task<bool> swap_placement(Kv& kv, GroupId group, KvTransaction swap, Epoch next) {
  for (int tries = 1;; ++tries) {
    try {
      if (co_await kv.commit(swap)) co_return true;
      if (tries == 1) co_return false;
      break;
    } catch (const Error&) {
      if (tries == kTriesToSwap) throw;
    }
  }
  co_return (co_await load<Placement>(kv, placement_key(group))).value.open.epoch == next;
}

// For a log that may have lost records. Its leader may have told other nodes of a gap that etcd never heard
// of.
Task<NewRefusals> ask_nodes_for_refusals(LogContext& context, GroupId group, Position noted,
                                         std::vector<NodeName> nodes) {
  NewRefusals newest{.as_of = noted};
  co_await parallel_for(nodes.size(), nodes.size(), [&](size_t index) -> Task<> {
    try {
      NewRefusals heard =
          co_await context.call(nodes[index], NewRefusalsRequest{group}, 500ms, Lane::kControl);
      if (heard.as_of > newest.as_of) newest = std::move(heard);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a recovery cannot wait for every node.
    }
  });
  co_return newest;
}

// In this order, the spans cover everything after the released record.
Task<Recorded> load_log(Kv& kv, const GroupInfo& group, Epoch open) {
  Recorded log{.placement = co_await load<Placement>(kv, placement_key(group.id))};
  if (!log.placement.exists() || log.placement.value.deleted || log.placement.value.open.epoch != open)
    throw Error(ErrorCode::kNotLeader, "the log of {} has moved on", group.name);
  co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
    if (part == 0) log.released = co_await load<GroupState>(kv, released_key(group.id));
    if (part == 1) log.note = co_await load_note(kv, group.id, log.placement.value);
  });
  co_return log;
}

// For the node's log, which is where an operator looks after a slow failover.
class StepTimes {
 public:
  void note(std::string_view step) {
    const auto took = std::chrono::round<std::chrono::milliseconds>(now() - std::exchange(last_, now()));
    text_ += fmt::format("{}{} {}", text_.empty() ? "" : ", ", step, took.count());
  }
  const std::string& text() const { return text_; }

 private:
  Instant last_ = now();
  std::string text_;
};

}  // namespace

Task<std::optional<NewEpoch>> change_epoch(LogContext& context, GroupInfo group, EpochChange change) {
  StepTimes times;
  co_await with_timeout(1s, "reading another node's clock", context.clock.wait_until_checked());
  Recorded log = co_await load_log(context.kv, group, change.from);
  const auto& [old, released, note, heard] = log;
  times.note("read");
  const std::vector<NodeName> old_copies = old.value.open.nodes();
  const std::vector<NodeName> copies = co_await choose_copies(context, group, old.value.open, change);
  if (change.optional && !is_better(context, copies, old_copies, group.policy.copies, change))
    co_return std::nullopt;
  if (copies.size() < kLeastCopies) throw Error(ErrorCode::kUnavailable, "no second node can take a copy");
  if (change.loss && change.loss->first <= released.value.position) change.loss.reset();
  times.note("choose");

  Foreknowledge known{.note = note, .testimonies = std::move(change.testimonies)};
  if (change.stop_leading) known.own = change.stop_leading();
  const std::optional<LogMark> own_end = known.own ? std::optional(known.own->end()) : std::nullopt;
  LogEnd end = co_await find_log_end(context, group.id, old.value, released.value, std::move(known));
  if (end.cut_short || end.doubt != Doubt::kNone) {
    log.note = co_await load_note(context.kv, group.id, old.value);  // As of the seal.
    const auto all = context.directory.nodes().all() | std::views::keys;
    log.heard = co_await ask_nodes_for_refusals(context, group.id, note.value.refusals.as_of,
                                                {all.begin(), all.end()});
  } else if (!end.unheard.empty()) {
    // Every node was told, so it asks only those for which the failover must wait anyway.
    std::vector<NodeName> others = copies;
    std::erase_if(others, [&](const NodeName& node) { return node == end.survivor; });
    log.heard = co_await ask_nodes_for_refusals(context, group.id, note.value.refusals.as_of, others);
  }
  if (!heard.gaps.empty() && heard.as_of > end.tail.end().position) end.cut_short = end.from_disks = true;
  std::optional<LastCommit> last_commit;
  if (change.from != Epoch{} && (end.from_disks || change.loss)) {
    last_commit = co_await LastCommit::load(context.kv, group);
    co_await last_commit->require_no_later_than(last_kept(end, change.loss).position, context.kv, released);
  }
  std::optional<Timestamp> unconfirmed;
  if (!own_end) unconfirmed = co_await find_unconfirmed(context, end, old_copies);
  const std::set<VolumeId> cleared = co_await clear_silent_volumes(context, end);
  times.note("seal");

  NewEpoch next;
  const Record snapshot = opening_snapshot(end, log, change.loss, context.clock, unconfirmed, cleared);
  LogSpan open{.epoch = epoch_after(last_epoch(old.value)),
               .first = snapshot.position,
               .holders = std::vector<Holder>(copies.size())};
  bool is_out_of_room = false;
  co_await parallel_for(copies.size(), copies.size(), [&](size_t index) -> Task<> {
    const OpenRequest request{{group.id, open.epoch}, snapshot, change.from, end.tail.records};
    Task<OpenReply> opening = context.ask(copies[index], request, kOpenTimeout, Lane::kEpochs);
    if (copies[index] == context.self)
      opening = with_timeout(kOpenTimeout, "opening an epoch", std::move(opening));
    const OpenReply reply = co_await std::move(opening);
    open.holders[index] = {copies[index], reply.journal};
    is_out_of_room = is_out_of_room || reply.fullness > Copies::kAppendLimit;
    context.peers.note_pressure(copies[index], {reply.fullness, context.pressure(copies[index]).group_limit});
    next.lives[copies[index]] = reply.life;
    context.clock.hear_copy(copies[index], snapshot.time, reply.wall_time);
  });
  co_await context.clock.confirm(state_at_end({.records = {snapshot}}));
  times.note("copy");

  next.state.apply(snapshot);
  const EpochEnd epoch_end = end_of_epoch(end, log, change.loss);

  // The old leader may release records meanwhile. That changes nothing in the end of a live copy, so the tail
  // is not copied again.
  for (int tries = 1;; ++tries) {
    next.placement = old.value;
    next.placement.open = open;
    next.placement.abandoned.clear();
    const uint64_t called_off = std::exchange(next.placement.tries_called_off, 0);
    std::ranges::copy(end.unheard, std::back_inserter(next.placement.unheard));
    if (!may_lack_writes(next.state)) next.placement.unheard.clear();
    const size_t vouches = old.value.vouches.size();
    take_up_vouches(next.placement, released.value.position);
    next.placement.opened = make_note(open.epoch, next.state, released.value);
    next.placement.closed =
        close_spans(old.value, end.tail, open.holders, released.value.position, change.loss, is_out_of_room);
    note_end(next.placement, old.value, epoch_end, next.state, released.value.position);
    next.released = released.value;
    KvTransaction swap{
        .expect = {{placement_key(group.id), old.revision}, {released_key(group.id), released.revision}},
        .changes = {{placement_key(group.id), encode(next.placement)}}};
    if (end.rests_on) swap.expect.emplace_back(notes_key(old.value.leader()), end.rests_on->revision);
    if (last_commit) last_commit->fence(swap, change.term, open.epoch);
    if (co_await swap_placement(context.kv, group.id, swap, open.epoch)) break;
    const std::pair before(old.revision, released.revision);
    log = co_await load_log(context.kv, group, change.from);
    if (end.rests_on && std::exchange(*end.rests_on, note).value != note.value)
      throw Error(ErrorCode::kUnavailable, "the last leader has noted more meanwhile");
    if (tries == kTriesToSwap ||
        ((end.from_disks || change.loss) && before != std::pair(old.revision, released.revision)) ||
        old.value.attachments != next.placement.attachments || old.value.vouches.size() != vouches ||
        old.value.tries_called_off != called_off) {
      throw Error(ErrorCode::kUnavailable, "the placement changed meanwhile");
    }
  }
  times.note("swap");
  next.continues =
      own_end == end.tail.end() && !end.from_disks && !change.loss && !has_new_vouches(old.value);
  spdlog::info("{}: epoch {} on {} (ms to {})", group.name, epoch_count(open.epoch), fmt::join(copies, ", "),
               times.text());
  if (change.loss || end.cut_short)
    spdlog::error("{}: every copy of some writes is lost, so a gap is open", group.name);
  co_return next;
}

}  // namespace varve
