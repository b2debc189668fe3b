// A bucket in memory with versions and Object Lock, which behaves as S3's manual says.
#pragma once

#include <map>

#include "base/runtime/sync.h"
#include "base/util/error.h"
#include "clients/s3/versioned_store.h"

namespace varve {

class LockedBucket : public VersionedStore {
 public:
  struct Stored {
    ObjectVersion version;
    Bytes content;
    Timestamp locked_until;
    bool is_signed = true;
  };

  explicit LockedBucket(Duration period) : period_(period) {}

  void put(const std::string& key, const std::string& content) { add(key, Bytes(content), false); }

  // What the key shows. Empty for nothing.
  std::string shown(const std::string& key) const {
    return keys.contains(key) ? std::string(keys.at(key).front().content.text()) : "";
  }

  Task<> list_versions(std::string prefix, Urgency /*urgency*/, TakeHistories take) override {
    std::vector<KeyHistory> page;
    for (auto key = keys.lower_bound(prefix); key != keys.end() && key->first.starts_with(prefix); ++key) {
      if (keys.contains(key->first.substr(0, key->first.find('/')))) continue;  // As MinIO does.
      KeyHistory& history = page.emplace_back(KeyHistory{key->first});
      for (const Stored& stored : key->second) history.versions.push_back(stored.version);
    }
    co_await take(std::move(page));
  }

  Task<std::optional<Bytes>> read(VersionName name, ObjectPart /*part*/, Urgency /*urgency*/) override {
    if (read_latency > 0s) co_await sleep_for(read_latency);
    co_return find(name)->content;
  }

  Task<std::optional<ObjectVersion>> find_unlisted(std::string key) override {
    if (!keys.contains(key)) co_return std::nullopt;
    co_return keys.at(key).front().version;
  }

  Task<bool> is_signed(VersionName name, Timestamp /*time*/, bool /*with_content*/) override {
    co_return find(name)->is_signed;
  }

  Task<bool> keeps_versions() override { co_return true; }

  Task<> hide(std::vector<std::string> names) override {
    for (const std::string& key : names) add(key, {}, true);
    co_return;
  }

  Task<> repeat_version(VersionName name) override {
    add(name.key, find(name)->content, false);
    co_return;
  }

  Task<std::vector<VersionName>> erase(std::vector<VersionName> names) override {
    std::vector<VersionName> kept;
    for (VersionName& name : names) {
      if (find(name)->locked_until > time()) {
        kept.push_back(std::move(name));
        continue;
      }
      keys.at(name.key).erase(find(name));
      if (keys.at(name.key).empty()) keys.erase(name.key);
    }
    co_return kept;
  }

  Task<std::optional<LockRule>> lock_rule() override { co_return LockRule{period_}; }

  Task<bool> is_locked(std::string key) override {
    co_return keys.contains(key) && keys.at(key).front().locked_until > time();
  }

  Task<> lock(VersionName name, Timestamp until, bool /*is_governance*/) override {
    ++lock_calls;
    if (name.key == refused) throw Error(ErrorCode::kDenied, "not that one");
    if (redates) find(name)->version.written = time();
    find(name)->locked_until = std::max(find(name)->locked_until, until);
    co_return;
  }

  Timestamp time() const override { return runtime().wall_time(); }

  std::map<std::string, std::vector<Stored>> keys;  // The newest first.
  Duration read_latency{};
  size_t lock_calls = 0;
  std::string refused;
  bool signs = true;     // Whoever writes now has the signing key.
  bool redates = false;  // A version whose lock is set, as SeaweedFS does.

 private:
  void add(const std::string& key, Bytes content, bool is_marker) {
    const ObjectVersion version{std::to_string(++ids_), time(), content.size(), is_marker};
    keys[key].insert(keys[key].begin(),
                     {version, std::move(content), is_marker ? Timestamp{} : time() + period_, signs});
  }

  std::vector<Stored>::iterator find(const VersionName& name) {
    return std::ranges::find(keys.at(name.key), name.id,
                             [](const Stored& stored) { return stored.version.id; });
  }

  Duration period_;
  uint64_t ids_ = 0;
};

}  // namespace varve
