#include "node/log/span_repair.h"

#include "node/log/choose_nodes.h"
#include "node/log/read_span.h"

namespace varve {
namespace {

constexpr size_t kCopyBytes = 1 * kMiB;
constexpr Duration kLongestTurn = 300ms;
constexpr Duration kAskTimeout = 500ms;
constexpr Duration kStoreTimeout = 10s;

Position first_unreleased(const Leader& leader, const LogSpan& span) {
  return std::max(span.first, leader.released().position + 1);
}

Task<std::vector<NodeName>> sound_holders(LogContext& context, const Leader& leader, const LogSpan& span) {
  std::vector<NodeName> sound;
  co_await parallel_for(span.holders.size(), span.holders.size(), [&](size_t index) -> Task<> {
    const NodeName& node = span.holders[index].node;
    const HoldsRequest request{{leader.group().id, span.epoch}, first_unreleased(leader, span), span.end()};
    try {
      if (co_await context.ask(node, request, kAskTimeout, Lane::kControl)) sound.push_back(node);
    } catch (const Error&) {  // A silent holder is not sound.
    }
  });
  co_return sound;
}

// Returns the identity of the journal that took the copy, or nothing if there was nothing left to copy.
Task<std::optional<uint64_t>> copy_span(LogContext& context, Leader& leader, const LogSpan& span,
                                        NodeName to) {
  std::optional<uint64_t> journal;
  for (Position next = first_unreleased(leader, span); next <= span.last;) {
    // All of a node's logs take turns, and rest for as long as a step took, so copying slows down just when
    // hosts' writes are waiting too. A step that is stuck gives up its turn.
    auto turn = co_await context.repair_turn.acquire();
    const Instant began = now();
    const auto overdue = runtime().at(began + kLongestTurn, [&] { turn = {}; });
    next = std::max(next, first_unreleased(leader, span));
    if (next > span.last) break;
    std::vector<Record> records = co_await read_span(context, leader.group().id, span, next, kCopyBytes);
    if (records.empty())
      co_return std::nullopt;  // Released meanwhile, or lost, which the shipper's read records.
    next = records.back().position + 1;
    const uint64_t taker = co_await context.ask(
        to, StoreRequest{{leader.group().id, span.epoch}, std::move(records)}, kStoreTimeout, Lane::kBulk);
    if (journal.value_or(taker) != taker) throw Error(ErrorCode::kUnavailable, "{} was wiped meanwhile", to);
    journal = taker;
    if (next <= span.last) co_await sleep_for(std::min(now() - began, kLongestTurn));
  }
  co_return journal;
}

}  // namespace

Task<> repair_spans(LogContext& context, Leader& leader) {
  const size_t wanted = leader.group().policy.copies;
  const Epoch epoch = leader.placement().open.epoch;
  bool missing = false;
  // The newest first: the oldest are about to be shipped.
  std::vector<LogSpan> spans = leader.placement().closed;
  std::ranges::reverse(spans);
  for (const LogSpan& span : spans) {
    if (span.last <= leader.released().position) continue;
    const std::vector<NodeName> sound = co_await sound_holders(context, leader, span);
    if (sound.size() >= wanted || span.last <= leader.released().position) continue;
    missing = true;
    leader.set_whole_in({});
    const auto chosen = co_await choose_nodes(
        context, {sound.size() + 1, sound, leader.placement().open.nodes(), {span.barred}});
    if (chosen.size() == sound.size() || chosen.back() == span.barred) continue;
    const std::optional<uint64_t> journal = co_await copy_span(context, leader, span, chosen.back());
    if (!journal) continue;
    // The silent holders stay listed, as one may come back.
    co_await leader.update_placement([&](Placement& placement) {
      const auto stored = std::ranges::find(placement.closed, span.first, &LogSpan::first);
      if (stored == placement.closed.end() || stored->is_held_by(chosen.back())) return false;
      stored->holders.push_back({chosen.back(), *journal});
      return true;
    });
  }
  if (!missing) leader.set_whole_in(epoch);
}

}  // namespace varve
