// The remote store. Keys are relative to the cluster's prefix in the bucket.
//
// Passing faults are retried inside. A call throws kUnavailable when that has not helped, kDenied for bad
// credentials, and kFailed for a missing bucket. A put or remove that threw or was cancelled may still
// land, much later.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/runtime/task.h"
#include "base/util/bytes.h"
#include "base/util/range.h"
#include "base/util/time.h"

namespace varve {

// Who goes first when the link is busy.
enum class Urgency : uint8_t { kMetadata, kData, kBackground };

struct ListedObject {
  std::string key;
  uint64_t size = 0;
  auto operator<=>(const ListedObject&) const = default;
};

// What the store's clock said in an answer, to within a second.
struct StoreDate {
  Timestamp time;
  Instant at;
};

struct LifecycleRules {
  std::vector<std::string> harmful;  // In words: those that would, or might, expire or archive objects.
  bool are_withheld = false;         // The keys may not read them, so there may be more.
};

class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  virtual Task<> put(std::string key, Chain content, Urgency urgency) = 0;

  // Stores a small object so that its requests, if they are delivered again, store nothing on any disk.
  // The default suits only a store to which nothing can be delivered twice.
  virtual Task<> put_once(std::string key, Bytes content) {
    return put(std::move(key), {std::move(content)}, Urgency::kMetadata);
  }

  // False only if the store says that it lacks what put_once() needs. See fit_store.h.
  virtual Task<bool> can_put_once() { co_return true; }

  // Each returns nothing only if the store says that the key is absent. A part is cut at the object's end.
  virtual Task<std::optional<Bytes>> get(std::string key, Urgency urgency) = 0;
  virtual Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency urgency) = 0;
  virtual Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) = 0;

  // Any number of keys. An absent one is no error.
  virtual Task<> remove(std::vector<std::string> keys) = 0;

  // May be late, so nothing right depends on it.
  virtual Task<std::vector<ListedObject>> list(std::string prefix) = 0;

  // Has the store read these objects through, without sending them. Returns those that it found to be as they
  // were uploaded. That says nothing of the others, since not every store can do it.
  virtual Task<std::vector<ListedObject>> verify_in_place(std::vector<std::string> /*keys*/) { co_return {}; }

  virtual Task<LifecycleRules> lifecycle_rules() { co_return {}; }

  // Of the last prompt answer that had one. It asks nothing.
  virtual std::optional<StoreDate> last_date() const { return std::nullopt; }
};

}  // namespace varve
