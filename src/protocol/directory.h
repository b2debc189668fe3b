// The cluster's nodes and groups, as etcd lists them.
#pragma once

#include "clients/etcd/table.h"
#include "clients/net/rpc.h"
#include "stored/format/group.h"

namespace varve {

// A node that is not listed has been removed, and its disk counts as lost.
struct NodeInfo {
  NodeName name;
  Address address;
  std::string zone;       // Its failure domain. Copies go to different ones where there is a choice.
  bool draining = false;  // It takes no new copies, and hands over those that it has.
  std::string release;    // Of its last start. Empty up to 0.3.0.
};

inline std::string node_key(std::string_view name) { return fmt::format("node-list/{}", name); }
inline std::string group_key(std::string_view name) { return fmt::format("groups/{}", name); }

// One for each node. Lookups are from memory, so they work while etcd is down.
class Directory {
 public:
  explicit Directory(Kv& kv) : kv_(kv), nodes_(kv, node_key("")), groups_(kv, group_key("")) {}

  Task<> wait_until_loaded();

  Mirror<NodeInfo>& nodes() { return nodes_; }
  Mirror<GroupInfo>& groups() { return groups_; }

  // Throws kUnavailable for an unknown node.
  Address address_of(const NodeName& node) const;

  // The same, for a call that no other node may answer.
  Callee callee(const NodeName& node) const { return {address_of(node), node}; }

  std::vector<Address> addresses() const;

  // Up to `count` of the listed nodes, at random.
  std::vector<NodeName> sample(size_t count) const;

  // Asks etcd, and falls back on memory only when that is down. Throws kNotFound.
  Task<GroupInfo> find_group(std::string name);

 private:
  Kv& kv_;
  Mirror<NodeInfo> nodes_;
  Mirror<GroupInfo> groups_;
};

}  // namespace varve
