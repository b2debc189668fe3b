#include "node/log/sealed_copies.h"

#include "node/log/log_notes.h"

namespace varve {
namespace {

constexpr size_t kFetchBytes = 4 * kMiB;

// Whether it has that record, or has committed later ones.
bool reaches(const LogTail& tail, const LogMark& mark) {
  if (mark.position > tail.end().position) return false;
  if (mark.position <= tail.committed.position) return !tail.committed.mark().contradicts(mark);
  return !tail.records[mark.position - tail.committed.position - 1].mark().contradicts(mark);
}

void count_as_gone_back(SealReply& answer) {
  answer.live.reset();
  answer.has_gone_back = true;
}

}  // namespace

SealedCopies::SealedCopies(LogContext& context, GroupId group, const Placement& placement)
    : context_(context),
      stream_{group, placement.open.epoch},
      open_(placement.open),
      has_hashes_(placement.opened.epoch == placement.open.epoch) {}

Task<> SealedCopies::seal(const GroupState& released, Position noted, const std::optional<LogTail>& own) {
  const Position committed = std::max({released.position, noted, open_.first});
  SealRequest request{stream_, open_.first, has_hashes_, committed};
  if (!has_hashes_) request.released = released;
  std::optional<Instant> deadline;
  std::set<NodeName> awaited;
  Signal changed;
  Scope asking;
  for (const NodeName& node : open_.nodes()) {
    awaited.insert(node);
    asking.spawn([&, node]() -> Task<> {
      try {
        const Instant asked = now();
        SealReply answer = co_await context_.ask(node, request, kSealTimeout, Lane::kControl);
        clocks_[node] = {answer.clock, asked, now()};
        if (answer.live && own && node == context_.self) answer.live = own;
        if (answer.live && answer.live->end().position < committed) count_as_gone_back(answer);
        if (answer.live && !deadline) deadline = now() + kCopyIsSluggish;
        answers_[node] = std::move(answer);
      } catch (const Error&) {  // The caller sees who is missing.
      }
      awaited.erase(node);
      changed.notify();
    });
  }
  while (!awaited.empty() && !deadline) co_await changed.wait();
  const auto is_up = [&](const NodeName& node) { return !context_.peers.is_down(node); };
  while (deadline && now() < *deadline && std::ranges::any_of(awaited, is_up))
    co_await changed.wait_for(*deadline - now());
  asking.cancel();
}

// Only a leader makes records, so where two copies differ it is the leader's that were never committed.
std::vector<NodeName> SealedCopies::followers_first() const {
  std::vector<NodeName> nodes = open_.nodes();
  std::ranges::reverse(nodes);
  std::erase_if(nodes, [&](const NodeName& node) { return !answers_.contains(node); });
  return nodes;
}

// Nothing if it cannot give the first.
Task<std::vector<Record>> SealedCopies::fetch(NodeName node, Position from, size_t max_bytes,
                                              Duration patience) {
  try {
    const FetchRequest request{stream_, from, max_bytes};
    auto records = co_await with_timeout(patience, "reading a journal",
                                         context_.ask(node, request, patience, Lane::kEpochs));
    if (std::ranges::all_of(records, &Record::is_intact)) co_return records;
  } catch (const Error&) {  // The copy then counts as silent on this.
  }
  co_return std::vector<Record>{};
}

Task<LogMark> SealedCopies::mark_at(NodeName node, Position position, Duration patience) {
  if (!has_hashes_ || position <= open_.first) co_return LogMark{position};
  const std::vector<Record> records = co_await fetch(node, position, 1, patience);
  co_return records.empty() ? LogMark{position} : records.front().mark();
}

Task<bool> SealedCopies::is_contradicted(const LogTail& tail, NodeName giver, LogNote note) {
  for (const auto& [node, answer] : answers_) {
    if (answer.live || !answer.extent || node == open_.holders.front().node) continue;
    const Position shared = std::min(answer.extent->last, tail.end().position);
    if (shared > tail.committed.position && !reaches(tail, co_await mark_at(node, shared, kSealTimeout)))
      co_return true;
  }
  // If every copy has gone back they have gone on together, and only the noted record itself tells.
  const bool is_own_note = giver == context_.self && context_.notes->has_made(stream_.group, note);
  if (is_own_note || note.last.position >= tail.committed.position) co_return false;
  co_return note.last.contradicts(co_await mark_at(giver, note.last.position, kCopyIsSluggish));
}

Task<std::optional<LogTail>> SealedCopies::find_live_end(LogNote note) {
  std::optional<LogTail> tail;
  NodeName giver;
  for (const NodeName& node : followers_first()) {
    const std::optional<LogTail>& live = answers_.at(node).live;
    if (!live || !reaches(*live, note.last) || (tail && !reaches(*live, tail->end()))) continue;
    tail = live;
    giver = node;
  }
  if (tail && co_await is_contradicted(*tail, giver, note)) tail.reset();
  for (auto& [node, answer] : answers_) {
    if (!tail && answer.live) count_as_gone_back(answer);
    if (tail && !answer.live && answer.extent) co_await extend(*tail, node, answer.extent->last);
  }
  co_return tail;
}

// A record that follows the end may always be kept. It was acknowledged if the live copies have gone back.
Task<> SealedCopies::extend(LogTail& tail, NodeName node, Position last) {
  while (tail.end().position < last) {
    std::vector<Record> records = co_await fetch(node, tail.end().position + 1, kFetchBytes, kSealTimeout);
    if (records.empty()) co_return;
    for (Record& record : records) {
      if (!record.may_follow(tail.end())) co_return;
      tail.records.push_back(std::move(record));
    }
    tail.commit_through(last_committed_before(tail.records.back()));
  }
}

Task<> SealedCopies::drop_other_logs(LogNote note) {
  std::optional<std::pair<NodeName, Position>> furthest;
  for (const NodeName& node : followers_first()) {
    SealReply& answer = answers_.at(node);
    if (!answer.extent) continue;
    const Position last = answer.extent->last;
    std::vector<LogMark> marks = {last < note.last.position ? note.news : note.last};
    if (furthest)
      marks.push_back(co_await mark_at(furthest->first, std::min(last, furthest->second), kSealTimeout));
    // One that has gone back may have gone on with other records, and only the note could tell.
    bool differs = answer.has_gone_back && last < note.news.position;
    for (const LogMark& mark : marks)
      differs = differs || mark.contradicts(co_await mark_at(node, mark.position, kSealTimeout));
    if (differs) {
      answer = {.later_until = answer.later_until, .has_gone_back = true};
      std::erase_if(open_.holders, [&](const Holder& holder) { return holder.node == node; });
    } else if (!furthest || last > furthest->second) {
      furthest = {node, last};
    }
  }
}

}  // namespace varve
