#include "node/etcd/witness.h"

#include <spdlog/spdlog.h>

#include "clients/net/tls_network.h"

namespace varve {
namespace {

constexpr auto kFile = "etcd.seen";
constexpr Duration kEvery = 1s;
constexpr Duration kBetweenFirstLooks = 20ms;

struct SeenOfEtcd {
  uint64_t committed_index = 0;
  std::set<Address> peers;
  bool operator==(const SeenOfEtcd&) const = default;
};

Task<SeenOfEtcd> load_seen(Disk& disk) {
  try {
    if (const auto stored = co_await disk.load(kFile)) co_return decode<SeenOfEtcd>(*stored);
  } catch (const Error& error) {
    spdlog::warn("cannot read how far etcd had come: {}", error.what());
  }
  co_return SeenOfEtcd{};
}

// The index may fall, as when etcd has been started empty. A member is off the list while it rejoins.
Task<std::optional<SeenOfEtcd>> look(Etcd& etcd, SeenOfEtcd seen, size_t members) {
  try {
    seen.committed_index = co_await etcd.committed_index();
    if (seen.peers.size() >= members) co_return seen;
    for (const EtcdMember& member : co_await etcd.members()) {
      for (const std::string& url : member.peer_urls) seen.peers.insert(url.substr(url.rfind('/') + 1));
    }
    co_return seen;
  } catch (const Error&) {
    co_return std::nullopt;
  }
}

Task<> tell(Network& network, const SeenOfEtcd& seen) {
  const std::vector peers(seen.peers.begin(), seen.peers.end());
  RpcClient rpc(network);
  co_await parallel_for(peers.size(), peers.size(), [&](size_t index) -> Task<> {
    try {
      co_await rpc.call(peers[index], EtcdSeenRequest{seen.committed_index}, kEvery);
    } catch (const Error&) {  // It is down, or runs already.
    }
  });
}

}  // namespace

Task<> keep_witnessing_etcd(Etcd& etcd, const EtcdConfig& config, Disk& disk) {
  TlsNetwork network(config.credentials);
  SeenOfEtcd seen = co_await load_seen(disk);
  co_await repeat("noting how far etcd has come", kEvery, [&]() -> Task<> {
    std::optional<SeenOfEtcd> found;
    // A new node is to be a witness by the time that it is ready.
    while (!(found = co_await look(etcd, seen, config.endpoints.size())) && seen.peers.empty())
      co_await sleep_for(kBetweenFirstLooks);
    if (!found) co_return co_await tell(network, seen);
    if (std::exchange(seen, *found) != *found) co_await disk.save(kFile, encode(seen));
  });
}

}  // namespace varve
