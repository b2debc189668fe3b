#include "node/log/read_span.h"

#include <spdlog/spdlog.h>

namespace varve {
namespace {

constexpr Duration kFetchTimeout = 10s;

Task<> mend(LogContext& context, NodeName node, StreamId stream, std::vector<Record> records) {
  try {
    co_await context.ask(node, StoreRequest{stream, std::move(records)}, kFetchTimeout, Lane::kBulk);
    spdlog::warn("repaired damage in the journal of {} from another copy", node);
  } catch (const Error& error) {
    spdlog::warn("cannot repair damage in the journal of {}: {}", node, error.what());
  }
}

struct Fetched {
  std::vector<Record> records;
  std::vector<NodeName> unreadable;  // If there are none: the holders whose disks gave an error.
};

// Throws kUnavailable if there are none and a holder is silent.
Task<Fetched> fetch(LogContext& context, GroupId group, LogSpan span, Position from, size_t max_bytes) {
  const StreamId stream{group, span.epoch};
  std::vector<NodeName> nodes = span.nodes();
  std::ranges::stable_sort(nodes, {}, [&](const NodeName& node) {
    const NodeHealth* health = context.peers.health(node);
    return std::tuple(node != context.self, context.peers.is_down(node),
                      health != nullptr && health->disk_slow);
  });
  std::map<NodeName, ErrorCode> failures;
  for (const NodeName& node : nodes) {
    std::vector<Record> records;
    try {
      records = co_await context.ask(node, FetchRequest{stream, from, max_bytes, span.end()}, kFetchTimeout,
                                     Lane::kBulk);
      if (node != context.self && !std::ranges::all_of(records, &Record::is_intact)) {
        throw Error(ErrorCode::kUnavailable, "records arrived damaged");
      }
    } catch (const Error& error) {
      failures[node] = error.code();
      continue;
    }
    std::erase_if(records, [&](const Record& record) { return record.position > span.last; });
    for (const auto& [victim, failure] : failures) {
      if (failure == ErrorCode::kDamaged || failure == ErrorCode::kFailed)
        co_await mend(context, victim, stream, records);
    }
    co_return Fetched{std::move(records)};
  }
  Fetched none;
  for (const auto& [node, failure] : failures) {
    if (failure == ErrorCode::kDamaged || failure == ErrorCode::kNotFound) continue;
    if (co_await context.was_removed(node)) continue;
    if (failure != ErrorCode::kFailed) {
      throw Error(
          ErrorCode::kUnavailable,
          "some unshipped writes are only on {}, which does not answer: bring it back, or remove it and "
          "accept a gap",
          node);
    }
    none.unreadable.push_back(node);
  }
  co_return none;
}

}  // namespace

Task<std::vector<Record>> read_span(LogContext& context, GroupId group, LogSpan span, Position from,
                                    size_t max_bytes) {
  Fetched fetched = co_await fetch(context, group, std::move(span), from, max_bytes);
  if (fetched.unreadable.empty()) co_return std::move(fetched.records);
  const Placement placement = (co_await load<Placement>(context.kv, placement_key(group))).value;
  if (placement.abandoned.contains(from)) co_return std::vector<Record>{};
  throw Error(ErrorCode::kUnavailable,
              "some unshipped writes cannot be read from the disk of {}: mend it, or accept a gap with "
              "`varve group accept-loss {} {}`",
              fmt::join(fetched.unreadable, " or "), placement.group, from);
}

Task<> abandon_unreadable(LogContext& context, GroupId group, Position record) {
  auto [placement, revision] = co_await load<Placement>(context.kv, placement_key(group));
  const Position released = (co_await load<GroupState>(context.kv, released_key(group))).value.position;
  std::vector<LogSpan> spans = placement.closed;
  spans.push_back(placement.open);
  spans.back().last = std::max(record, placement.open.first);
  const LogSpan* span = span_reaching(spans, record);
  if (record <= released || record < span->first ||
      (co_await fetch(context, group, *span, record, 1)).unreadable.empty()) {
    throw Error(ErrorCode::kFailed, "{} does not wait for an unreadable record {}, so nothing was given up",
                placement.group, record);
  }
  placement.abandoned.insert(record);
  if (!co_await replace(context.kv, placement_key(group), revision, placement))
    throw Error(ErrorCode::kUnavailable, "the placement of {} changed meanwhile", placement.group);
}

const LogSpan* span_reaching(const std::vector<LogSpan>& spans, Position position) {
  const auto found = std::ranges::lower_bound(spans, position, {}, &LogSpan::last);
  return found == spans.end() ? nullptr : &*found;
}

}  // namespace varve
