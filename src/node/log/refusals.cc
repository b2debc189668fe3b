#include "node/log/refusals.h"

namespace varve {
namespace {

// Under half of the patience of a reader that holds up a read.
constexpr Duration kPatience = 200ms;

constexpr Duration kLookEvery = 50ms;
constexpr Duration kTellAgainAfter = 5s;  // For nodes that were cut off, or have restarted.

void keep_newer(std::optional<GroupState>& kept, std::optional<GroupState> other) {
  if (other && (!kept || kept->position < other->position)) kept = std::move(other);
}

}  // namespace

Refusals::Refusals(LogContext& context, const Supervisor& supervisor)
    : context_(context), supervisor_(supervisor) {
  tasks_.spawn(load_notes());
  tasks_.spawn(keep_telling());
}

const Refusals::Heard* Refusals::heard(GroupId group, uint32_t era) const {
  const auto found = heard_.find(group);
  return found != heard_.end() && found->second.news.era == era ? &found->second : nullptr;
}

void Refusals::hear(TellRefusalsRequest news) {
  Heard& known = heard_[news.group];
  if (std::tie(known.news.era, known.news.committed.position) <= std::tie(news.era, news.committed.position))
    known = {std::move(news), now()};
}

// The leaders that told this node's last life may be gone.
Task<> Refusals::load_notes() {
  while (true) {
    try {
      const KvListing notes = co_await context_.kv.list(std::string(kServedPrefix));
      for (const KvEntry& entry : notes.entries) {
        std::optional<GroupState> state = decode<Served>(entry.value).refusals;
        if (!state) continue;
        const GroupId group = id_from(entry.key.substr(kServedPrefix.size()));
        const Placement placement = (co_await load<Placement>(context_.kv, placement_key(group))).value;
        hear({group, placement.era, *std::move(state)});
      }
      co_return;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): others complain of etcd.
    }
    co_await sleep_for(kPatience);
  }
}

bool Refusals::must_tell(const Leader& leader) const {
  const Heard* last = heard(leader.group().id, leader.placement().era);
  if (last == nullptr || last->news.committed.position <= leader.released().position)
    return leader.has_refusals_since(leader.released());
  return leader.has_refusals_since(last->news.committed) ||
         (now() - last->at >= kTellAgainAfter &&
          last->news.committed.position <= leader.committed().position);
}

Task<> Refusals::keep_telling() {
  for (;; co_await sleep_for(kLookEvery)) {
    std::erase_if(heard_, [&](const auto& entry) {
      const Placement* placement = supervisor_.placement(entry.first);
      return placement != nullptr && placement->deleted;
    });
    for (const auto& leader : supervisor_.leaders()) {
      if (!must_tell(*leader)) continue;
      const TellRefusalsRequest news{leader->group().id, leader->placement().era, leader->committed()};
      hear(news);
      for (const auto& [node, info] : context_.directory.nodes().all()) {
        if (node != context_.self) tasks_.spawn(tell(node, news));
      }
    }
  }
}

Task<> Refusals::tell(NodeName node, TellRefusalsRequest news) {
  try {
    co_await context_.call(std::move(node), std::move(news), kTellAgainAfter, Lane::kBulk);
  } catch (const Error&) {  // It will be told again.
  }
}

std::optional<GroupState> Refusals::recall(GroupId group) const {
  std::optional<GroupState> state;
  const Placement* placement = supervisor_.placement(group);
  // A later epoch that this node has opened may never be chosen.
  if (placement != nullptr) state = context_.copies.committed({group, placement->open.epoch});
  for (const auto& leader : supervisor_.leaders()) {
    if (leader->group().id == group) keep_newer(state, leader->committed());
  }
  if (const Heard* last = placement == nullptr ? nullptr : heard(group, placement->era))
    keep_newer(state, last->news.committed);
  return state;
}

Task<std::optional<GroupState>> Refusals::gather(NotedRefusalsRequest request) {
  const GroupId group = request.group;
  std::optional<GroupState> state = recall(group);
  const Placement* placement = supervisor_.placement(group);
  std::vector<NodeName> others = placement == nullptr ? std::vector<NodeName>{} : placement->open.nodes();
  std::erase(others, context_.self);
  co_await parallel_for(others.size(), others.size() + 1, [&](size_t index) -> Task<> {
    try {
      keep_newer(state,
                 co_await context_.call(others[index], RecallRequest{group}, kPatience, Lane::kControl));
    } catch (const Error&) {  // It is likely to be why there is no leader.
    }
  });
  try {
    Task<Versioned<Served>> note = load<Served>(context_.kv, served_key(group));
    keep_newer(state,
               (co_await with_timeout(request.etcd_patience, "asking etcd", std::move(note))).value.refusals);
  } catch (const Error&) {
    if (!state) throw;
  }
  co_return state;
}

}  // namespace varve
