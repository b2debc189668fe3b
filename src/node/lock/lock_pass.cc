#include "node/lock/lock_pass.h"

#include "base/runtime/scope.h"
#include "base/util/units.h"
#include "node/lock/lock_schedule.h"
#include "stored/pack/pack_file.h"
#include "stored/timeline/timeline.h"

namespace varve {
namespace {

constexpr size_t kRenewalsAtOnce = 128;
constexpr Duration kListingDelay = 30s;
constexpr Duration kClockError = 15min;  // Against the store's, which refuses a call from a worse one.

// So many refusals, and no renewal, are a right that is missing.
constexpr size_t kHopeless = 1000;

class Pass {
 public:
  Pass(VersionedStore& store, LockPass pass) : store_(store), pass_(std::move(pass)) {}

  Task<> take(std::vector<OwnHistory> page) {
    std::vector<std::pair<VersionName, Timestamp>> due;
    std::vector<KeyHistory> unlocked;
    for (auto& [own, history] : page) {
      const bool is_hint = own.kind == OwnKey::Kind::kHint;
      if (own.kind == OwnKey::Kind::kPack || own.kind == OwnKey::Kind::kTimeline) pass_.needed.remove(own.id);
      pass_.needed_keys.erase(history.key);
      if (history.is_hidden() && (is_hint || pass_.is_garbage(own, history.key))) {
        tally_.locked_garbage_bytes += size_of(history);
        if (is_out_of_lock(history)) unlocked.push_back(std::move(history));
      } else if (!is_hint) {
        // Nothing but a read would tell which version is ours, and which has been written over it.
        for (const ObjectVersion& version : history.versions) {
          if (version.is_marker || !is_due(version)) continue;
          due.push_back({{history.key, version.id}, until(version, pass_.began)});
          if (!oldest_ || version.written < oldest_->second.written) oldest_ = {history.key, version};
        }
      }
    }
    co_await parallel_for(due.size(), kRenewalsAtOnce,
                          [&](size_t i) { return renew(due[i].first, due[i].second); });
    co_await erase(std::move(unlocked));
  }

  Task<> lock_unlisted() {
    const std::vector keys(pass_.needed_keys.begin(), pass_.needed_keys.end());
    co_await parallel_for(keys.size(), kRenewalsAtOnce,
                          [&](size_t i) -> Task<> { co_await lock_by_name(keys[i]); });
    for (const uint64_t writer : pass_.needed.writers()) {
      const std::vector<PackId> ids = pass_.needed.of_writer(writer);
      co_await parallel_for(ids.size(), kRenewalsAtOnce, [&](size_t i) { return lock_by_id(ids[i]); });
    }
  }

  Task<> require_date_kept() {
    if (!oldest_) co_return;
    const auto [key, before] = *oldest_;
    bool is_redated = false;
    co_await store_.list_versions(key, Urgency::kMetadata, [&](std::vector<KeyHistory> page) -> Task<> {
      for (const KeyHistory& history : page) {
        const auto same = std::ranges::find(history.versions, before.id, &ObjectVersion::id);
        if (history.key == key && same != history.versions.end())
          is_redated = same->written != before.written;
      }
      co_return;
    });
    if (is_redated) {
      throw Error(
          ErrorCode::kFailed,
          "this store gives a version a new date when its lock is renewed, so `--as-of` cannot read its "
          "past. Keep a mirror instead, or move to a store that keeps the date");
    }
  }

  LockTally finish() const {
    if (refusal_) throw Error(refusal_->code(), "{} locks were not renewed: {}", refusals_, refusal_->what());
    if (unlisted_ > 0) {
      throw Error(
          ErrorCode::kFailed,
          "the store does not list {}, such as {}, so their locks are not certain. Delete any object that "
          "has the name of one of their folders, with all its versions, and run `varve check`",
          format_count(unlisted_, "needed object"), an_unlisted_);
    }
    return tally_;
  }

 private:
  static uint64_t size_of(const KeyHistory& history) {
    uint64_t size = 0;
    for (const ObjectVersion& version : history.versions) size += version.size;
    return size;
  }

  Timestamp until(const ObjectVersion& version, Timestamp time) const {
    return locked_until(version.written, pass_.rule.period, time);
  }

