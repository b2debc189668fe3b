#include "node/collect/journal_census.h"

#include <fmt/ranges.h>

#include "node/collect/inheritance.h"
#include "node/journal/journal.h"
#include "node/log/placement.h"

namespace varve {
namespace {

constexpr Duration kPatience = 10s;
constexpr Duration kClockSlack = 10min;

using Logs = std::map<GroupId, bool>;  // Whether the journal has that log's very first record.

struct HeldLogs {
  Logs logs;
  Duration running_for{};
};

struct HeldLogsRequest {
  static constexpr std::string_view kMethod = "collect.held_logs";
  using Reply = HeldLogs;
  std::set<GroupId> known;    // Their first records are not looked for.
  std::optional<Epoch> last;  // Later streams are left out.
};

Task<Logs> list_logs(Journal& journal, HeldLogsRequest request) {
  Logs logs;
  for (const auto& [stream, extent] : std::map(journal.streams())) {
    if (request.last && stream.epoch > *request.last) continue;
    bool& has_first = logs[stream.group];
    if (has_first || request.known.contains(stream.group)) continue;
    try {
      const Record first = (co_await journal.read(stream, extent.first, 1)).front();
      has_first = first.hash == first.hash_after(GroupState().hash);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): another copy may have it.
    }
  }
  co_return logs;
}

struct Answers {
  std::set<Address> silent;
  size_t blank = 0;  // Listed nodes with no records. They may have lost their disks.
  Logs logs;
  std::map<GroupId, std::set<NodeName>> holders;
  Duration least_running = Duration::max();

  // A second site need not wait for its nodes that have failed. It has no records, and it was running before
  // the bucket's `last_commit`, whereas a site that has lost etcd was started anew after that.
  bool may_hide_all_of(size_t copies, Timestamp last_commit) const {
    if (!logs.empty()) return !silent.empty() && silent.size() + blank >= copies;
    return silent.size() >= copies && least_running < runtime().wall_time() - last_commit + kClockSlack;
  }
};

Task<Answers> ask_nodes(const Collector::Parts& parts, std::set<Address> all, HeldLogsRequest request) {
  std::map<Address, NodeName> listed;
  for (const auto& [name, node] : parts.directory.nodes().all()) {
    listed[node.address] = name;
    all.insert(node.address);
  }
  Answers answers;
  auto next = all.begin();
  co_await parallel_for(all.size(), all.size(), [&](size_t) -> Task<> {
    const Address& node = *next++;
    try {
      const HeldLogs held = co_await parts.rpc.call(node, request, kPatience);
      for (const auto& [group, has_first] : held.logs) {
        answers.logs[group] |= has_first;
        if (listed.contains(node)) answers.holders[group].insert(listed.at(node));
      }
      if (held.logs.empty() && listed.contains(node)) ++answers.blank;
      answers.least_running = std::min(answers.least_running, held.running_for);
    } catch (const Error&) {
      answers.silent.insert(node);
    }
  });
  co_return answers;
}

}  // namespace

Task<JournalCensus> take_census(const Collector::Parts& parts, const AdoptRequest& request,
                                const std::vector<Catalogue>& catalogues, uint32_t begun_era) {
  HeldLogsRequest question;
  if (begun_era > 0) question.last = last_epoch({.era = begun_era});
  std::vector<GroupInfo> groups;
  Timestamp last_commit;
  for (const Catalogue& catalogue : catalogues) {
    question.known.insert(catalogue.group.id);
    last_commit = std::max(last_commit, catalogue.state.time);
    if (!catalogue.deleted) groups.push_back(catalogue.group);
  }
  const Answers answers = co_await ask_nodes(parts, {request.nodes.begin(), request.nodes.end()}, question);
  JournalCensus census{.holders = answers.holders};
  for (const auto& [id, has_first] : answers.logs) {
    if (has_first && !co_await parts.kv.get(placement_key(id)))
      groups.push_back(census.unshipped.emplace_back(id, "found-" + id_text(id)));
  }
  for (const GroupInfo& group : groups) {
    if (answers.may_hide_all_of(group.policy.copies, last_commit) &&
        !co_await parts.kv.get(placement_key(group.id)))
      census.losses[group.name] = "any unshipped writes that only the silent nodes have";
  }
  if (const auto refused = unaccepted(census.losses, request.accepted_losses)) {
    throw Error(
        ErrorCode::kFailed,
        "the bucket is not adopted yet, since no node answers at {}. If this site has lost etcd, their "
        "journals may have the only copies of saved writes. Start them first, or give those writes up "
        "for good with{}",
        fmt::join(answers.silent, ", "), refused->flags);
  }
  for (const GroupInfo& group : census.unshipped) {
    std::string& loss = census.losses[group.name];
    loss += loss.empty() ? "" : ", and ";
    loss +=
        "its name, policy and bookmarks, which had not reached the bucket. Its writes are kept under this "
        "name";
  }
  co_return census;
}

void serve_census(Journal& journal, RpcServer& server) {
  server.handle<HeldLogsRequest>(
      {Role::kNode}, [&journal, began = now()](const Identity&, HeldLogsRequest request) -> Task<HeldLogs> {
        const Duration running_for = now() - began;
        co_return HeldLogs{co_await list_logs(journal, std::move(request)), running_for};
      });
}

}  // namespace varve
