// The store as collections and checks see it: a pack or a timeline object that it refuses to send is damaged.
//
// Such an object is then named and healed, and what it may refer to is held. It is never taken for absent.
#pragma once

#include "clients/s3/forwarding_store.h"
#include "stored/pack/pack_error.h"

namespace varve {

// The pack may be sound, so nothing may delete it on the strength of this.
class PackRefused : public PackError {
 public:
  using PackError::PackError;
};

class RefusalsAsDamage : public ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  Task<std::optional<Bytes>> get(std::string key, Urgency urgency) override {
    return read(key, ForwardingStore::get(key, urgency));
  }
  Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency urgency) override {
    return read(key, ForwardingStore::get_range(key, range, urgency));
  }
  Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) override {
    return read(key, ForwardingStore::get_tail(key, length, urgency));
  }

 private:
  static Task<std::optional<Bytes>> read(std::string key, Task<std::optional<Bytes>> get);
};

}  // namespace varve
