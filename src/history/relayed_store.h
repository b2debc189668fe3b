// The store, read through the cluster's nodes by someone who has no credentials for it.
#pragma once

#include "history/reading_store.h"
#include "protocol/cluster_client.h"

namespace varve {

class RelayedStore : public ReadingStore {
 public:
  explicit RelayedStore(ClusterClient& cluster) : cluster_(cluster) {}

 private:
  // Longer than a node goes on retrying the store.
  static constexpr Duration kPatience = 90s;

  Task<std::optional<Bytes>> read(ReadObjectRequest request) override {
    return cluster_.call_any_able(std::move(request), kPatience, Lane::kBulk);
  }

  ClusterClient& cluster_;
};

}  // namespace varve