  // A version that is new to the passes may have been written without a lock.
  bool is_due(const ObjectVersion& version) const {
    if (!pass_.last_began) return true;
    const Duration slack = std::min(kClockError, pass_.rule.period / kPassesInPeriod / 2);
    return version.written + slack >= *pass_.last_began ||
           until(version, pass_.began) > until(version, *pass_.last_began);
  }

  bool is_out_of_lock(const KeyHistory& history) const {
    return std::ranges::all_of(history.versions, [&](const ObjectVersion& version) {
      return version.is_marker || until(version, history.versions.front().written) < pass_.began;
    });
  }

  Task<> renew(VersionName version, Timestamp wanted) {
    const auto turn = co_await renewals_.acquire();
    try {
      co_await store_.lock(std::move(version), wanted, pass_.rule.is_governance);
      ++tally_.renewed;
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kUnavailable || (++refusals_ >= kHopeless && tally_.renewed == 0)) throw;
      refusal_ = error;
    }
  }

  Task<> lock_by_id(PackId id) {
    bool is_found = co_await lock_by_name(timeline_key(id));
    // A version below another may have been hidden for its damage.
    for (uint32_t version = kMaxPackVersion + 1; version-- > 0;)
      is_found = co_await lock_by_name(pack_key(id, version), is_found) || is_found;
    if (!is_found && !pass_.may_be_gone.contains(id)) note_unlisted(fmt::format("{}", id));
  }

  // A name leads only to the newest version, which may be a thief's. So this is no success, unless the
  // listing is merely late. Returns whether the key has any version.
  Task<bool> lock_by_name(std::string key, bool stays_hidden = false) {
    std::optional<ObjectVersion> shown = co_await store_.find_unlisted(key);
    const bool was_hidden = shown && shown->is_marker;
    while (shown && shown->is_marker && co_await take_off({key, shown->id}))
      shown = co_await store_.find_unlisted(key);
    if (!shown || shown->is_marker) co_return false;
    if (is_due(*shown) || was_hidden) co_await renew({key, shown->id}, until(*shown, pass_.began));
    if (was_hidden && stays_hidden) co_await store_.hide(std::vector(1, key));
    if (shown->written + kListingDelay < pass_.began) note_unlisted(std::move(key));
    co_return true;
  }

  // Only a listing gives the id of a version that is hidden. But a read gives the marker's, and no lock keeps
  // that. Returns whether it is gone.
  Task<bool> take_off(VersionName marker) {
    if (marker.key.ends_with("-copy")) co_return false;  // Its marker says that there is a later catalogue.
    co_return (co_await store_.erase(std::vector(1, marker))).empty();
  }

  void note_unlisted(std::string name) {
    ++unlisted_;
    an_unlisted_ = std::move(name);
  }

  // The markers go last, so that no version comes back.
  Task<> erase(std::vector<KeyHistory> histories) {
    for (const bool markers : {false, true}) {
      std::vector<VersionName> names;
      for (const KeyHistory& history : histories) {
        for (const ObjectVersion& version : history.versions) {
          if (version.is_marker == markers) names.push_back({history.key, version.id});
        }
      }
      std::set<std::string> kept;
      for (VersionName& name : co_await store_.erase(std::move(names))) kept.insert(std::move(name.key));
      std::erase_if(histories, [&](const KeyHistory& history) { return kept.contains(history.key); });
    }
    for (const KeyHistory& history : histories) {
      tally_.deleted_bytes += size_of(history);
      tally_.locked_garbage_bytes -= size_of(history);
    }
  }

  VersionedStore& store_;
  LockPass pass_;
  LockTally tally_;
  std::optional<std::pair<std::string, ObjectVersion>> oldest_;  // Of those that it renews.
  size_t unlisted_ = 0;
  std::string an_unlisted_;
  size_t refusals_ = 0;
  std::optional<Error> refusal_;
  Semaphore renewals_{kRenewalsAtOnce};
};

}  // namespace

Task<LockTally> run_lock_pass(VersionedStore& store, Key key, LockPass pass) {
  Pass running(store, std::move(pass));
  co_await list_own_versions(store, key, std::bind_front(&Pass::take, &running));
  co_await running.lock_unlisted();
  co_await running.require_date_kept();
  co_return running.finish();
}

}  // namespace varve
