// Views of a bucket that keeps versions, which do not take a marker's word. Anyone with the store's keys can
// place one, and on some stores choose its date. See docs/design/locks.md.
#pragma once

#include "clients/s3/forwarding_store.h"
#include "stored/catalogue/authentic.h"
#include "stored/format/bucket.h"

namespace varve {

// The bucket's last owner, by its labels. What is older and hidden, an adoption of the past may have given
// up. What is newer is that owner's, and Varve hides it only once nothing needs it.
struct Tenure {
  uint32_t era = 0;
  Timestamp since = Timestamp::min();
};

// The bucket as it was at `time`, and what a reader asks for that only a marker hid then.
class PastBucket : public PastStore {
 public:
  PastBucket(VersionedStore& store, const Key& key, Timestamp time);

  Task<std::vector<ListedObject>> list(std::string prefix) override;

  // By key, the ids of the versions that it has given from under a marker.
  const std::map<std::string, std::string>& uncovered() const { return uncovered_; }

 private:
  Task<const ObjectVersion*> choose(const KeyHistory& history) override;
  Task<bool> was_given_up(std::string key, Timestamp written);
  Task<bool> has_fuller_version(std::string key);

  VersionedStore& store_;
  Authenticator authenticate_;
  Timestamp time_;
  std::optional<Tenure> tenure_;
  std::map<std::string, std::string> uncovered_;
};

// The bucket as it is. But a catalogue whose successor is hidden shows the mark of one that is not the
// newest, as if that had been lost.
class WatchedBucket : public ForwardingStore {
 public:
  WatchedBucket(ObjectStore& store, VersionedStore& versions, const Key& key)
      : ForwardingStore(store), bucket_{store, key}, versions_(versions) {}

  Task<std::optional<Bytes>> get(std::string key, Urgency urgency) override;
  std::optional<StoreDate> last_date() const override { return bucket_.store.last_date(); }

 private:
  Task<bool> hides_successor(std::string folder, uint64_t sequence);
  Task<bool> follows(const KeyHistory& hidden, std::string earlier);

  Bucket bucket_;
  VersionedStore& versions_;
  Instant lists_from_ = Instant::min();
};

}  // namespace varve
