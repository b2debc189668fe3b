// Typed values in etcd.
#pragma once

#include <functional>
#include <map>

#include "base/runtime/scope.h"
#include "base/util/codec.h"
#include "base/util/defer.h"
#include "clients/etcd/kv.h"

namespace varve {

template <class T>
struct Versioned {
  T value{};
  Revision revision;  // Zero if the key is absent, and `value` is then the default.

  bool exists() const { return revision != Revision{}; }
};

template <class T>
Task<Versioned<T>> load(Kv& kv, std::string key) {
  const auto entry = co_await kv.get(std::move(key));
  co_return entry ? Versioned<T>{decode<T>(entry->value), entry->revision} : Versioned<T>{};
}

// In the order of their keys.
template <class T>
Task<std::vector<T>> load_all(Kv& kv, std::string prefix) {
  const KvListing listing = co_await kv.list(std::move(prefix));
  std::vector<T> values;
  for (const KvEntry& entry : listing.entries) values.push_back(decode<T>(entry.value));
  co_return values;
}

// Compare-and-set. Returns the new revision, or nothing if the key has changed since `expected`.
template <class T>
Task<std::optional<Revision>> replace(Kv& kv, const std::string& key, Revision expected, const T& value) {
  return kv.commit({.expect = {{key, expected}}, .changes = {{key, encode(value)}}});
}

// A local copy of all the keys under a prefix, kept up by a watch. It may be stale, and stays as it
// was while etcd is down, so it serves for hints and never for a decision that safety rests on.
template <class T>
class Mirror {
 public:
  Mirror(Kv& kv, std::string prefix) : kv_(kv), prefix_(std::move(prefix)) {
    tasks_.spawn(repeat("watching " + prefix_, 200ms, [this] { return follow(); }));
  }

  Task<> wait_until_loaded() {
    while (!loaded_) co_await changed_.wait();
  }

  // By key, without the prefix.
  const std::map<std::string, T, std::less<>>& all() const { return values_; }

  // Valid until the caller next waits.
  const T* find(std::string_view name) const {
    const auto found = values_.find(name);
    return found == values_.end() ? nullptr : &found->second;
  }

  Signal& changed() { return changed_; }

  // `listener` gets each key whose value may have changed or gone. It must not look at the value yet.
  void on_change(std::function<void(const std::string&)> listener) { listener_ = std::move(listener); }

  // Whether its watch is open, and for how long that has been so or not.
  bool is_following() const { return is_following_; }
  Duration state_age() const { return now() - state_began_; }

  // Reads one key now. A watch takes seconds to notice that its member has gone.
  Task<> refresh(std::string name) {
    const auto [value, revision] = co_await load<T>(kv_, prefix_ + name);
    if (revision <= std::max(watched_, read_ahead_[name])) co_return;
    read_ahead_[name] = revision;
    values_[name] = value;
    listener_(name);
    changed_.notify();
  }

 private:
  Task<> follow() {
    const KvListing listing = co_await kv_.list(prefix_);
    for (const auto& [name, value] : values_) listener_(name);
    values_.clear();
    read_ahead_.clear();
    watched_ = listing.revision;
    for (const KvEntry& entry : listing.entries)
      values_[entry.key.substr(prefix_.size())] = decode<T>(entry.value);
    for (const auto& [name, value] : values_) listener_(name);
    loaded_ = true;
    const auto watch = kv_.watch(prefix_, listing.revision);
    set_following(true);
    const Defer lost([this] { set_following(false); });
    while (true) {
      changed_.notify();
      for (const KvChange& change : co_await watch->next()) {
        const std::string name = change.key.substr(prefix_.size());
        watched_ = change.revision;
        if (const auto read = read_ahead_.find(name); read != read_ahead_.end() && read->second >= watched_)
          continue;
        listener_(name);
        if (change.value) {
          values_[name] = decode<T>(*change.value);
        } else {
          values_.erase(name);
        }
      }
    }
  }

  void set_following(bool is_following) {
    is_following_ = is_following;
    state_began_ = now();
  }

  Kv& kv_;
  std::string prefix_;
  bool is_following_ = false;
  Instant state_began_ = now();
  bool loaded_ = false;
  std::map<std::string, T, std::less<>> values_;
  Revision watched_;
  std::map<std::string, Revision> read_ahead_;  // What refresh() has seen.
  std::function<void(const std::string&)> listener_ = [](const std::string&) {};
  Signal changed_;
  Scope tasks_;
};

}  // namespace varve
