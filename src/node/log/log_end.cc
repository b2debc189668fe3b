#include "node/log/log_end.h"

#include "node/log/read_span.h"
#include "protocol/timeouts.h"

namespace varve {
namespace {

constexpr size_t kReplayBytes = 8 * kMiB;

using Answers = std::map<NodeName, SealReply>;

struct Sealed {
  Answers answers;
  std::set<NodeName> gone_back;  // Their answers are not live, though they have not restarted.
};

Position last_of(const LogTail& tail) { return tail.committed.position + tail.records.size(); }

// Stops at the first live copy, as one seal is enough: a commit needs every copy.
Task<Sealed> seal(LogContext& context, StreamId stream, const LogSpan& open, const Foreknowledge& known) {
  Sealed sealed;
  bool found_live = false;
  Signal changed;
  Scope asking;
  std::vector<NodeName> nodes = open.nodes();
  std::ranges::stable_partition(nodes, [&](const NodeName& node) { return node == context.self; });
  for (const NodeName& node : nodes) {
    if (found_live) break;
    asking.spawn([&, node]() -> Task<> {
      try {
        SealReply reply = co_await context.ask(node, SealRequest{stream}, kSealTimeout, Lane::kControl);
        const bool has_led = node == open.holders.front().node;
        if (reply.live && (last_of(*reply.live) < known.committed || (has_led && known.leader_went_back))) {
          sealed.gone_back.insert(node);
          reply.live.reset();
          if (has_led) reply = {.has_later_records = reply.has_later_records};
        }
        found_live = found_live || reply.live.has_value();
        sealed.answers[node] = std::move(reply);
      } catch (const Error&) {  // The caller sees who is missing.
      }
      changed.notify();
    });
  }
  while (!found_live && asking.size() > 0) co_await changed.wait();
  asking.cancel();
  co_return sealed;
}

// A journal that was wiped, or whose damage may hide the stream's end, has a new identity. That means
// "unknown", never "empty".
bool is_believable(const Holder& holder, const SealReply& answer, const LogSpan& open, Position released) {
  return answer.journal == holder.journal && (answer.extent || released >= open.first);
}

// Rebuilds the end from the journals, starting at the newest snapshot or the released state.
Task<LogEnd> replay(LogContext& context, GroupId group, const Placement& placement,
                    const GroupState& released, const Answers& answers, std::optional<NodeName> barred) {
  LogSpan open = placement.open;
  if (barred) open.bar(*barred);
  open.last = {};
  Position on_two_nodes;
  Position next = released.position + 1;
  for (const auto& [node, answer] : answers) {
    if (!answer.extent) continue;
    on_two_nodes = std::max(on_two_nodes, std::min(open.last, answer.extent->last));
    open.last = std::max(open.last, answer.extent->last);
    next = std::max(next, answer.extent->last_snapshot);
  }
  std::vector<LogSpan> spans = placement.closed;
  if (open.last >= open.first) spans.push_back(open);

  LogEnd end{.tail = {.committed = released}, .from_disks = true, .barred = barred};
  std::deque<Record> tail;
  bool skipped = next != released.position + 1;
  while (const LogSpan* span = span_reaching(spans, next)) {
    auto records = co_await read_span(context, group, *span, std::max(next, span->first), kReplayBytes);
    Position committed = std::max(on_two_nodes, placement.open.first);
    if (!records.empty())
      committed = std::max(committed, records.back().position - records.back().uncommitted - 1);
    if (std::exchange(skipped, false) && (records.empty() || committed < next)) {
      next = released.position + 1;  // The snapshot is damaged or uncommitted, so take the long way up to it.
      continue;
    }
    end.cut_short = records.empty();
    if (end.cut_short) break;
    next = records.back().position + 1;
    std::ranges::move(records, std::back_inserter(tail));
    for (; !tail.empty() && tail.front().position <= committed; tail.pop_front()) {
      end.tail.committed.apply(tail.front());
    }
  }
  end.tail.records.assign(tail.begin(), tail.end());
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
  if (open.epoch == Epoch{}) co_return LogEnd{{released}, released.position != Position{}};
  Sealed sealed = co_await seal(context, {group, open.epoch}, open, known);
  Answers& answers = sealed.answers;
  std::optional<NodeName> barred;
  if (sealed.gone_back.contains(placement.leader())) barred = placement.leader();
  const bool is_outdated =
      std::ranges::any_of(answers, [](const auto& entry) { return entry.second.has_later_records; });
  for (auto& [node, answer] : answers) {
    if (!answer.live) continue;
    if (is_outdated) co_return LogEnd{std::move(*answer.live), true, Doubt::kStrong, 0, true, {}, barred};
    co_return LogEnd{.tail = std::move(*answer.live), .barred = barred};
  }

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
  if (awaited && sealed.gone_back.contains(context.self)) throw keep_waiting();

  LogEnd end = co_await replay(context, group, placement, released, answers, barred);
  const Served served = (co_await load<Served>(context.kv, served_key(group))).value;
  const Position last = last_of(end.tail);
  // A damaged record that a believable copy never got was not committed, unless that copy's disk is old.
  const bool met_damage = std::exchange(
      end.cut_short, end.cut_short && (awaited || believable.empty() || last < *believable.begin()));
  const Position reached = (co_await load<Reached>(context.kv, reached_key(placement.leader()))).value[group];
  const Position committed = std::max({served.news, reached, end.tail.committed.position});
  end.cut_short = end.cut_short || last < committed || is_outdated;
  end.served_until = std::max(served.time, (co_await load<Timestamp>(context.kv, shipped_key(group))).value);
  end.believable = believable.size();
  if (!awaited) {
    end.doubt = believable.size() >= 2 && !met_damage ? Doubt::kSlight : Doubt::kStrong;
  } else if (end.cut_short || !splitters_agree(state_at_end(end.tail), placement, known.testimonies)) {
    throw keep_waiting();
  }
  co_return end;
}

}  // namespace varve
