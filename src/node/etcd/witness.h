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

struct SeenOfEtcd {
  static constexpr auto kFile = "etcd.seen";
  uint64_t committed_index = 0;
  std::set<Address> peers;
  std::vector<Address> endpoints;  // Empty while the config's hold: see member_list.h.
  bool operator==(const SeenOfEtcd&) const = default;
};

// A node's client of etcd. It follows changes of the members, and notes how far etcd has come once a second.
// While a member is missing, one old disk is enough to hide a commit from the other two, so then a commit
// also waits for its note.
class WitnessedEtcd : public Etcd {
 public:
  // A disk that takes longer than `disk_patience` for a note holds up no commit.
  WitnessedEtcd(const EtcdOptions& options, Disk& disk, Network& to_members, Duration disk_patience = 1s);

  Task<std::optional<Revision>> commit(KvTransaction transaction) override;

  bool lacks_member() const { return lacks_member_; }

 private:
  Task<> run();
  Task<> save(SeenOfEtcd found);
  Task<std::optional<SeenOfEtcd>> look();
  Task<> tell();
  Task<> wait_for_note();

  Disk& disk_;
  Network& network_;
  std::vector<Address> configured_;
  Duration disk_patience_;
  SeenOfEtcd seen_;
  bool lacks_member_ = false;
  bool has_complained_ = false;
  bool is_wanted_ = false;
  uint64_t looks_ = 0;  // Begun.
  uint64_t noted_ = 0;  // The last of them that reached etcd.
  std::optional<Instant> saving_since_;
  Signal wanted_;
  Signal looked_;
  Scope tasks_;
};

}  // namespace varve
