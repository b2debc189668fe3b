#include "node/lock/lock_pass.h"

#include <set>

#include "base/runtime/scope.h"
#include "node/lock/lock_schedule.h"

namespace varve {
namespace {

constexpr size_t kRenewalsAtOnce = 128;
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
      if (history.is_hidden() && (is_hint || pass_.is_garbage(own, history.key))) {
        tally_.locked_garbage_bytes += size_of(history);
        if (is_out_of_lock(history)) unlocked.push_back(std::move(history));
      } else if (!is_hint) {
        // Nothing but a read would tell which version is ours, and which has been written over it.
        for (const ObjectVersion& version : history.versions) {
          if (!version.is_marker && is_due(version))
            due.push_back({{history.key, version.id}, until(version, pass_.began)});
        }
      }
    }
    co_await parallel_for(due.size(), kRenewalsAtOnce,
                          [&](size_t i) { return renew(due[i].first, due[i].second); });
    co_await erase(std::move(unlocked));
  }

  LockTally finish() const {
    if (refusal_) throw Error(refusal_->code(), "{} locks were not renewed: {}", refusals_, refusal_->what());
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
  size_t refusals_ = 0;
  std::optional<Error> refusal_;
  Semaphore renewals_{kRenewalsAtOnce};
};

}  // namespace

Task<LockTally> run_lock_pass(VersionedStore& store, Key key, LockPass pass) {
  Pass running(store, std::move(pass));
  co_await list_own_versions(store, key, std::bind_front(&Pass::take, &running));
  co_return running.finish();
}

}  // namespace varve
