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

class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  virtual Task<> put(std::string key, Chain content, Urgency urgency) = 0;

  // Each returns nothing only if the store says that the key is absent. A part is cut at the object's end.
  virtual Task<std::optional<Bytes>> get(std::string key, Urgency urgency) = 0;
  virtual Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency urgency) = 0;
  virtual Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) = 0;

  // Any number of keys. An absent one is no error.
  virtual Task<> remove(std::vector<std::string> keys) = 0;

  // May be late, so nothing right depends on it.
  virtual Task<std::vector<ListedObject>> list(std::string prefix) = 0;

  // Of the last prompt answer that had one. It asks nothing.
  virtual std::optional<StoreDate> last_date() const { return std::nullopt; }
};

}  // namespace varve
