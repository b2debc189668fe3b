// The store as a node's shipper sees it. It keeps the last packs and timeline objects that went through, so
// that a recent moment is served without the store's round trips. Its own reads still go to the store.
#pragma once

#include "history/messages.h"
#include "pack/shared_cache.h"

namespace varve {

class RecentUploads : public ObjectStore {
 public:
  RecentUploads(ObjectStore& store, size_t memory, RpcServer& server);

  Task<> put(std::string key, Chain content, Urgency urgency) override;

  Task<std::optional<Bytes>> get(std::string key, Urgency urgency) override {
    return store_.get(std::move(key), urgency);
  }
  Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency urgency) override {
    return store_.get_range(std::move(key), range, urgency);
  }
  Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) override {
    return store_.get_tail(std::move(key), length, urgency);
  }
  Task<> remove(std::vector<std::string> keys) override { return store_.remove(std::move(keys)); }
  Task<std::vector<ListedObject>> list(std::string prefix) override { return store_.list(std::move(prefix)); }

 private:
  using Cache = SharedCache<std::string, Chain>;

  Cache* cache_for(const std::string& key);
  std::optional<Bytes> find(const ReadObjectRequest& request);

  ObjectStore& store_;
  Cache packs_;
  Cache timelines_;
};

}  // namespace varve
