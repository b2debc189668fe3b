#include "node/reduce/peer_caches.h"

#include <spdlog/spdlog.h>

#include <cstring>

namespace varve {
namespace {

struct HeldFramesRequest {
  static constexpr std::string_view kMethod = "cache.held_frames";
  using Reply = std::vector<FrameId>;
  std::vector<FrameId> frames;
};

struct LendSlicesRequest {
  static constexpr std::string_view kMethod = "cache.lend";
  using Reply = Loan;
  Bytes keys;  // Eight bytes each.
};

// The reply says whether they were taken.
struct MirrorSlicesRequest {
  static constexpr std::string_view kMethod = "cache.mirror";
  using Reply = bool;
  std::vector<LentSlice> slices;
};

constexpr Duration kProbePatience = 500ms;
constexpr Duration kPatience = 3s;
constexpr Duration kRestAfterFailure = 5s;

// Peers are asked only for this share of a batch or more.
constexpr size_t kLeastShare = 32;
constexpr size_t kMaxLenders = 3;
constexpr size_t kMaxProbedFrames = 256;
constexpr size_t kParallelProbes = 32;

// A call is for about 2 MiB of writes.
constexpr size_t kKeysInCall = 4096;
constexpr size_t kMaxLent = 8 * kMiB;
constexpr size_t kParallelCalls = 4;

constexpr double kMirrorRate = 64e6;
constexpr Duration kMirrorIdle = 1s;

size_t weight_of(const std::vector<FrameId>& frames, const Evidence& evidence) {
  size_t weight = 0;
  for (const FrameId id : frames) weight += evidence.contains(id) ? evidence.at(id) : 0;
  return weight;
}

Task<Loan> lend(DiskCache& cache, Bytes packed) {
  std::vector<uint64_t> keys(std::min(packed.size() / sizeof(uint64_t), kKeysInCall));
  std::ranges::copy_n(packed.data(), std::span(keys).size_bytes(), reinterpret_cast<uint8_t*>(keys.data()));
  return cache.lend(std::move(keys), kMaxLent);
}

Task<bool> take_mirror(DiskCache& cache, std::vector<LentSlice> slices) {
  if (!cache.takes_more() || !cache.has_reach_to_spare()) co_return false;
  co_await cache.take_in(std::move(slices), SliceOrigin::kMirror);
  co_return true;
}

}  // namespace

PeerCaches::PeerCaches(DiskCache& cache, CachePeers peers) : cache_(cache), peers_(std::move(peers)) {
  peers_.server.handle<HeldFramesRequest>(
      {Role::kNode}, [this](Identity, HeldFramesRequest request) -> Task<std::vector<FrameId>> {
        std::erase_if(request.frames, [&](FrameId id) { return !cache_.holds(id); });
        co_return std::move(request.frames);
      });
  peers_.server.handle<LendSlicesRequest>({Role::kNode}, [this](const Identity&, LendSlicesRequest request) {
    return lend(cache_, std::move(request.keys));
  });
  peers_.server.handle<MirrorSlicesRequest>({Role::kNode},
                                            [this](const Identity&, MirrorSlicesRequest request) {
                                              return take_mirror(cache_, std::move(request.slices));
                                            });
  tasks_.spawn(keep_mirroring());
}

template <class Request>
Task<std::optional<typename Request::Reply>> PeerCaches::ask(NodeName node, Request request, Lane lane) {
  if (now() < resting_until_[node]) co_return std::nullopt;
  try {
    co_return co_await peers_.rpc.call(peers_.directory.callee(node), std::move(request),
                                       lane == Lane::kHints ? kProbePatience : kPatience, lane);
  } catch (const Error& error) {
    spdlog::debug("the disk cache of {}: {}", node, error.what());
    resting_until_[node] = now() + kRestAfterFailure;
  }
  co_return std::nullopt;
}

// In the order of their names, beginning after this node's.
std::vector<NodeName> PeerCaches::others() const {
  std::vector<NodeName> names;
  for (const auto& [name, node] : peers_.directory.nodes().all()) {
    if (name != peers_.self) names.push_back(name);
  }
  std::ranges::rotate(names, std::ranges::upper_bound(names, peers_.self));
  return names;
}

Task<PeerCaches::Holdings> PeerCaches::find_holders(const Evidence& evidence) {
  HeldFramesRequest request;
  for (const auto& [id, shared] : best_of(evidence, kMaxProbedFrames)) request.frames.push_back(id);
  const std::vector<NodeName> nodes = others();
  Holdings holdings;
  co_await parallel_for(nodes.size(), kParallelProbes, [&](size_t i) -> Task<> {
    auto held = co_await ask(nodes[i], request, Lane::kHints);
    if (held && !held->empty()) holdings[nodes[i]] = *std::move(held);
  });
  co_return holdings;
}

Task<bool> PeerCaches::fetch_from(NodeName node, std::span<const uint64_t> keys, size_t& budget,
                                  std::vector<OldFrame>& slices) {
  std::vector<LentSlice> all;
  bool is_whole = true;
  co_await parallel_for(
      (keys.size() + kKeysInCall - 1) / kKeysInCall, kParallelCalls, [&](size_t i) -> Task<> {
        if (budget == 0) co_return;
        const auto some =
            keys.subspan(i * kKeysInCall).first(std::min(kKeysInCall, keys.size() - i * kKeysInCall));
        LendSlicesRequest request{
            Bytes::copy_of(ByteView(reinterpret_cast<const uint8_t*>(some.data()), some.size_bytes()))};
        auto lent = co_await ask(node, std::move(request), Lane::kBulk);
        is_whole = is_whole && lent && lent->is_whole;
        if (!lent) co_return;
        for (const LentSlice& slice : lent->slices) budget -= std::min(budget, slice.stored.size());
        std::ranges::move(lent->slices, std::back_inserter(all));
      });
  std::ranges::move(co_await cache_.take_in(std::move(all), SliceOrigin::kOwn), std::back_inserter(slices));
  co_return is_whole;
}

Task<std::vector<OldFrame>> PeerCaches::fetch(const Batch& batch, Evidence& evidence, size_t budget) {
  std::vector<OldFrame> slices;
  const size_t least = batch.size() / kLeastShare;
  size_t shared = 0;
  for (const auto& [id, bytes] : evidence) shared += bytes;
  if (shared <= least) co_return slices;
  const DiskCache::Missing missing = co_await cache_.missing(batch);
  if (missing.bytes <= least) evidence.clear();
  if (evidence.empty()) co_return slices;

  Holdings holdings = co_await find_holders(evidence);
  const auto fetch_all = [&]() -> Task<> {
    for (size_t lenders = 0; lenders < kMaxLenders && !holdings.empty(); ++lenders) {
      const auto best = holdings.extract(std::ranges::max_element(
          holdings, {}, [&](const auto& holder) { return weight_of(holder.second, evidence); }));
      if (weight_of(best.mapped(), evidence) <= least / 2) break;
      const size_t before = slices.size();
      const bool is_whole = co_await fetch_from(best.key(), missing.keys, budget, slices);
      if (!is_whole || slices.size() == before) continue;
      for (const FrameId id : best.mapped()) evidence.erase(id);
    }
  };
  co_await race(fetch_all(), sleep_for(kPatience));
  co_return slices;
}

Task<> PeerCaches::keep_mirroring() {
  NodeName keeper;
  for (uint64_t position = 0;;) {
    const std::vector<NodeName> nodes = cache_.is_in_use() ? others() : std::vector<NodeName>();
    if (nodes.empty()) {
      co_await sleep_for(kMirrorIdle);
      continue;
    }
    if (std::exchange(keeper, nodes.front()) != nodes.front()) position = 0;
    const Instant began = now();
    uint64_t next = position;
    MirrorSlicesRequest request{co_await cache_.next_to_mirror(next)};
    const bool is_taken =
        request.slices.empty() || (co_await ask(keeper, std::move(request), Lane::kBulk)).value_or(false);
    if (!is_taken || next == position) {
      co_await sleep_for(kMirrorIdle);
    } else {
      const uint64_t passed = std::min<uint64_t>(next - std::exchange(position, next), kMirrorRead);
      co_await sleep_until(began + from_seconds(static_cast<double>(passed) / kMirrorRate));
    }
  }
}

}  // namespace varve
