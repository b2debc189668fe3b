// Lets a test stop a node just before or just after any of its requests that change etcd or the store.
#pragma once

#include "base/runtime/scope.h"
#include "clients/etcd/kv.h"
#include "clients/s3/object_store.h"

namespace varve::rig {

struct Request {
  std::string node;
  std::string what;  // "put KEY", "remove KEY", "list PREFIX" or "commit KEY", with the first key.
  bool is_done = false;
};

using Interceptor = std::function<Task<>(Request)>;

// Holds the first request that it is told to, until it is opened.
class Gate {
 public:
  Interceptor hook(std::function<bool(const Request&)> holds) {
    return [this, holds = std::move(holds)](Request request) -> Task<> {
      if (held || !holds(request)) co_return;
      held = request;
      changed_.notify();
      while (!is_open_) co_await changed_.wait();
    };
  }
  Interceptor before(std::string start) {
    return hook(
        [start](const Request& request) { return !request.is_done && request.what.starts_with(start); });
  }

  Task<> reached() {
    while (!held) co_await changed_.wait();
  }
  void open() {
    is_open_ = true;
    changed_.notify();
  }

  std::optional<Request> held;

 private:
  bool is_open_ = false;
  Signal changed_;
};

class Hooked {
 protected:
  Hooked(std::string node, const Interceptor& hook) : node_(std::move(node)), hook_(hook) {}

  template <class T>
  Task<T> around(std::string what, Task<T> request) {
    if (const Interceptor hook = hook_) co_await hook({node_, what, false});
    Promise<T> result;
    co_await deliver(std::move(request), result);
    if (const Interceptor hook = hook_) co_await hook({node_, what, true});
    co_return co_await result.get();
  }

 private:
  std::string node_;
  const Interceptor& hook_;
};

class HookedKv : public Kv, Hooked {
 public:
  HookedKv(std::unique_ptr<Kv> kv, std::string node, const Interceptor& hook)
      : Hooked(std::move(node), hook), kv_(std::move(kv)) {}

  Task<std::optional<KvEntry>> get(std::string key) override { return kv_->get(key); }
  Task<KvListing> list(std::string prefix) override { return kv_->list(prefix); }
  Task<std::optional<Revision>> commit(KvTransaction transaction) override {
    return around("commit " + (transaction.changes.empty() ? "" : transaction.changes[0].key),
                  kv_->commit(transaction));
  }
  std::unique_ptr<KvWatch> watch(std::string prefix, Revision after) override {
    return kv_->watch(prefix, after);
  }

 private:
  std::unique_ptr<Kv> kv_;
};

class HookedStore : public ObjectStore, Hooked {
 public:
  HookedStore(std::unique_ptr<ObjectStore> store, std::string node, const Interceptor& hook)
      : Hooked(std::move(node), hook), store_(std::move(store)) {}

  Task<> put(std::string key, Chain content, Urgency urgency) override {
    return around("put " + key, store_->put(key, content, urgency));
  }
  Task<> put_once(std::string key, Bytes content) override {
    return around("put " + key, store_->put_once(key, content));
  }
  Task<std::vector<ListedObject>> verify_in_place(std::vector<std::string> keys) override {
    return around("verify " + keys.at(0), store_->verify_in_place(keys));
  }
  Task<std::optional<Bytes>> get(std::string key, Urgency urgency) override {
    return store_->get(key, urgency);
  }
  Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency urgency) override {
    return store_->get_range(key, range, urgency);
  }
  Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) override {
    if (sees_probes && length == 1) return around("probe " + key, store_->get_tail(key, length, urgency));
    return store_->get_tail(key, length, urgency);
  }
  Task<> remove(std::vector<std::string> keys) override {
    return around("remove " + keys.at(0), store_->remove(keys));
  }
  Task<std::vector<ListedObject>> list(std::string prefix) override {
    return around("list " + prefix, store_->list(prefix));
  }
  std::optional<StoreDate> last_date() const override {
    if (!clock || clock() == Timestamp{}) return std::nullopt;
    return StoreDate{std::chrono::floor<std::chrono::seconds>(clock()) + 500ms, now()};
  }

  std::function<Timestamp()> clock;        // Zero while the store gives no date.
  static inline bool sees_probes = false;  // The hook also gets "probe KEY", for a look at whether it exists.

 private:
  std::unique_ptr<ObjectStore> store_;
};

}  // namespace varve::rig
