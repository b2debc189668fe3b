// A bucket that keeps versions, as it was at some time. It can only be read.
#pragma once

#include <map>

#include "clients/s3/versioned_store.h"

namespace varve {

// Anyone can cut an object short between two of its blocks, or copy a hollowed pack over the whole one.
enum class Authenticity : uint8_t { kForged, kOursButMayBePartial, kOurs };
using Authenticator = std::function<Task<Authenticity>(std::string key, Bytes content)>;

// Its versions are empty if the store knows of none.
Task<KeyHistory> history_of(VersionedStore& store, std::string key, Urgency urgency);

// The best of the versions up to `time` that authenticate, whatever markers lie among them. It reads them.
Task<const ObjectVersion*> find_authentic(VersionedStore& store, const KeyHistory& history, Timestamp time,
                                          const Authenticator& authenticate);

// As KeyHistory::at(). But a writer can choose a version's date on some stores, so where several are that
// old, it reads them, and prefers one that authenticates. With `authenticate`, neither gives one that is not
// signed.
Task<const ObjectVersion*> choose_version(VersionedStore& store, const KeyHistory& history, Timestamp time,
                                          const Authenticator& authenticate);

class PastStore : public ObjectStore {
 public:
  PastStore(VersionedStore& store, Timestamp time, Authenticator authenticate = {})
      : store_(store), time_(time), authenticate_(std::move(authenticate)) {}

  // The first read of a key takes a listing more.
  Task<std::optional<Bytes>> get(std::string key, Urgency urgency) override;
  Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency urgency) override;
  Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) override;
  Task<std::vector<ListedObject>> list(std::string prefix) override;

  // These throw kDenied.
  Task<> put(std::string key, Chain content, Urgency urgency) override;
  Task<> remove(std::vector<std::string> keys) override;

 protected:
  virtual Task<const ObjectVersion*> choose(const KeyHistory& history);

 private:
  Task<std::optional<Bytes>> read(std::string key, ObjectPart part, Urgency urgency);

  VersionedStore& store_;
  Timestamp time_;
  Authenticator authenticate_;
  std::map<std::string, std::string> ids_;  // By key.
};

}  // namespace varve
