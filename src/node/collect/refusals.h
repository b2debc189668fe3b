// The store as collections and checks see it: a pack or a timeline object that it refuses to send is damaged.
//
// Such an object is then named and healed, and what it may refer to is held. It is never taken for absent.
#pragma once

#include "clients/s3/object_store.h"
#include "stored/pack/pack_error.h"

namespace varve {

// The pack may be sound, so nothing may delete it on the strength of this.
class PackRefused : public PackError {
 public:
  using PackError::PackError;
};

class RefusalsAsDamage : public ObjectStore {
 public:
  explicit RefusalsAsDamage(ObjectStore& store) : store_(store) {}

  Task<std::optional<Bytes>> get(std::string key, Urgency urgency) override {
    return read(key, store_.get(key, urgency));
  }
  Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency urgency) override {
    return read(key, store_.get_range(key, range, urgency));
  }
  Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) override {
    return read(key, store_.get_tail(key, length, urgency));
  }

  Task<> put(std::string key, Chain content, Urgency urgency) override {
    return store_.put(std::move(key), std::move(content), urgency);
  }
  Task<> remove(std::vector<std::string> keys) override { return store_.remove(std::move(keys)); }
  Task<std::vector<ListedObject>> list(std::string prefix) override { return store_.list(std::move(prefix)); }

 private:
  static Task<std::optional<Bytes>> read(std::string key, Task<std::optional<Bytes>> get);

  ObjectStore& store_;
};

}  // namespace varve
