// Finds out within seconds that the store takes no writes, which the shipper learns only when its retries
// run out. It passes the shipper's calls on. If one fails or drags on while no write gets through, it tries a
// small write of its own, so a store that works costs it nothing. A keeper also asks often whether the
// bucket is still this cluster's.
#pragma once

#include <list>
#include <set>

#include "base/runtime/scope.h"
#include "clients/net/rpc.h"
#include "clients/s3/object_store.h"
#include "node/log/store_access.h"
#include "protocol/directory.h"
#include "stored/format/bucket.h"

namespace varve {

struct StoreNews {
  std::optional<Duration> failing_for;     // Set while the store takes no writes from this node,
  std::string error;                       // with what it last answered.
  std::optional<Duration> last_write_age;  // Of the last that it took.
};

// To any node, about itself.
struct StoreNewsRequest {
  static constexpr std::string_view kMethod = "admin.store_news";
  using Reply = StoreNews;
};

class StoreWatch : public ObjectStore, public StoreAccess {
 public:
  struct Parts {
    NodeName self;
    Kv& kv;
    Directory& directory;
    Bucket bucket;
    bool is_active = false;  // Otherwise it makes no call of its own.
  };

  StoreWatch(Parts parts, RpcServer& server);

  Task<> put(std::string key, Chain content, Urgency urgency) override;
  Task<std::optional<Bytes>> get(std::string key, Urgency urgency) override;
  Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency urgency) override;
  Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) override;
  Task<> remove(std::vector<std::string> keys) override { return store_.remove(std::move(keys)); }
  Task<std::vector<ListedObject>> list(std::string prefix) override { return store_.list(std::move(prefix)); }
  Task<> put_once(std::string key, Bytes content) override {
    return store_.put_once(std::move(key), std::move(content));
  }
  Task<bool> can_put_once() override { return store_.can_put_once(); }

  StoreNews news() const;
  Contact contact() const override;
  void keep_trying() override;

 private:
  template <class T>
  Task<T> watch(Task<T> call);
  void note_write();
  std::optional<Instant> suspect_since() const;
  Task<> probe_if_suspect();
  Task<> remove_probes();
  Task<> confirm_if_keeper();

  Parts parts_;
  ObjectStore& store_ = parts_.bucket.store;
  std::list<Instant> calls_;  // When each that is under way began, oldest first.
  std::optional<Instant> last_write_;
  Instant writing_since_;  // With no long pause.
  Instant try_until_;
  std::optional<Instant> first_error_;  // Since the last write.
  std::optional<Instant> failing_since_;
  std::string error_;
  std::set<std::string> left_probes_;
  uint64_t probe_number_ = runtime().random();
  Scope tasks_;
};

}  // namespace varve
