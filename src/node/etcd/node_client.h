// A node's client of etcd. It follows changes of the members, and remembers them on the node's disk.
// It also notes there its last commit, and what it has seen of other nodes', which may not return. The bucket
// has commits that a member lacks. An etcd that has forgotten one of these would give old placements and
// pins, so from then on no node uses it.
#pragma once

#include <set>

#include "clients/net/address.h"
#include "node/etcd/noted_mark.h"
#include "node/etcd/stored_marks.h"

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
  NodeEtcdClient(const EtcdOptions& options, Disk& disk, Bucket bucket, SeenOfEtcd seen);

  Task<std::optional<KvEntry>> get(std::string key) override;
  Task<KvListing> list(std::string prefix) override;
  Task<std::optional<Revision>> commit(KvTransaction transaction) override;
  std::unique_ptr<KvWatch> watch(std::string prefix, Revision after) override;

  // Throws kFailed, with the reason, if the nodes refuse this etcd.
  Task<std::vector<std::string>> silent_members() override;

 private:
  class NotingWatch;

  Task<> load_marks();
  Task<> note_read(EtcdMark row);
  Task<bool> lacks_a_change();
  Task<> judge();
  Task<> keep_judging();
  Task<> require_sound();
  Task<> seal_once_switched();
  Task<> seal_what_is_left();
  Task<> follow();
  Task<> save(SeenOfEtcd found);

  Disk& disk_;
  std::vector<Address> configured_;
  SeenOfEtcd seen_;
  bool has_complained_ = false;
  bool is_sealing_ = false;

  // An etcd that goes back loses its newest changes first, so the newest of each kind is enough.
  NotedMark own_{disk_, "etcd.mark"};
  NotedMark witnessed_{disk_, "etcd.witnessed"};  // Another node's mark, as listed each second.
  NotedMark read_{disk_, "etcd.read"};            // Any row, before it is used.
  StoredMarks stored_;

  bool has_gone_back_ = false;
  Instant sound_until_ = Instant::min();
  std::optional<std::pair<Instant, Error>> failure_;  // Of the last try to judge, and when that began.
  Signal judged_;
  Scope tasks_;
};

}  // namespace varve
