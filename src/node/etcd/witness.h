// Two members of etcd cannot tell, without the third, whether both of their disks are out of date. So each
// node remembers how far it has seen etcd's log, and tells the members that wait to start.
#pragma once

#include <set>

#include "base/io/disk.h"
#include "base/runtime/scope.h"
#include "clients/etcd/etcd.h"
#include "clients/net/rpc.h"

namespace varve {

// To a waiting member, on the port that etcd will use for Raft.
struct EtcdSeenRequest {
  static constexpr std::string_view kMethod = "etcd.seen";
  using Reply = Done;
  uint64_t committed_index = 0;
};

// Erasing an absent key changes nothing, but takes an entry in the log.
inline auto add_empty_entry(Etcd& etcd) { return etcd.commit({.changes = {{"etcd/barrier", std::nullopt}}}); }

struct SeenOfEtcd {
  static constexpr auto kFile = "etcd.seen";
  uint64_t committed_index = 0;
  std::set<Address> peers;
  std::vector<Address> endpoints;  // Empty while the config's hold: see member_list.h.
  // Empty as long too: only once the members have changed can the founders start a second etcd beside them.
  std::string cluster_id;
  bool operator==(const SeenOfEtcd&) const = default;
};

Task<SeenOfEtcd> load_seen_of_etcd(Disk& disk);

// A node's client of etcd. It follows changes of the members. Once a second it adds an entry to etcd's log
// and notes how far that has come, so a disk that stopped a second before the others is behind the notes.
class WitnessedEtcd : public Etcd {
 public:
  WitnessedEtcd(const EtcdOptions& options, Disk& disk, Network& to_members, SeenOfEtcd seen);

 private:
  Task<> run();
  Task<> save(SeenOfEtcd found);
  Task<std::optional<SeenOfEtcd>> look();
  Task<> tell();

  Disk& disk_;
  Network& network_;
  std::vector<Address> configured_;
  SeenOfEtcd seen_;
  bool has_complained_ = false;
  Scope tasks_;
};

}  // namespace varve
