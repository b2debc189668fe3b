#include "index/cluster_index.h"

#include <spdlog/spdlog.h>

#include "index/messages.h"
#include "index/recent_hooks.h"

namespace varve {
namespace {

constexpr Duration kPatience = 500ms;
constexpr Duration kRestAfterFailure = 5s;
constexpr size_t kParallelCalls = 128;

}  // namespace

class ClusterIndex::Parts {
 public:
  Parts(NodeName self, Directory& directory, RpcClient& client, RpcServer& server, size_t memory)
      : self_(std::move(self)), directory_(directory), client_(client), recent_(memory / 128) {
    server.handle<FindHooksRequest>({Role::kNode},
                                    [this](auto, auto request) { return serve(std::move(request)); });
    server.handle<AddHooksRequest>({Role::kNode},
                                   [this](auto, auto request) { return serve(std::move(request)); });
  }

  Task<std::vector<FrameId>> find(std::vector<Hook> hooks) {
    const std::vector<NodeName> nodes = members();
    std::vector<FindHooksRequest> requests(nodes.size());
    for (const Hook hook : hooks) requests[(hook >> 10) % nodes.size()].hooks.push_back(hook);
    std::vector<FrameId> found;
    co_await parallel_for(nodes.size(), kParallelCalls, [&](size_t i) -> Task<> {
      if (requests[i].hooks.empty()) co_return;
      const auto frames = co_await ask(nodes[i], std::move(requests[i]));
      found.insert(found.end(), frames.begin(), frames.end());
    });
    co_return found;
  }

  Task<> add(PackId pack, PackHooks hooks) {
    const std::vector<NodeName> nodes = members();
    std::vector<AddHooksRequest> requests(nodes.size(), {pack});
    for (size_t frame = 0; frame < hooks.size(); ++frame) {
      for (const Hook hook : hooks[frame]) {
        requests[(hook >> 10) % nodes.size()].entries.push_back({hook, static_cast<uint8_t>(frame)});
      }
    }
    co_await parallel_for(nodes.size(), kParallelCalls, [&](size_t i) -> Task<> {
      if (!requests[i].entries.empty()) co_await ask(nodes[i], std::move(requests[i]));
    });
  }

 private:
  std::vector<NodeName> members() const {
    std::vector<NodeName> nodes;
    for (const auto& [name, info] : directory_.nodes().all()) nodes.push_back(name);
    if (nodes.empty()) nodes.push_back(self_);
    return nodes;
  }

  // A shard that fails knows nothing, and is left alone for a while.
  template <class Request>
  Task<typename Request::Reply> ask(NodeName node, Request request) {
    if (node == self_) co_return co_await serve(std::move(request));
    try {
      if (now() >= resting_until_[node]) {
        co_return co_await client_.call(directory_.address_of(node), std::move(request), kPatience);
      }
    } catch (const Error& error) {
      spdlog::debug("index shard on {}: {}", node, error.what());
      resting_until_[node] = now() + kRestAfterFailure;
    }
    co_return typename Request::Reply{};
  }

  Task<std::vector<FrameId>> serve(FindHooksRequest request) {
    std::vector<FrameId> found;
    for (const Hook hook : request.hooks) {
      if (const auto frame = recent_.find(hook)) found.push_back(*frame);
    }
    co_return found;
  }

  Task<Done> serve(AddHooksRequest request) {
    for (const HookEntry& entry : request.entries) recent_.add(entry.hook, {request.pack, entry.frame});
    co_return Done{};
  }

  NodeName self_;
  Directory& directory_;
  RpcClient& client_;
  RecentHooks recent_;
  std::map<NodeName, Instant> resting_until_;
};

ClusterIndex::ClusterIndex(NodeName self, Directory& directory, RpcClient& client, RpcServer& server,
                           Disk& /*disk*/, ObjectStore& /*store*/, const Key& /*key*/, size_t memory)
    : parts_(std::make_unique<Parts>(std::move(self), directory, client, server, memory)) {}

ClusterIndex::~ClusterIndex() = default;

Task<std::vector<FrameId>> ClusterIndex::find(std::vector<Hook> hooks) {
  return parts_->find(std::move(hooks));
}
Task<> ClusterIndex::add(PackId pack, PackHooks hooks) { return parts_->add(pack, std::move(hooks)); }

}  // namespace varve
