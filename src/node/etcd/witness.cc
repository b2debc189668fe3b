#include "node/etcd/witness.h"

#include <spdlog/spdlog.h>

#include "node/etcd/member_list.h"

namespace varve {
namespace {

constexpr Duration kEvery = 1s;
// Members that stop within this of each other have stopped together.
constexpr Duration kTogether = 250ms;
constexpr Duration kBetweenFailedLooks = 20ms;

}  // namespace

Task<SeenOfEtcd> load_seen_of_etcd(Disk& disk) {
  try {
    if (const auto stored = co_await disk.load(SeenOfEtcd::kFile)) co_return decode<SeenOfEtcd>(*stored);
  } catch (const Error& error) {
    spdlog::warn("cannot read how far etcd had come: {}", error.what());
  }
  co_return SeenOfEtcd{};
}

WitnessedEtcd::WitnessedEtcd(const EtcdOptions& options, Disk& disk, Network& to_members, SeenOfEtcd seen)
    : Etcd(options),
      disk_(disk),
      network_(to_members),
      configured_(options.endpoints),
      seen_(std::move(seen)) {
  std::vector<Address> known = configured_;  // Either may be the newer.
  known.insert(known.end(), seen_.endpoints.begin(), seen_.endpoints.end());
  use_endpoints(known);
  trust_only(seen_.cluster_id);
  tasks_.spawn(run());
}

Task<> WitnessedEtcd::run() {
  while (true) {
    if (std::optional<SeenOfEtcd> found = co_await look()) {
      co_await save(*std::move(found));
    } else {
      co_await tell();
      co_await sleep_for(kBetweenFailedLooks);
    }
    // A new node is to be a witness by the time that it is ready.
    if (!seen_.peers.empty()) co_await sleep_for(kEvery - kTogether);
  }
}

Task<> WitnessedEtcd::save(SeenOfEtcd found) {
  if (std::exchange(seen_, found) == found) co_return;
  try {
    co_await disk_.save(SeenOfEtcd::kFile, encode(found));
    has_complained_ = false;
  } catch (const Error& error) {
    if (!std::exchange(has_complained_, true))
      spdlog::warn("cannot note how far etcd has come: {}", error.what());
  }
}

// The index may fall, as when etcd has been started empty. A member is off the list while it is replaced.
Task<std::optional<SeenOfEtcd>> WitnessedEtcd::look() {
  SeenOfEtcd seen = seen_;
  try {
    co_await add_empty_entry(*this);
    seen.committed_index = co_await committed_index_of(chosen_member());
    // The index counts only if the quorum outlives it. Otherwise the first to lose power would seem behind.
    if (!seen_.peers.empty()) co_await sleep_for(kTogether);
    const auto list = co_await load<MemberList>(*this, MemberList::kKey);
    seen.endpoints = list.value.endpoints();
    use_endpoints(list.exists() ? seen.endpoints : configured_);
    if (list.exists()) {
      trust_only(seen.cluster_id = cluster_id());
      seen.peers.clear();
    }
    for (const ListedMember& voter : list.value.voters()) seen.peers.insert(voter.peer);
    if (list.exists() || seen.peers.size() >= configured_.size()) co_return seen;
    for (const EtcdMember& member : co_await members()) {
      for (const std::string& url : member.peer_urls) seen.peers.insert(url.substr(url.rfind('/') + 1));
    }
    co_return seen;
  } catch (const Error&) {
    co_return std::nullopt;
  }
}

Task<> WitnessedEtcd::tell() {
  const std::vector peers(seen_.peers.begin(), seen_.peers.end());
  RpcClient rpc(network_);
  co_await parallel_for(peers.size(), peers.size(), [&](size_t index) -> Task<> {
    try {
      co_await rpc.call(peers[index], EtcdSeenRequest{seen_.committed_index}, kEvery);
    } catch (const Error&) {  // It is down, or runs already.
    }
  });
}

}  // namespace varve
