// Members that wait to start tell each other about their disks, on the ports that etcd will use for Raft.
#pragma once

#include "clients/net/rpc.h"
#include "clients/net/tls_network.h"
#include "node/etcd/member_list.h"
#include "node/etcd/start_rule.h"

namespace varve {

enum class PortState : uint8_t { kOpen, kClosed, kSilent };

Task<PortState> knock_at(Address address);

// What a waiting member says of itself.
struct MemberDisk {
  Address peer;
  RaftLogEnd log;
  MemberList list;
  std::string founding_token;
  RaftBallot ballot;
};

class Conference {
 public:
  // `last_added` is as in RaftDisk.
  Conference(const EtcdConfig& config, MemberDisk own, std::string_view last_added);

  // Returns kFound or kResume once choose_etcd_move() does. Returns kWait if another member has a newer list:
  // confer again with that.
  Task<EtcdMove> await_move();

  const MemberList& newest_list() const { return own_.list; }

  // If so, the etcd that ran at this address for clients, before the conference began, has ended.
  bool has_seen_waiting(const Address& endpoint) const;

  // That of the first voter, on which all founders agree.
  const std::string& founding_token() const { return founding_token_; }

 private:
  void see(size_t member, EtcdPeerView view);
  void hear(const MemberDisk& disk);
  size_t index_of(const Address& peer) const;
  Task<> look_at(size_t member);

  MemberDisk own_;
  std::filesystem::path consent_;  // An operator makes this file.
  uint64_t list_version_ = own_.list.version;
  std::vector<ListedMember> listed_ = own_.list.members;
  std::vector<EtcdPeerView> members_{listed_.size()};
  std::string founding_token_;
  Instant changed_at_ = now();
  TlsNetwork network_;
  RpcClient rpc_{network_};
  RpcServer server_;
  Scope tasks_;
};

// Tells the members that wait who the members are. One that has lost its disk knows only those of its config,
// which may all have been removed. It runs for ever, beside a member.
Task<> tell_waiting_members(const EtcdConfig& config, Kv& etcd);

}  // namespace varve
