#include "node/log/unshipped_gaps.h"

#include "node/log/log_notes.h"

namespace varve {
namespace {

constexpr Duration kLookEvery = 50ms;
constexpr Duration kAskEtcdAgainAfter = 200ms;
constexpr Duration kTellAgainAfter = 5s;  // For nodes that were cut off, or have restarted.

bool is_empty(const NewRefusals& refusals) { return refusals.gaps.empty() && !refusals.withheld; }

void keep_newer(NewRefusals& kept, const NewRefusals& other) {
  if (other.as_of > kept.as_of) kept = other;
}

}  // namespace

UnshippedGaps::UnshippedGaps(LogContext& context, const Supervisor& supervisor)
    : context_(context), supervisor_(supervisor) {
  tasks_.spawn(load_notes());
  tasks_.spawn(keep_telling());
}

void UnshippedGaps::serve(RpcServer& server) {
  server.handle<NewRefusalsRequest>(kViewersAndUp, std::bind_front(&UnshippedGaps::answer, this));
  server.handle<TellRefusalsRequest>({Role::kNode}, [this](Identity, TellRefusalsRequest news) -> Task<Done> {
    for (const auto& [stream, refusals] : news.refusals) hear(stream, refusals);
    co_return Done{};
  });
}

void UnshippedGaps::hear(StreamId stream, const NewRefusals& refusals) {
  Heard& known = heard_[stream.group];
  if (std::tie(known.epoch, known.refusals.as_of) <= std::tie(stream.epoch, refusals.as_of))
    known = {stream.epoch, refusals};
}

// The leaders that told this node's last life may be gone.
Task<> UnshippedGaps::load_notes() {
  for (;; co_await sleep_for(kAskEtcdAgainAfter)) {
    try {
      const KvListing listing = co_await context_.kv.list(notes_key(""));
      for (const KvEntry& entry : listing.entries) {
        for (const auto& [group, note] : decode<std::map<GroupId, LogNote>>(entry.value)) {
          if (!is_empty(note.refusals)) hear({group, note.epoch}, note.refusals);
        }
      }
      co_return;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): others complain of etcd.
    }
  }
}

Task<> UnshippedGaps::keep_telling() {
  for (Instant repeated = now();; co_await sleep_for(kLookEvery)) {
    std::erase_if(heard_, [&](const auto& entry) {
      const Placement* placement = supervisor_.placement(entry.first);
      return placement != nullptr && placement->deleted;
    });
    const bool repeats = now() - repeated >= kTellAgainAfter;
    if (repeats) repeated = now();
    TellRefusalsRequest news;
    for (const auto& leader : supervisor_.leaders()) {
      const StreamId stream{leader->group().id, leader->placement().open.epoch};
      const NewRefusals refusals = refusals_since(leader->released(), leader->committed());
      if (!is_news(stream.group, refusals) && (!repeats || is_empty(refusals))) continue;
      hear(stream, refusals);
      const bool has_successor = heard_.at(stream.group).epoch != stream.epoch;
      if (!has_successor) news.refusals[stream] = refusals;
    }
    if (news.refusals.empty()) continue;
    for (const auto& [node, info] : context_.directory.nodes().all()) {
      if (node != context_.self) tasks_.spawn(tell(node, news));
    }
  }
}

bool UnshippedGaps::is_news(GroupId group, const NewRefusals& refusals) const {
  const auto found = heard_.find(group);
  if (found == heard_.end()) return !is_empty(refusals);
  const NewRefusals& last = found->second.refusals;
  return refusals.gaps != last.gaps || refusals.withheld != last.withheld;
}

Task<> UnshippedGaps::tell(NodeName node, TellRefusalsRequest news) {
  try {
    co_await context_.call(std::move(node), std::move(news), kTellAgainAfter, Lane::kBulk);
  } catch (const Error&) {  // It will be told again.
  }
}

NewRefusals UnshippedGaps::recall(GroupId group) const {
  const Placement* placement = supervisor_.placement(group);
  if (placement == nullptr) return {};
  NewRefusals newest = placement->opened.refusals;
  // A later epoch that this node has opened may never be chosen.
  if (const auto state = context_.copies.committed({group, placement->open.epoch}))
    keep_newer(newest, {state->position, state->gaps, state->withheld});
  // Positions from before an adoption cannot be compared with later ones.
  const Epoch era_began = last_epoch({.era = placement->era});
  if (const auto heard = heard_.find(group); heard != heard_.end() && heard->second.epoch > era_began)
    keep_newer(newest, heard->second.refusals);
  return newest;
}

Task<NewRefusals> UnshippedGaps::answer(Identity /*caller*/, NewRefusalsRequest request) const {
  const GroupId group = request.group;
  NewRefusals newest = recall(group);
  if (request.etcd_patience == Duration{}) co_return newest;
  const auto load_refusals = [&]() -> Task<NewRefusals> {
    const Placement placement = (co_await load<Placement>(context_.kv, placement_key(group))).value;
    co_return (co_await load_note(context_.kv, group, placement)).value.refusals;
  };
  keep_newer(newest, co_await with_timeout(request.etcd_patience, "asking etcd", load_refusals()));
  co_return newest;
}

}  // namespace varve
