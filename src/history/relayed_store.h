// The store, read through the cluster's nodes by someone who has no credentials for it.
#pragma once

#include "history/messages.h"
#include "log/cluster_client.h"
#include "store/object_store.h"

namespace varve {

class RelayedStore : public ObjectStore {
 public:
  explicit RelayedStore(ClusterClient& cluster) : cluster_(cluster) {}

  // Asks that group's leader first, which may still have what it uploaded. Such a read shows nothing about
  // the store.
  Task<> prefer_leader_of(std::string group);

  Task<std::optional<Bytes>> get(std::string key, Urgency urgency) override;
  Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency urgency) override;
  Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) override;

  // These throw kDenied.
  Task<> put(std::string key, Chain content, Urgency urgency) override;
  Task<> remove(std::vector<std::string> keys) override;
  Task<std::vector<ListedObject>> list(std::string prefix) override;

 private:
  Task<std::optional<Bytes>> read(ReadObjectRequest request);

  ClusterClient& cluster_;
  Address leader_;
};

}  // namespace varve
