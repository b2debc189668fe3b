#include "node/log/log_end.h"

#include "node/log/inherited_tail.h"
#include "node/log/log_notes.h"
#include "node/log/read_span.h"
#include "node/log/sealed_copies.h"

namespace varve {
namespace {

constexpr size_t kReplayBytes = 8 * kMiB;

// A journal that was wiped, or whose damage may hide the stream's end, has a new identity. That means
// "unknown", never "empty".
bool is_believable(const Holder& holder, const SealReply& answer, const LogSpan& open, Position released) {
  return !answer.has_gone_back && answer.journal == holder.journal &&
         (answer.extent || released >= open.first);
}

void count_witnesses(LogEnd& end, const SealedCopies& sealed, Position released, Position noted) {
  const LogSpan& open = sealed.open();
  noted = std::max({noted, released, open.first});
  const auto is_witness = [&](const Holder& holder, const SealReply& answer) {
    return answer.live || (is_believable(holder, answer, open, released) &&
                           (answer.extent ? answer.extent->last : released) >= noted);
  };
  for (const Holder& holder : open.holders) {
    const auto answer = sealed.answers().find(holder.node);
    const bool is_heard = answer != sealed.answers().end() && is_witness(holder, answer->second);
    // If it has more than the end, its records could not be fetched.
    if (is_heard && answer->second.extent.value_or(StreamExtent{}).last <= end.tail.end().position) {
      ++end.believable;
    } else {
      end.unheard.push_back({holder, open.epoch, released, noted});
    }
  }
}

void note_in_flight(LogEnd& end, std::span<const Record> records) {
  for (const Record& record : records) {
    end.in_flight.erase(end.in_flight.begin(), end.in_flight.upper_bound(last_committed_before(record)));
    if (record.changes_content()) end.in_flight[record.position] = record.time;
  }
}

// A successor that failed may have sent a journal records that its clock was never asked about.
void note_witnessed(LogEnd& end, const SealedCopies& sealed, const Placement& placement) {
  end.witnessed = placement.open.first;
  end.clocks = sealed.clocks();
  for (const auto& [node, answer] : sealed.answers()) {
    if (node == placement.leader()) {
      end.is_leader_live = answer.live.has_value();
      continue;
    }
    end.harmless_after = std::max(end.harmless_after, answer.harmless_after);
    if (answer.live) {
      end.witnessed = std::max(end.witnessed, answer.live->end().position);
    } else if (answer.extent && !answer.has_later_try && placement.tries_called_off == 0) {
      end.witnessed = std::max(end.witnessed, answer.extent->last);
    }
  }
}

// Rebuilds the end from the journals, starting at the newest snapshot or the released state.
Task<LogEnd> replay(LogContext& context, GroupId group, const Placement& placement,
                    const GroupState& released, const SealedCopies& sealed) {
  LogSpan open = sealed.open();
  open.last = {};
  Position on_two_nodes;
  Position next = released.position + 1;
  for (const auto& [node, answer] : sealed.answers()) {
    if (!answer.extent) continue;
    on_two_nodes = std::max(on_two_nodes, std::min(open.last, answer.extent->last));
    open.last = std::max(open.last, answer.extent->last);
    next = std::max(next, answer.extent->last_snapshot);
  }
  std::vector<LogSpan> spans = placement.closed;
  if (open.last >= open.first) spans.push_back(open);

  LogEnd end{.tail = {.committed = released}, .from_disks = true};
  bool skipped = next != released.position + 1;
  while (const LogSpan* span = span_reaching(spans, next)) {
    auto records = co_await read_span(context, group, *span, std::max(next, span->first), kReplayBytes);
    Position committed = std::max(on_two_nodes, placement.open.first);
    if (!records.empty()) committed = std::max(committed, last_committed_before(records.back()));
    if (std::exchange(skipped, false) && (records.empty() || committed < next)) {
      next = released.position + 1;  // The snapshot is damaged or uncommitted, so take the long way up to it.
      continue;
    }
    end.cut_short = records.empty() || !records.front().may_follow(end.tail.end());
    if (end.cut_short) break;
    next = records.back().position + 1;
    note_in_flight(end, records);
    std::ranges::move(records, std::back_inserter(end.tail.records));
    end.tail.commit_through(committed);
  }
  co_return end;
}

// Whether every splitter that could have been acknowledged has said that this end has all its writes.
bool splitters_agree(const GroupState& state, const Placement& placement, const Testimonies& testimonies) {
  return state.attachments == placement.attachments &&
         std::ranges::all_of(state.volumes, [&](const auto& entry) {
           const auto& [id, volume] = entry;
           if (!may_have_a_splitter(volume)) return true;
           const auto host = testimonies.find(volume.host);
           if (host == testimonies.end()) return false;
           const auto said = host->second.find(id);
           return (said != host->second.end() && said->second.session == volume.session &&
                   said->second.acknowledged <= volume.last_write);
         });
}

}  // namespace

GroupState state_at_end(const LogTail& tail) {
  GroupState state = tail.committed;
  for (const Record& record : tail.records) state.apply(record);
  return state;
}

Task<LogEnd> find_log_end(LogContext& context, GroupId group, const Placement& placement,
                          const GroupState& released, Foreknowledge known) {
  const LogSpan& open = placement.open;
  if (open.epoch == Epoch{} && !placement.closed.empty()) {
    GroupState end = co_await end_inherited_tail(context, group, placement.closed, released);
    co_return LogEnd{{std::move(end)}, true};
  }
  if (open.epoch == Epoch{}) co_return LogEnd{{released}, released.position != Position{}};
  SealedCopies sealed(context, group, placement);
  co_await sealed.seal(released, known.note.value.last.position, known.own);
  const auto& answers = sealed.answers();
  const auto leader = answers.find(placement.leader());
  Timestamp later_until;
  for (const auto& [node, answer] : answers) later_until = std::max(later_until, answer.later_until);
  if (std::optional<LogTail> live = co_await sealed.find_live_end(known.note.value)) {
    const bool is_outdated = later_until > live->committed.time;
    LogEnd end{std::move(*live), is_outdated, is_outdated ? Doubt::kStrong : Doubt::kNone, 0, is_outdated};
    end.served_until = known.note.value.time;
    // The opening confirms this node's own clock, and with it the labels that it gave.
    if (!known.own) note_in_flight(end, end.tail.records);
    note_witnessed(end, sealed, placement);
    for (const auto& [node, answer] : answers) {
      if (answer.live && end.survivor != context.self) end.survivor = node;
    }
    if (!is_outdated) count_witnesses(end, sealed, released.position, known.note.value.last.position);
    if (leader == answers.end() || !leader->second.live) end.rests_on = known.note;
    co_return end;
  }

  const Versioned<LogNote> note = co_await load_note(context.kv, group, placement);
  co_await sealed.drop_other_logs(note.value);
  std::multiset<Position> believable;  // Where each such copy ends.
  std::optional<NodeName> awaited;
  for (const Holder& holder : open.holders) {
    if (const auto answer = answers.find(holder.node); answer != answers.end()) {
      if (!is_believable(holder, answer->second, open, released.position)) continue;
      believable.insert(answer->second.extent ? answer->second.extent->last : released.position);
    } else if (!co_await context.was_removed(holder.node)) {
      awaited = holder.node;
    }
  }
  const auto keep_waiting = [&] {
    return Error(
        ErrorCode::kUnavailable,
        "the newest writes may be only on {}, which does not answer: bring it back, or remove it and "
        "accept a gap",
        awaited.value_or(""));
  };
  // Testimony counts only if it was given after the epoch was sealed, which this node's own restart did.
  if (awaited && !open.is_held_by(context.self)) throw keep_waiting();
  if (awaited && answers.contains(context.self) && answers.at(context.self).has_gone_back)
    throw keep_waiting();

  LogEnd end = co_await replay(context, group, placement, released, sealed);
  if (leader == answers.end()) end.rests_on = note;
  const Position last = end.tail.end().position;
  // A damaged record that a believable copy never got was not committed, unless that copy's disk is old.
  const bool met_damage = std::exchange(
      end.cut_short, end.cut_short && (awaited || believable.empty() || last < *believable.begin()));
  end.cut_short = end.cut_short || last < note.value.news.position || later_until > end.tail.committed.time;
  const auto reaches_note = [&](const auto& entry) {
    return entry.second.extent && entry.second.extent->last >= note.value.news.position;
  };
  if (last < note.value.news.position && std::ranges::none_of(answers, reaches_note))
    end.verified_until = std::max(released.time, placement.opened.time);
  end.served_until = note.value.time;
  note_witnessed(end, sealed, placement);
  end.noted = note.value.last.position;
  end.believable = believable.size();
  if (!awaited) {
    end.doubt = believable.size() >= 2 && !met_damage ? Doubt::kSlight : Doubt::kStrong;
  } else if (end.cut_short || !splitters_agree(state_at_end(end.tail), placement, known.testimonies)) {
    throw keep_waiting();
  }
  co_return end;
}

}  // namespace varve
