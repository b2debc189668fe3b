// The part of etcd that Varve uses. Every read is linearizable. Calls throw kUnavailable within a few
// seconds when no quorum answers; a commit that threw may still take effect.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/runtime/task.h"
#include "base/util/bytes.h"
#include "base/util/ids.h"

namespace varve {

using Revision = Id<struct RevisionTag>;

struct KvEntry {
  std::string key;
  Bytes value;
  Revision revision;  // Of its last change.
};

struct KvListing {
  std::vector<KvEntry> entries;  // All of them, by key.
  Revision revision;
};

struct KvChange {
  std::string key;
  std::optional<Bytes> value;  // Not set if the key is erased.
  Revision revision;           // Ignored in a transaction.
};

// An adoption commits a group's state twice, and at every limit of a group that takes about 5 MB.
constexpr size_t kMaxTransactionBytes = size_t{16} << 20;

// At most 128 expectations, 128 changes and kMaxTransactionBytes.
struct KvTransaction {
  std::vector<std::pair<std::string, Revision>> expect;  // Revision zero expects the key to be absent.
  std::vector<KvChange> changes;
};

class KvWatch {
 public:
  virtual ~KvWatch() = default;

  // Waits for the next changes, which come in order. Throws kUnavailable when the watch has broken or
  // may have missed some: list again, and start another.
  virtual Task<std::vector<KvChange>> next() = 0;
};

class Kv {
 public:
  virtual ~Kv() = default;

  virtual Task<std::optional<KvEntry>> get(std::string key) = 0;
  virtual Task<KvListing> list(std::string prefix) = 0;

  // The new revision, or nothing if an expectation failed. It is sent once: nothing means "not applied".
  virtual Task<std::optional<Revision>> commit(KvTransaction transaction) = 0;

  virtual std::unique_ptr<KvWatch> watch(std::string prefix, Revision after) = 0;

  // The members that do not answer within a second, or have no quorum.
  virtual Task<std::vector<std::string>> silent_members() { co_return {}; }
};

}  // namespace varve
