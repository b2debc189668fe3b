#include "node/log/inherited_tail.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "node/log/read_span.h"

namespace varve {
namespace {

constexpr size_t kBytesAtOnce = kMiB;
constexpr Duration kPatience = 30s;

bool follows(const Record& record, const GroupState& state) {
  const bool is_next = record.kind == RecordKind::kSnapshot ? record.position > state.position
                                                            : record.position == state.position + 1;
  return is_next && record.time > state.time && record.hash == record.hash_after(state.hash);
}

class Search {
 public:
  Search(LogContext& context, GroupId group, GroupState shipped)
      : context_(context), group_(group), tail_{.end = std::move(shipped)} {}

  Task<InheritedTail> run(std::set<NodeName> holders) {
    co_await list_copies(holders);
    co_await find_openings();
    for (size_t next = 0; next < copies_.size();) next = co_await extend_from(copies_[next]) ? 0 : next + 1;
    if (silence_) throw Error(*silence_);
    co_return std::move(tail_);
  }

 private:
  struct Copy {
    NodeName node;
    HeldStream held;
    std::optional<Record> opening;
  };

  Task<> list_copies(const std::set<NodeName>& holders) {
    const auto all = context_.directory.nodes().all() | std::views::keys;
    const std::vector<NodeName> nodes(all.begin(), all.end());
    co_await parallel_for(nodes.size(), nodes.size(), [&](size_t index) -> Task<> {
      const NodeName& node = nodes[index];
      std::vector<HeldStream> streams;
      try {
        if (node == context_.self) streams = list_streams(context_.journal, group_);
        if (node != context_.self)
          streams = co_await context_.call(node, ListStreamsRequest{group_}, kPatience, Lane::kControl);
      } catch (const Error& error) {
        if (holders.contains(node))
          throw Error(ErrorCode::kUnavailable, "{} has records to adopt: {}", node, error.what());
        spdlog::warn("a log is adopted without any records that only {} has: {}", node, error.what());
      }
      for (const HeldStream& held : streams) {
        if (held.extent.last > tail_.end.position) copies_.push_back({node, held});
      }
    });
    std::ranges::sort(copies_, std::greater(), [](const Copy& copy) {
      return std::tuple(copy.held.epoch, copy.held.extent.last, copy.node);
    });
  }

  // An epoch that was only prepared has just its opening. So has one that was chosen and soon replaced, but
  // then a later one continues it.
  Task<> find_openings() {
    std::vector<Copy> chosen;
    for (Copy& copy : copies_) {
      const StreamExtent extent = copy.held.extent;
      std::vector<Record> first;
      if (extent.first > tail_.end.position) first = co_await fetch(copy, extent.first, 1);
      if (!first.empty() && first.front().kind == RecordKind::kSnapshot) copy.opening = first.front();
      if (extent.is_only_opened() && !(copy.opening && ended_by_.contains(copy.opening->hash))) continue;
      if (copy.opening) ended_by_.emplace(decode<GroupState>(copy.opening->payload).hash, copy.held.epoch);
      chosen.push_back(std::move(copy));
    }
    copies_ = std::move(chosen);
  }

  // None if it does not have them.
  Task<std::vector<Record>> fetch(const Copy& copy, Position from, size_t bytes) {
    try {
      const FetchRequest request{{group_, copy.held.epoch}, from, bytes};
      co_return co_await context_.ask(copy.node, request, kPatience, Lane::kBulk);
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kUnavailable) silence_ = error;
    }
    co_return std::vector<Record>();
  }

  // A leader that was deposed may have gone on past the end that its successor chose.
  bool is_over(Epoch epoch) const {
    const auto successor = ended_by_.find(tail_.end.hash);
    return successor != ended_by_.end() && successor->second > epoch;
  }

  // Returns whether the copy had the next record.
  Task<bool> extend_from(const Copy& copy) {
    GroupState& end = tail_.end;
    const auto [epoch, extent, journal] = copy.held;
    const Position first = copy.opening ? std::max(extent.first, end.position + 1) : end.position + 1;
    if (first < extent.first) co_return false;
    for (Position next = first; next <= extent.last && !is_over(epoch); next = end.position + 1) {
      const std::vector<Record> records = co_await fetch(copy, next, kBytesAtOnce);
      for (const Record& record : records) {
        if (is_over(epoch) || !follows(record, end)) break;
        end.apply(record);
      }
      if (records.empty() || end.mark() != records.back().mark()) break;
    }
    if (end.position < first) co_return false;
    silence_.reset();
    LogSpan span{epoch, first, end.position, {{copy.node, journal}}, {}, end.hash};
    for (const Copy& other : copies_) {
      if (other.held.epoch == epoch && other.node != copy.node && co_await holds(other.node, span))
        span.holders.push_back({other.node, other.held.journal});
    }
    tail_.spans.push_back(std::move(span));
    co_return true;
  }

  Task<bool> holds(NodeName node, const LogSpan& span) {
    try {
      const HoldsRequest request{{group_, span.epoch}, span.first, span.end()};
      co_return co_await context_.ask(node, request, kPatience, Lane::kBulk);
    } catch (const Error&) {
      co_return false;  // The leader makes another copy.
    }
  }

  LogContext& context_;
  GroupId group_;
  InheritedTail tail_;
  std::vector<Copy> copies_;            // The latest first.
  std::map<uint64_t, Epoch> ended_by_;  // By the hash of the record that the epoch's opening follows.
  std::optional<Error> silence_;        // Since the last record was found.
};

}  // namespace

std::vector<HeldStream> list_streams(const Journal& journal, GroupId group) {
  std::vector<HeldStream> streams;
  for (auto next = journal.streams().lower_bound({group});
       next != journal.streams().end() && next->first.group == group; ++next)
    streams.push_back({next->first.epoch, next->second, journal.identity(next->first)});
  return streams;
}

Task<InheritedTail> find_inherited_tail(LogContext& context, GroupId group, GroupState shipped,
                                        std::set<NodeName> holders) {
  Search search(context, group, std::move(shipped));
  co_return co_await search.run(std::move(holders));
}

Task<GroupState> end_inherited_tail(LogContext& context, GroupId group, std::vector<LogSpan> spans,
                                    GroupState released) {
  GroupState end = std::move(released);
  for (const LogSpan& span : spans) {
    while (end.position < span.last) {
      const std::vector<Record> records =
          co_await read_span(context, group, span, std::max(span.first, end.position + 1), kBytesAtOnce);
      if (records.empty()) break;
      for (const Record& record : records) end.apply(record);
    }
    if (end.position < span.last) break;
  }
  if (!end.volumes.empty()) end.lose_history(end.time);
  co_return end;
}

}  // namespace varve
