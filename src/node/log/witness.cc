#include "node/log/witness.h"

namespace varve {
namespace {

constexpr Duration kLookEvery = 10ms;
constexpr Duration kBetweenLooksForGaps = 50ms;
constexpr size_t kGroupsAtOnce = 4;
constexpr Duration kBetweenNotes = 200ms;
constexpr Duration kBetweenAllNodesNotes = 10ms;  // So that a large cluster does not load etcd more.

bool advance(Reached& reached, const Supervisor& supervisor) {
  bool advanced = false;
  for (const auto& leader : supervisor.leaders()) {
    Position& noted = reached[leader->group().id];
    advanced = advanced || noted < leader->committed().last_news;
    noted = std::max(noted, leader->committed().last_news);
  }
  return advanced;
}

// What an earlier life noted is kept until that epoch is over.
void forget_past_epochs(Reached& reached, const Supervisor& supervisor) {
  std::erase_if(reached, [&](const auto& entry) {
    const Placement* placement = supervisor.placement(entry.first);
    return placement != nullptr && !supervisor.led(entry.first).leader &&
           (placement->deleted || placement->open.first > entry.second);
  });
}

}  // namespace

Task<> keep_noting_progress(LogContext& context, Supervisor& supervisor) {
  const std::string key = reached_key(context.self);
  co_await repeat("noting the logs' progress", kBetweenNotes, [&]() -> Task<> {
    auto [reached, revision] = co_await load<Reached>(context.kv, key);
    while (true) {
      while (!advance(reached, supervisor)) co_await sleep_for(kLookEvery);
      forget_past_epochs(reached, supervisor);
      const std::optional<Revision> noted = co_await replace(context.kv, key, revision, reached);
      if (!noted) co_return;
      revision = *noted;
      const auto nodes = static_cast<int64_t>(context.directory.nodes().all().size());
      co_await sleep_for(std::max(kBetweenNotes, nodes * kBetweenAllNodesNotes));
    }
  });
}

Task<> keep_noting_refusals(Supervisor& supervisor) {
  co_await repeat("noting gaps", kBetweenLooksForGaps, [&]() -> Task<> {
    std::vector<std::shared_ptr<Leader>> leaders = supervisor.leaders();
    std::erase_if(leaders, [](const auto& leader) { return !leader->has_unnoted_refusals(); });
    co_await parallel_for(leaders.size(), kGroupsAtOnce,
                          [&](size_t index) { return leaders[index]->note_refusals(); });
  });
}

}  // namespace varve
