// A node's client of etcd. It follows changes of the members, and remembers them on the node's disk.
// It also notes its last commit there, and the newest that it has seen of another node, which may not return.
// An etcd that has forgotten one would give old placements and pins, so from then on no node uses it.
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

  Task<std::optional<KvEntry>> get(std::string key) override;
  Task<KvListing> list(std::string prefix) override;
  Task<std::optional<Revision>> commit(KvTransaction transaction) override;

  // Throws kFailed, with the reason, if the nodes refuse this etcd.
  Task<std::vector<std::string>> silent_members() override;

 private:
  enum class Verdict : uint8_t { kNone, kSound, kWentBack };

  Task<> load_marks();
  Task<> keep_mark();
  Task<> keep_witnessed();
  Task<> judge();
  Task<> require_sound();
  Task<> seal_once_switched();
  Task<> seal_what_is_left();
  Task<> follow();
  Task<> save(SeenOfEtcd found);

  Disk& disk_;
  std::vector<Address> configured_;
  SeenOfEtcd seen_;
  bool has_complained_ = false;
  Verdict verdict_ = Verdict::kNone;
  bool is_sealing_ = false;
  Revision noted_;  // Of the mark, when it was last written to the disk.
  std::optional<Instant> noting_since_;
  Signal mark_changed_;
  EtcdMark witnessed_;  // The newest of the others'. An etcd that goes back loses its newest changes first.
  EtcdMark newest_listed_;  // By one member.
  Signal listed_;
  Scope tasks_;
};

}  // namespace varve
