// Who etcd's members are. The configs say so until `varve etcd add` or `remove` first changes it. From then
// on a key in etcd does, and each member keeps a copy on its disk, for a start without a quorum.
#pragma once

#include "clients/etcd/etcd.h"
#include "clients/etcd/table.h"
#include "config/config.h"

namespace varve {

struct ListedMember {
  // One that is invited takes its place when it starts. One that is leaving starts only to make a quorum.
  // Raft may or may not have either.
  enum class State : uint8_t { kVoting, kInvited, kLeaving };
  Address endpoint;  // For clients.
  Address peer;      // For Raft.
  State state = State::kVoting;
  bool operator==(const ListedMember&) const = default;
};

struct MemberList {
  static constexpr auto kKey = "etcd/members";
  uint64_t version = 0;  // Zero for a config's.
  std::vector<ListedMember> members;

  std::vector<ListedMember> voters() const;
  std::vector<Address> endpoints() const;  // Of the voters.
  const ListedMember* find(const Address& peer) const;
  void set_state(const Address& peer, ListedMember::State state);
};

constexpr size_t majority_of(size_t members) { return members / 2 + 1; }

inline std::string url_of(const Address& address) { return "https://" + address; }

EtcdOptions etcd_options(const EtcdConfig& config);

// A node's config has no addresses for Raft, so those are empty.
MemberList configured_members(const EtcdConfig& config);

// The list in etcd, or else the config's. The client uses those members from then on.
Task<Versioned<MemberList>> follow_members(Etcd& etcd, const EtcdConfig& config);

// Throws kUnavailable if someone else has changed the list since it was read.
Task<> store_members(Etcd& etcd, Versioned<MemberList>& list);

Task<size_t> count_others_in_raft(Etcd& etcd, Address peer);

// Takes the member at `peer` out of Raft, if it is there.
Task<> remove_from_raft(Etcd& etcd, Address peer);

// The copy on a member's disk, or else the config's.
MemberList remembered_members(const EtcdConfig& config);
void note_members(const EtcdConfig& config, const MemberList& list);

// Keeps that copy, and has the client follow it. It runs for ever, beside the member.
Task<> remember_members(const EtcdConfig& config, Etcd& etcd);

}  // namespace varve
