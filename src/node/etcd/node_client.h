// A node's client of etcd. It follows changes of the members, and remembers them on the node's disk.
#pragma once

#include <set>

#include "base/io/disk.h"
#include "base/runtime/scope.h"
#include "clients/etcd/etcd.h"
#include "clients/net/address.h"

namespace varve {

struct SeenOfEtcd {
  static constexpr auto kFile = "etcd.seen";
  uint64_t committed_index = 0;  // Unused, as is the next: earlier releases stored them.
  std::set<Address> peers;
  std::vector<Address> endpoints;  // Empty while the config's hold: see member_list.h.
  // Empty as long too: only once the members have changed can the founders start a second etcd beside them.
  std::string cluster_id;
  bool operator==(const SeenOfEtcd&) const = default;
};

Task<SeenOfEtcd> load_seen_of_etcd(Disk& disk);

class NodeEtcdClient : public Etcd {
 public:
  NodeEtcdClient(const EtcdOptions& options, Disk& disk, SeenOfEtcd seen);

 private:
  Task<> follow();
  Task<> save(SeenOfEtcd found);

  Disk& disk_;
  std::vector<Address> configured_;
  SeenOfEtcd seen_;
  bool has_complained_ = false;
  Scope tasks_;
};

}  // namespace varve
