#include "node/log/lost_labels.h"

namespace varve {
namespace {

constexpr Duration kClockPatience = 2s;

Timestamp last_write_in(const LogTail& tail) {
  Timestamp written;
  for (const auto& [id, volume] : tail.committed.volumes) written = std::max(written, volume.written_at);
  for (const Record& record : tail.records) {
    if (record.changes_content()) written = record.time;
  }
  return written;
}

// A copy lets a label pass that is early by no more than its record seemed late. That is within the promised
// precision once the write has been in flight for as long again, and a leader that still runs shows
// any error anyway. And skew must not leave the log ahead of the
// clock.
Task<> outwait_labels(LogContext& context, const LogEnd& end) {
  const Timestamp time = context.clock.time();
  const Timestamp last = end.tail.records.empty() ? end.tail.committed.time : end.tail.records.back().time;
  Timestamp until = last - time <= kOrdinarySkew ? last : time;
  if (!end.in_flight.empty() && !end.is_leader_live) {
    const Timestamp latest = std::min(end.in_flight.rbegin()->second, time) + (2 * kLongestAllowance);
    until = std::max(until, std::min(end.harmless_after, latest));
  }
  if (until > time) co_await sleep_for(until - time);
}

}  // namespace

Task<std::optional<Timestamp>> find_unconfirmed(LogContext& context, const LogEnd& end,
                                                std::vector<NodeName> copies) {
  co_await outwait_labels(context, end);
  const GroupState& committed = end.tail.committed;
  const Timestamp written = last_write_in(end.tail);
  const Timestamp last_round = committed.time - context.clock.time_to_notice();
  const Timestamp label = std::max(written, last_round);

  // A leader that was paused with its host labels too early until a copy answers.
  std::set<NodeName> witnesses;
  if (end.in_flight.upper_bound(end.is_leader_live ? Position{} : end.witnessed) != end.in_flight.end())
    witnesses.insert(copies.front());
  Timestamp earliest = end.in_flight.empty() ? written : end.in_flight.begin()->second - 1ns;

  // Copies that are paused together confirm each other's labels, until their leader next reads the others.
  if (!context.are_most_nodes(copies.size()) && written != Timestamp{}) {
    if (end.survivor) copies = {*end.survivor};
    witnesses.insert(copies.begin(), copies.end());
    earliest = {};
    co_await with_timeout(kClockPatience, "reading the clocks", context.clock.compare_after(label));
  }

  const Timestamp fallback = std::min(last_round, committed.borne_out_until.value_or(last_round));
  Timestamp since = written;
  for (auto [node, heard] : end.clocks) {
    if (!witnesses.contains(node)) continue;
    if (node == context.self) {
      heard.asked = now();
      heard.word = context.clock.word();
      heard.answered = now();
    }
    if (const auto wrong = context.clock.wrong_since(heard, label, fallback))
      since = std::min(since, std::max(*wrong, earliest));
  }
  co_return since < written ? std::optional(since) : std::nullopt;
}

}  // namespace varve
