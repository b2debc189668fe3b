// What a bucket that keeps versions offers beyond ObjectStore, whose keys and errors it shares.
#pragma once

#include <functional>

#include "base/util/time.h"
#include "clients/s3/object_store.h"

namespace varve {

struct ObjectVersion {
  std::string id;
  Timestamp written;  // By the store's clock, which may count whole seconds.
  uint64_t size = 0;
  bool is_marker = false;  // It hides the earlier ones. No lock keeps it.
};

struct KeyHistory {
  std::string key;
  std::vector<ObjectVersion> versions;  // The newest first. Never empty.
  bool is_alone = false;                // It is known that no other key begins with this one.

  bool is_hidden() const { return versions.front().is_marker; }

  // What a read at that time found, unless that has been deleted by its id. Null for nothing.
  const ObjectVersion* at(Timestamp time) const {
    for (const ObjectVersion& version : versions) {
      if (version.written <= time) return version.is_marker ? nullptr : &version;
    }
    return nullptr;
  }
};

// Without an id, whichever version the key shows.
struct VersionName {
  std::string key;
  std::string id;
};

// Without an offset, an object's last bytes.
struct ObjectPart {
  static constexpr uint64_t kWhole = uint64_t{1} << 60;
  std::optional<uint64_t> offset = 0;
  uint64_t length = kWhole;
};

// Object Lock, as each new version gets it.
struct LockRule {
  Duration period{};
  bool is_governance = false;  // Keys with a special right can lift it. Otherwise nobody can.
  bool operator==(const LockRule&) const = default;
};

class VersionedStore {
 public:
  virtual ~VersionedStore() = default;

  // In order of key, some at a time, and each key whole. `take` may change the keys that it is given.
  using TakeHistories = std::function<Task<>(std::vector<KeyHistory>)>;
  virtual Task<> list_versions(std::string prefix, Urgency urgency, TakeHistories take) = 0;

  // The version or the marker that a read of the key finds, for a key that listings leave out. A store whose
  // listings are always whole need not tell.
  virtual Task<std::optional<ObjectVersion>> find_unlisted(std::string /*key*/) { co_return std::nullopt; }

  virtual Task<std::optional<Bytes>> read(VersionName version, ObjectPart part, Urgency urgency) = 0;

  // Whether a holder of the signing key has stored an object under that key, no later than `time`, and this
  // version shows their signature. Only `with_content` is the version read, to see that it is that object.
  // True if the caller has no such key.
  virtual Task<bool> is_signed(VersionName /*version*/, Timestamp /*time*/, bool /*with_content*/) {
    co_return true;
  }

  // Whether a key's version stays when the key is hidden or written again. It may write a small object.
  virtual Task<bool> keeps_versions() = 0;
  // Puts a marker on each key. Unless the bucket keeps versions, that deletes it for good.
  virtual Task<> hide(std::vector<std::string> keys) = 0;

  // Copies it to a new version of its key, inside the store.
  virtual Task<> repeat_version(VersionName version) = 0;

  // For good. Returns those that the store keeps, because of a lock or for want of a right.
  virtual Task<std::vector<VersionName>> erase(std::vector<VersionName> versions) = 0;

  // Nothing if new versions are not locked. Throws kDenied if they may be, and the keys cannot find out.
  virtual Task<std::optional<LockRule>> lock_rule() = 0;

  // Whether the key shows a version whose lock has not ended, as far as the keys may know.
  virtual Task<bool> is_locked(std::string key) = 0;
  // Returns once it is locked until then at least, or is gone.
  virtual Task<> lock(VersionName version, Timestamp until, bool is_governance) = 0;

  // Within 15 minutes of the store's own clock, once it has answered a call.
  virtual Timestamp time() const = 0;
};

}  // namespace varve
