#include "node/index/cluster_index.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "node/index/refill.h"

namespace varve {
namespace {

constexpr Duration kPatience = 500ms;
constexpr Duration kRestAfterFailure = 5s;
constexpr size_t kParallelCalls = 128;

// For each dozen nodes, so that a shard's load does not grow with the cluster. And up to as much again, so
// that two who gave way part.
constexpr Duration kPollPause = 100ms;

// A batch waits if others are storing so many of its hooks, and such a share of them.
constexpr size_t kFewHooks = 4;
constexpr size_t kShareWorthWaiting = 32;

// A wait that finds nothing runs up a debt of so many times its length, which time pays off. While that is
// over kLongestReservationWait, nobody here waits.
constexpr int kDebtOfVainWait = 8;

size_t held_by_others(const FoundHooks& found) {
  size_t held = 0;
  for (const auto& [life, count] : found.holders) held += count;
  return held;
}

}  // namespace

class ClusterIndex::Parts {
 public:
  Parts(NodeName self, Directory& directory, RpcClient& client, RpcServer& server, Disk& disk, Bucket bucket,
        size_t memory)
      : self_(std::move(self)),
        directory_(directory),
        client_(client),
        shard_(disk, memory / 128, memory - memory / 128),
        refill_({self_, directory, client, disk, bucket, shard_}) {
    const auto serve = [this](const Identity&, auto request) { return shard_.serve(std::move(request)); };
    server.handle<FindHooksRequest>({Role::kNode}, serve);
    server.handle<ReleaseHooksRequest>({Role::kNode}, serve);
    server.handle<AddHooksRequest>({Role::kNode}, serve);
    server.handle<HandOverRequest>({Role::kNode}, [this](const Identity&, HandOverRequest request) {
      return refill_.serve(std::move(request));
    });
    tasks_.spawn(refill_.run());
  }

  // A batch that waits holds no reservation, and those behind it have not asked. So nobody waits for one who
  // waits.
  Task<std::vector<Hit>> find(std::vector<Hook> hooks, uint64_t reservation, Duration patience) {
    const size_t worth_waiting = std::max(kFewHooks, hooks.size() / kShareWorthWaiting);
    FoundHooks found = co_await ask_all(hooks, reservation, true);
    const Instant began = now();
    const auto must_wait = [&](const FoundHooks& latest) {
      return held_by_others(latest) >= worth_waiting && now() < began + patience &&
             in_debt_until_ < began + kLongestReservationWait;
    };
    const size_t known_at_first = found.hits.size();
    while (must_wait(found)) {
      co_await release(reservation);
      do {
        const Duration pause = kPollPause * (1 + std::ssize(directory_.nodes().all()) / 12);
        co_await sleep_until(
            std::min(began + patience, now() + pause + Duration(runtime().random() % pause.count())));
      } while (must_wait(co_await ask_all(hooks, reservation, false)));
      found = co_await ask_all(hooks, reservation, true);
    }
    if (found.hits.size() < known_at_first + worth_waiting / 2)
      in_debt_until_ = std::max(in_debt_until_, now()) + kDebtOfVainWait * (now() - began);
    co_return std::move(found.hits);
  }

  Task<> release(uint64_t reservation) {
    const Owners owners(members_of(directory_, self_));
    co_await parallel_for(owners.size(), kParallelCalls, [&](size_t i) -> Task<> {
      co_await ask(owners.name(i), ReleaseHooksRequest{ticket_of(reservation)});
    });
  }

  Task<> add(PackId pack, PackHooks hooks) {
    const Owners owners(members_of(directory_, self_));
    std::vector<AddHooksRequest> requests = share_out(owners, pack, hooks);
    co_await parallel_for(owners.size(), kParallelCalls, [&](size_t i) -> Task<> {
      if (!requests[i].entries.empty() || !requests[i].spares.empty())
        co_await ask(owners.name(i), std::move(requests[i]));
    });
  }

  Task<> forget(IsCondemned is_condemned) {
    co_await shard_.sampled().forget(is_condemned);
    co_await shard_.spares().forget(is_condemned);
  }

 private:
  Ticket ticket_of(uint64_t reservation) const { return {shard_.life(), reservation}; }

  // Only holders that answer are counted: one that is down, or has restarted, will not store what it
  // reserved.
  Task<FoundHooks> ask_all(std::span<const Hook> hooks, uint64_t reservation, bool reserves) {
    const Owners owners(members_of(directory_, self_));
    std::vector<FindHooksRequest> requests(owners.size(),
                                           {.ticket = ticket_of(reservation), .reserves = reserves});
    for (const Hook hook : hooks) requests[owners.of(hook)].hooks.push_back(hook);
    FoundHooks all;
    std::set<uint64_t> living;
    for (const bool has_hooks : {true, false}) {
      if (!has_hooks && all.holders.empty()) break;
      co_await parallel_for(owners.size(), kParallelCalls, [&](size_t i) -> Task<> {
        if (requests[i].hooks.empty() == has_hooks) co_return;
        const FoundHooks some = co_await ask(owners.name(i), requests[i]);
        all.hits.insert(all.hits.end(), some.hits.begin(), some.hits.end());
        for (const auto& [life, count] : some.holders) all.holders[life] += count;
        living.insert(some.life);
      });
    }
    std::erase_if(all.holders, [&](const auto& holder) { return !living.contains(holder.first); });
    co_return all;
  }

  // A shard that fails knows nothing, and is left alone for a while.
  template <class Request>
  Task<typename Request::Reply> ask(NodeName node, Request request) {
    if (node == self_) co_return co_await shard_.serve(std::move(request));
    try {
      if (now() >= resting_until_[node]) {
        co_return co_await client_.call(directory_.callee(node), std::move(request), kPatience, Lane::kHints);
      }
    } catch (const Error& error) {
      spdlog::debug("index shard on {}: {}", node, error.what());
      resting_until_[node] = now() + kRestAfterFailure;
    }
    co_return typename Request::Reply{};
  }

  NodeName self_;
  Directory& directory_;
  RpcClient& client_;
  Shard shard_;
  Refill refill_;
  std::map<NodeName, Instant> resting_until_;
  Instant in_debt_until_;
  Scope tasks_;
};

ClusterIndex::ClusterIndex(NodeName self, Directory& directory, RpcClient& client, RpcServer& server,
                           Disk& disk, ObjectStore& store, const Key& key, size_t memory)
    : parts_(std::make_unique<Parts>(std::move(self), directory, client, server, disk, Bucket{store, key},
                                     memory)) {}

ClusterIndex::~ClusterIndex() = default;

Task<std::vector<Hit>> ClusterIndex::find(std::vector<Hook> hooks, uint64_t reservation, Duration patience) {
  return parts_->find(std::move(hooks), reservation, patience);
}
Task<> ClusterIndex::release(uint64_t reservation) { return parts_->release(reservation); }
Task<> ClusterIndex::add(PackId pack, PackHooks hooks) { return parts_->add(pack, std::move(hooks)); }
Task<> ClusterIndex::forget(IsCondemned is_condemned) { return parts_->forget(std::move(is_condemned)); }

}  // namespace varve
