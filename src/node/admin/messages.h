// What commands ask of any node about the cluster as a whole. All are safe to repeat.
#pragma once

#include "clients/net/rpc.h"
#include "node/admin/attention.h"
#include "node/admin/expiries.h"
#include "node/admin/host_register.h"
#include "node/catalogue/ownership.h"
#include "node/collect/messages.h"
#include "protocol/directory.h"
#include "protocol/warrant.h"
#include "stored/timeline/retention.h"

namespace varve {

// From etcd, or from the node's memory while etcd is down.
struct Inventory {
  std::vector<NodeInfo> nodes;
  std::vector<GroupInfo> groups;
  bool etcd_answered = false;
  std::optional<BucketTrouble> bucket_trouble;
  std::vector<FailedVolume> failed_volumes;
  std::string doubt_of_revocations;
  std::vector<ListedObject> strays;
  std::vector<Expiry> expiries;                  // These two are left out for one group.
  std::optional<Timestamp> webhook_fails_since;  // The time of the oldest event that it has not taken.
};

struct InventoryRequest {
  static constexpr std::string_view kMethod = "admin.inventory";
  using Reply = Inventory;
  std::string group;  // If set, only this one. Throws kNotFound.
};

struct SilentEtcdMembersRequest {
  static constexpr std::string_view kMethod = "admin.silent_etcd_members";
  using Reply = std::vector<Address>;
};

// To a keeper, about its last survey.
struct FirstSeenRequest {
  static constexpr std::string_view kMethod = "admin.first_seen";
  using Reply = FirstSeen;
};

struct StoredHistory {
  GroupState state;  // After the last shipped record.
  Retention retention;
  bool complete = true;  // False if the store did not give the list of thinned points.
  std::vector<SpoiledPoints> spoiled;
  bool has_unchecked_damage = false;  // An object is lost, and it is not known yet whose points need it.
  Calendar calendar;
};

struct StoredHistoryRequest {
  static constexpr std::string_view kMethod = "admin.stored_history";
  using Reply = StoredHistory;
  std::string group;
};

// The caller draws the id.
struct CreateGroupRequest {
  static constexpr std::string_view kMethod = "admin.create_group";
  using Reply = Done;
  GroupInfo group;
  Warrant warrant;
};

// Fails if someone else has changed the group since the caller saw it as `seen`.
struct SetPolicyRequest {
  static constexpr std::string_view kMethod = "admin.set_policy";
  using Reply = Done;
  GroupInfo seen;
  GroupPolicy policy;
  Warrant warrant;
};

struct DeleteGroupRequest {
  static constexpr std::string_view kMethod = "admin.delete_group";
  using Reply = Done;
  GroupInfo group;
  std::map<std::string, std::string> hosts;  // By volume. No other host may go on serving it.
};

enum class NodeChange : uint8_t {
  kAdmit,   // Ends a drain, or lets a removed node register again.
  kDrain,   // It hands over its logs.
  kRemove,  // Its disk counts as lost.
};

struct ChangeNodeRequest {
  static constexpr std::string_view kMethod = "admin.change_node";
  using Reply = Done;
  NodeName node;
  NodeChange change = NodeChange::kAdmit;
  Warrant warrant;
};

}  // namespace varve
