#include "node/log/read_span.h"

#include <spdlog/spdlog.h>

namespace varve {
namespace {

constexpr Duration kFetchTimeout = 10s;
constexpr uint64_t kBytesInStep = 4 * kMiB;

// Of a journal, about a record that it cannot give.
bool is_an_answer(ErrorCode failure) {
  return failure == ErrorCode::kDamaged || failure == ErrorCode::kNotFound || failure == ErrorCode::kFailed;
}

Task<> mend(LogContext& context, NodeName node, StreamId stream, std::vector<Record> records) {
  try {
    co_await context.ask(node, StoreRequest{stream, std::move(records)}, kFetchTimeout, Lane::kBulk);
    spdlog::warn("repaired damage in the journal of {} from another copy", node);
  } catch (const Error& error) {
    spdlog::warn("cannot repair damage in the journal of {}: {}", node, error.what());
  }
}

// What the holders that cannot show a span's end have of it. Such a holder may have another log, so its
// records count only if their hashes lead on to the end, through whichever copy has each next record.
class UnprovenCopies {
 public:
  UnprovenCopies(LogContext& context, StreamId stream, LogMark end, std::vector<NodeName> nodes)
      : context_(context), stream_(stream), end_(end), nodes_(std::move(nodes)) {}

  // None if they cannot be proved. Throws if a holder falls silent.
  Task<std::vector<Record>> read(Position from, size_t max_bytes) {
    bool has_end = false;
    for (const NodeName& node : nodes_) {
      const std::vector<Record> last = co_await ask(node, {stream_, end_.position, 1});
      if (!last.empty() && last.front().mark() == end_) has_end = true;
    }
    if (!has_end) co_return co_await read_agreed(from, max_bytes);
    for (const NodeName& node : nodes_) {
      std::vector<Record> records = co_await ask(node, {stream_, from, max_bytes});
      if (!records.empty() && co_await leads_to_end(records.back().mark())) co_return records;
    }
    co_return std::vector<Record>{};
  }

 private:
  // Each follows from the one before, and none is past the end.
  Task<std::vector<Record>> ask(NodeName node, FetchRequest request) {
    std::vector<Record> records;
    try {
      records = co_await context_.ask(node, request, kFetchTimeout, Lane::kBulk);
    } catch (const Error& error) {
      if (!is_an_answer(error.code())) throw Error(ErrorCode::kUnavailable, "{}: {}", node, error.what());
      if (request.from == end_.position && error.code() != ErrorCode::kNotFound) damaged_ends_.insert(node);
    }
    if (!std::ranges::all_of(records, &Record::is_intact))
      throw Error(ErrorCode::kUnavailable, "records arrived damaged");
    const auto last = std::ranges::adjacent_find(records, [&](const Record& one, const Record& next) {
      return one.position >= end_.position || next.hash != next.hash_after(one.hash);
    });
    if (last != records.end()) records.erase(last + 1, records.end());
    co_return records;
  }

  Task<bool> leads_to_end(LogMark mark) {
    const auto follows = [&](const std::vector<Record>& records) {
      return !records.empty() && records.front().hash == records.front().hash_after(mark.hash);
    };
    while (mark.position < end_.position) {
      for (const NodeName& node : nodes_) {
        if (follows(co_await ask(node, {stream_, mark.position + 1, 1, end_}))) co_return true;
      }
      std::vector<Record> next;
      for (auto node = nodes_.begin(); node != nodes_.end() && !follows(next); ++node)
        next = co_await ask(*node, {stream_, mark.position + 1, kBytesInStep});
      if (!follows(next)) co_return false;
      mark = next.back().mark();
    }
    co_return mark == end_;
  }

  // Every copy has had a record at the end, and cannot read it. What they all have before it is the log.
  Task<std::vector<Record>> read_agreed(Position from, size_t max_bytes) {
    std::vector<Record> agreed;
    if (nodes_.size() < 2 || damaged_ends_.size() < nodes_.size()) co_return agreed;
    for (const NodeName& node : nodes_) {
      const std::vector<Record> records = co_await ask(node, {stream_, from, max_bytes});
      if (node == nodes_.front()) agreed = records;
      agreed.erase(std::ranges::mismatch(agreed, records, {}, &Record::mark, &Record::mark).in1,
                   agreed.end());
    }
    co_return agreed;
  }

  LogContext& context_;
  StreamId stream_;
  LogMark end_;
  std::vector<NodeName> nodes_;
  std::set<NodeName> damaged_ends_;
};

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
  std::vector<Record> records;
  for (const NodeName& node : nodes) {
    try {
      records = co_await context.ask(node, FetchRequest{stream, from, max_bytes, span.end()}, kFetchTimeout,
                                     Lane::kBulk);
      if (node == context.self || std::ranges::all_of(records, &Record::is_intact)) break;
      records.clear();
      failures[node] = ErrorCode::kUnavailable;  // They were damaged on their way.
    } catch (const Error& error) {
      failures[node] = error.code();
    }
  }
  if (records.empty() && span.hash != 0) {
    std::erase_if(nodes, [&](const NodeName& node) { return !is_an_answer(failures.at(node)); });
    UnprovenCopies copies(context, stream, span.end(), std::move(nodes));
    records = co_await copies.read(from, max_bytes);
  }
  if (!records.empty()) {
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
