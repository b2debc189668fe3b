#include "node/etcd/node_client.h"

#include <spdlog/spdlog.h>

#include "node/etcd/member_list.h"

namespace varve {

Task<SeenOfEtcd> load_seen_of_etcd(Disk& disk) {
  try {
    if (const auto stored = co_await disk.load(SeenOfEtcd::kFile)) co_return decode<SeenOfEtcd>(*stored);
  } catch (const Error& error) {
    spdlog::warn("cannot read who etcd's members were: {}", error.what());
  }
  co_return SeenOfEtcd{};
}

NodeEtcdClient::NodeEtcdClient(const EtcdOptions& options, Disk& disk, SeenOfEtcd seen)
    : Etcd(options), disk_(disk), configured_(options.endpoints), seen_(std::move(seen)) {
  std::vector<Address> known = configured_;  // Either may be the newer.
  known.insert(known.end(), seen_.endpoints.begin(), seen_.endpoints.end());
  use_endpoints(known);
  trust_only(seen_.cluster_id);
  tasks_.spawn(follow());
}

Task<> NodeEtcdClient::follow() {
  for (;; co_await sleep_for(1s)) {
    SeenOfEtcd found;
    try {
      const auto list = co_await load<MemberList>(*this, MemberList::kKey);
      if (list.exists()) found = {.endpoints = list.value.endpoints(), .cluster_id = cluster_id()};
    } catch (const Error&) {
      continue;
    }
    use_endpoints(found.endpoints.empty() ? configured_ : found.endpoints);
    trust_only(found.cluster_id);
    if (found != seen_) co_await save(std::move(found));
  }
}

Task<> NodeEtcdClient::save(SeenOfEtcd found) {
  try {
    co_await disk_.save(SeenOfEtcd::kFile, encode(found));
    seen_ = std::move(found);
    has_complained_ = false;
  } catch (const Error& error) {
    if (!std::exchange(has_complained_, true))
      spdlog::warn("cannot note who etcd's members are: {}", error.what());
  }
}

}  // namespace varve
