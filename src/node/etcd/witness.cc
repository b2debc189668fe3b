#include "node/etcd/witness.h"

#include <spdlog/spdlog.h>

#include "node/etcd/member_list.h"

namespace varve {
namespace {

constexpr Duration kEvery = 1s;
constexpr Duration kBetweenFailedLooks = 20ms;

Task<SeenOfEtcd> load_seen(Disk& disk) {
  try {
    if (const auto stored = co_await disk.load(SeenOfEtcd::kFile)) co_return decode<SeenOfEtcd>(*stored);
  } catch (const Error& error) {
    spdlog::warn("cannot read how far etcd had come: {}", error.what());
  }
  co_return SeenOfEtcd{};
}

}  // namespace

WitnessedEtcd::WitnessedEtcd(const EtcdOptions& options, Disk& disk, Network& to_members,
                             Duration disk_patience)
    : Etcd(options),
      disk_(disk),
      network_(to_members),
      configured_(options.endpoints),
      disk_patience_(disk_patience) {
  tasks_.spawn(run());
  tasks_.spawn(repeat("counting etcd's members", kEvery,
                      [this]() -> Task<> { lacks_member_ = !(co_await silent_members()).empty(); }));
}

Task<std::optional<Revision>> WitnessedEtcd::commit(KvTransaction transaction) {
  const std::optional<Revision> revision = co_await Etcd::commit(std::move(transaction));
  if (revision && lacks_member_) co_await wait_for_note();
  co_return revision;
}

// A note that has begun may have looked before the commit.
Task<> WitnessedEtcd::wait_for_note() {
  const Instant deadline = saving_since_.value_or(now()) + disk_patience_;
  for (const uint64_t next = looks_ + 1; noted_ < next && now() < deadline;) {
    is_wanted_ = true;
    wanted_.notify();
    co_await looked_.wait_for(deadline - now());
  }
}

Task<> WitnessedEtcd::run() {
  seen_ = co_await load_seen(disk_);
  std::vector<Address> known = configured_;  // Either may be the newer.
  known.insert(known.end(), seen_.endpoints.begin(), seen_.endpoints.end());
  use_endpoints(known);
  while (true) {
    is_wanted_ = false;
    ++looks_;
    if (std::optional<SeenOfEtcd> found = co_await look()) {
      co_await save(*std::move(found));
      noted_ = looks_;
    } else {
      co_await tell();
      co_await sleep_for(kBetweenFailedLooks);
    }
    looked_.notify();
    // A new node is to be a witness by the time that it is ready.
    if (!is_wanted_ && !seen_.peers.empty()) co_await wanted_.wait_for(kEvery);
  }
}

Task<> WitnessedEtcd::save(SeenOfEtcd found) {
  if (std::exchange(seen_, found) == found) co_return;
  saving_since_ = now();
  try {
    co_await disk_.save(SeenOfEtcd::kFile, encode(found));
    has_complained_ = false;
  } catch (const Error& error) {
    if (!std::exchange(has_complained_, true))
      spdlog::warn("cannot note how far etcd has come: {}", error.what());
  }
  saving_since_.reset();
}

// The index may fall, as when etcd has been started empty. A member is off the list while it is replaced.
Task<std::optional<SeenOfEtcd>> WitnessedEtcd::look() {
  SeenOfEtcd seen = seen_;
  try {
    const auto list = co_await load<MemberList>(*this, MemberList::kKey);
    seen.committed_index = co_await committed_index_of(chosen_member());
    seen.endpoints = list.value.endpoints();
    use_endpoints(list.exists() ? seen.endpoints : configured_);
    if (list.exists() || !seen_.endpoints.empty()) seen.peers.clear();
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
