#include "node/mirror/locks.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "node/lock/lock_pass.h"
#include "node/lock/lock_schedule.h"
#include "stored/catalogue/catalogue.h"
#include "stored/catalogue/kept_catalogues.h"
#include "stored/catalogue/layout.h"
#include "stored/format/strays.h"

namespace varve::mirror {
namespace {

constexpr Duration kAskRuleEvery = 10min;
constexpr Duration kLongestBetweenLooks = 5min;
constexpr size_t kSeriesAtOnce = 32;

using Newest = std::map<std::string, uint64_t, std::less<>>;  // By folder.

// Of the mirror's notes, its roster and each group's catalogues.
Task<Newest> find_newest(Bucket bucket) {
  std::vector<Series> all = {mirror_series(bucket), roster_series(bucket)};
  for (const std::string& name : co_await find_group_names(bucket))
    all.push_back(catalogue_series(bucket, name));
  Newest newest;
  co_await parallel_for(all.size(), kSeriesAtOnce, [&](size_t index) -> Task<> {
    const auto found = (co_await all[index].survey()).readable;
    newest[all[index].folder()] = found ? found->sequence : 0;
  });
  co_return newest;
}

}  // namespace

Task<bool> Locks::is_due() {
  if (store_ == nullptr) co_return false;
  try {
    if (now() >= ask_rule_at_) {
      rule_ = co_await store_->lock_rule();
      denial_.reset();
      ask_rule_at_ = now() + kAskRuleEvery;
    }
  } catch (const Error& error) {
    // A rule that cannot be learnt stops no copying.
    if (error.code() == ErrorCode::kUnavailable || rule_) throw;
    ask_rule_at_ = now() + kAskRuleEvery;
    if (error.code() == ErrorCode::kDenied) {
      denial_ = error;
    } else if (!std::exchange(has_warned_, true)) {
      spdlog::warn("the mirror renews no locks: {}", error.what());
    }
  }
  co_return rule_ && (rule_->period != claim_.note().lock_period ||
                      abs(store_->time() - claim_.note().locked) >= rule_->period / kPassesInPeriod);
}

void Locks::require_known_rule() const {
  if (denial_) throw Error(denial_->code(), "the mirror renews no locks: {}", denial_->what());
}

Duration Locks::pause_between_looks() const {
  return rule_ ? std::min(kLongestBetweenLooks, rule_->period / kPassesInPeriod / 4) : kLongestBetweenLooks;
}

void Locks::before_walk() {
  if (needs_) needs_->wanted_before += route_.wanted;
}

void Locks::after_walk(const Copier& copier) {
  needs_.emplace();
  for (const auto& [id, version] : copier.versions()) {
    if (version) needs_->present.add(id);
    if (version > 0U) needs_->hollowed[id] = *version;
  }
}

bool Locks::is_garbage(const OwnKey& own) const {
  if (!needs_) return false;
  if (route_.wanted.contains(own.id) || needs_->wanted_before.contains(own.id)) {
    const auto hollowed = needs_->hollowed.find(own.id);
    return own.kind == OwnKey::Kind::kPack && hollowed != needs_->hollowed.end() &&
           own.version < hollowed->second && !route_.refilled.contains(own.id);
  }
  return true;
}

Task<> Locks::renew() {
  const Bucket bucket = route_.to;
  LockPass pass{rule_.value(), store_->time()};
  if (pass.rule.period == claim_.note().lock_period) pass.last_began = claim_.note().locked;
  const Newest newest = co_await find_newest(bucket);
  const Timestamp expired = pass.began - claim_.note().delete_after;
  pass.is_garbage = [&](const OwnKey& own, std::string_view key) {
    if (own.id != PackId{}) return is_garbage(own);
    if (const auto strays = StrayName::parse(key))
      return knows_needs() && !route_.groups.contains(strays->group);
    if (own.kind != OwnKey::Kind::kCatalogue) return false;
    if (const auto since = kept_since(key)) return *since <= expired;
    const auto series = newest.find(key.substr(0, key.rfind('/') + 1));
    return series == newest.end() ? knows_needs()
                                  : Series(bucket, series->first).is_superseded(key, series->second);
  };
  if (needs_) pass.needed = needs_->present;
  pass.needed_keys = {label_key(0)};
  for (const auto& [folder, sequence] : newest)
    pass.needed_keys.insert(Series(bucket, folder).key_of(sequence));
  const Duration period = pass.rule.period;
  const Timestamp began = pass.began;
  const LockTally tally = co_await run_lock_pass(*store_, bucket.key, std::move(pass));
  spdlog::info("renewed {}, and deleted {} that had come out of lock", format_count(tally.renewed, "lock"),
               format_size(tally.deleted_bytes));
  co_await claim_.change([&](MirrorNote& note) {
    note.lock_period = period;
    note.locked = began;
  });
}

}  // namespace varve::mirror
