// A store that passes every call on, for one that changes only some.
#pragma once

#include "clients/s3/object_store.h"

namespace varve {

class ForwardingStore : public ObjectStore {
 public:
  explicit ForwardingStore(ObjectStore& store) : store_(store) {}

  Task<> put(std::string key, Chain content, Urgency urgency) override {
    return store_.put(std::move(key), std::move(content), urgency);
  }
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
  Task<> put_once(std::string key, Bytes content) override {
    return store_.put_once(std::move(key), std::move(content));
  }
  Task<std::vector<ListedObject>> verify_in_place(std::vector<std::string> keys) override {
    return store_.verify_in_place(std::move(keys));
  }
  Task<bool> can_put_once() override { return store_.can_put_once(); }
  Task<LifecycleRules> lifecycle_rules() override { return store_.lifecycle_rules(); }

 private:
  ObjectStore& store_;
};

}  // namespace varve
