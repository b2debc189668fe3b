// The mirror's bucket, in which an object is not used again while a request to delete it may still land.
//
// A cluster never needs a key again that it has deleted. A mirror may: an adoption of the past brings points
// back, and new writes can match a pack that only the first bucket has kept. Such a call waits until the
// request's signature has expired. The keys are noted before they are deleted, so a restart forgets none.
#pragma once

#include "clients/s3/forwarding_store.h"
#include "node/mirror/claim.h"

namespace varve::mirror {

// As S3Store::remove_before().
using RemoveBefore = std::function<Task<bool>(std::vector<std::string> keys, Timestamp deadline)>;

class Quarantine : public ForwardingStore {
 public:
  // Without `remove_before`, every deletion may land for as long as an ordinary signature lasts.
  Quarantine(ObjectStore& store, Claim& claim, RemoveBefore remove_before)
      : ForwardingStore(store), store_(store), claim_(claim), remove_before_(std::move(remove_before)) {}

  Task<> put(std::string key, Chain content, Urgency urgency) override;
  Task<std::optional<Bytes>> get(std::string key, Urgency urgency) override;
  Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency urgency) override;
  Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) override;
  Task<> remove(std::vector<std::string> keys) override;
  std::optional<StoreDate> last_date() const override { return store_.last_date(); }

 private:
  Duration time_left() const;
  Task<> bar(const std::vector<std::string>& keys, Duration length);
  Task<bool> wait_if_deleted(std::string key);  // Returns whether it has waited.
  Task<std::optional<Bytes>> read(std::string key, std::function<Task<std::optional<Bytes>>()> ask);

  ObjectStore& store_;
  Claim& claim_;
  RemoveBefore remove_before_;
  Timestamp decoded_since_;  // Of the note's, which are decoded into the next.
  std::vector<ObjectSet> deleted_;
};

}  // namespace varve::mirror
