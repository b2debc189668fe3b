#include "stored/catalogue/hidden_history.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/runtime/scope.h"
#include "base/util/codec.h"
#include "stored/catalogue/catalogue.h"
#include "stored/catalogue/envelope.h"
#include "stored/catalogue/layout.h"
#include "stored/pack/pack_file.h"

namespace varve {
namespace {

constexpr Duration kListingPatience = 10s;
constexpr Duration kPauseAfterSilence = 5min;

// Anyone can store an object's bytes again, so its date is that of the first version which has them.
Task<std::optional<Timestamp>> date_of_label(VersionedStore& store, const Authenticator& authenticate,
                                             uint32_t era, Timestamp time) {
  const KeyHistory history = co_await history_of(store, label_key(era), Urgency::kMetadata);
  std::set<std::string> seen;
  std::optional<Timestamp> date;
  for (auto version = history.versions.rbegin(); version != history.versions.rend(); ++version) {
    if (version->is_marker || version->written > time) continue;
    const auto content = co_await store.read({history.key, version->id}, {}, Urgency::kMetadata);
    if (!content || !co_await store.is_signed({history.key, version->id}, time, true)) continue;
    if (!seen.emplace(content->text()).second) continue;
    if (co_await authenticate(history.key, *content) == Authenticity::kOurs) date = version->written;
  }
  co_return date;
}

// A label that is older than the one before it was given up.
Task<Tenure> find_tenure(VersionedStore& store, Authenticator authenticate, Timestamp time) {
  Tenure tenure;
  for (uint32_t era = 0;; ++era) {
    const auto date = co_await date_of_label(store, authenticate, era, time);
    if (!date || *date < tenure.since) co_return tenure;
    tenure = {era, *date};
  }
}

Task<std::optional<GroupId>> group_in(Key key, std::string name, Task<std::optional<Bytes>> reading) {
  try {
    if (const auto stored = co_await reading)
      co_return decode<Catalogue>(unwrap(key, name, *stored)).group.id;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  co_return std::nullopt;
}

}  // namespace

PastBucket::PastBucket(VersionedStore& store, const Key& key, Timestamp time)
    : PastStore(store, time, authenticator_for(key)),
      store_(store),
      authenticate_(authenticator_for(key)),
      time_(time) {}

// A listed catalogue that cannot be read counts as lost, so a forged one must not be the highest.
Task<std::vector<ListedObject>> PastBucket::list(std::string prefix) {
  std::vector<ListedObject> objects = co_await PastStore::list(prefix);
  if (!prefix.starts_with(kCataloguesFolder) || prefix == kCataloguesFolder) co_return objects;
  const Series series({*this, {}}, prefix);
  for (size_t index = objects.size(); index-- > 0;) {
    if (!series.sequence_of(objects[index].key)) continue;
    if (co_await get_tail(objects[index].key, 1, Urgency::kMetadata)) break;
    objects.erase(objects.begin() + static_cast<ptrdiff_t>(index));
  }
  co_return objects;
}

Task<const ObjectVersion*> PastBucket::choose(const KeyHistory& history) {
  if (const ObjectVersion* shown = co_await PastStore::choose(history)) co_return shown;
  const ObjectVersion* hidden = co_await find_authentic(store_, history, time_, authenticate_);
  if (hidden == nullptr) co_return nullptr;
  if (co_await was_given_up(history.key, hidden->written)) co_return nullptr;
  uncovered_[history.key] = hidden->id;
  co_return hidden;
}

// Packs and timeline objects never change, so it does no harm to find one that is garbage. But a pack that
// was hollowed for a history which was given up may lack bytes.
Task<bool> PastBucket::was_given_up(std::string key, Timestamp written) {
  if (key.starts_with(kPackPrefix)) co_return co_await has_fuller_version(key);
  if (key.starts_with("timelines/") || key.starts_with("hollowed/")) co_return false;
  if (!tenure_) {
    const Tenure found = co_await find_tenure(store_, authenticate_, time_);
    tenure_ = found;
  }
  for (uint32_t era = 0; era <= tenure_->era; ++era) {
    if (key == label_key(era)) co_return false;
  }
  co_return !key.starts_with(kCataloguesFolder) || written < tenure_->since;
}

Task<bool> PastBucket::has_fuller_version(std::string key) {
  const std::optional<PackId> pack = parse_pack_key(key.substr(0, key.find('.')));
  for (uint32_t version = 0; pack && version <= kMaxPackVersion && pack_key(*pack, version) != key;
       ++version) {
    const KeyHistory fuller = co_await history_of(store_, pack_key(*pack, version), Urgency::kMetadata);
    if (co_await find_authentic(store_, fuller, time_, authenticate_) != nullptr) co_return true;
  }
  co_return false;
}

// A search asks for that mark in the round in which it finds nothing later, so this adds no round trip.
Task<std::optional<Bytes>> WatchedBucket::get(std::string key, Urgency urgency) {
  const Series series(bucket_, key.substr(0, key.rfind('/') + 1));
  const std::optional<uint64_t> sequence = series.sequence_of(key);
  if (now() < lists_from_ || !key.starts_with(kCataloguesFolder) || !sequence ||
      key != series.marker_key_of(*sequence) || series.folder() == roster_series(bucket_).folder())
    co_return co_await bucket_.store.get(key, urgency);
  std::optional<Bytes> mark;
  bool is_marked = false;
  co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
    if (part == 0) {
      mark = co_await bucket_.store.get(key, urgency);
      co_return;
    }
    try {
      is_marked = co_await hides_successor(series.folder(), *sequence);
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kUnavailable) throw;
      spdlog::debug("the versions in {} cannot be read: {}", series.folder(), error.what());
      lists_from_ = Instant::max();
    }
  });
  if (is_marked) mark = wrap(bucket_.key, key, encode(*sequence + 1));
  co_return mark;
}

// One that shows leads the search on by itself.
Task<bool> WatchedBucket::hides_successor(std::string folder, uint64_t sequence) {
  const Series series(bucket_, folder);
  const std::vector<std::string> keys = series.keys_after(sequence);
  std::vector<KeyHistory> later;
  const auto list = [&](size_t index) -> Task<> {
    KeyHistory history = co_await history_of(versions_, keys[index], Urgency::kMetadata);
    if (!history.versions.empty()) later.push_back(std::move(history));
  };
  try {
    co_await with_timeout(kListingPatience, "listing", parallel_for(keys.size(), keys.size(), list));
  } catch (const Error& error) {  // A bucket must be readable without listings.
    if (error.code() != ErrorCode::kUnavailable) throw;
    if (std::exchange(lists_from_, now() + kPauseAfterSilence) <= now())
      spdlog::warn("the store lists no versions, so a bucket that was put back would go unnoticed: {}",
                   error.what());
  }
  if (!std::ranges::all_of(later, &KeyHistory::is_hidden)) co_return false;
  for (const KeyHistory& hidden : later) {
    if (!co_await follows(hidden, series.key_of(sequence))) continue;
    spdlog::warn(
        "the bucket hides a later catalogue, {}, so it may have been put back. `--as-of` reads its past",
        hidden.key);
    co_return true;
  }
  co_return false;
}

Task<bool> WatchedBucket::follows(const KeyHistory& hidden, std::string earlier) {
  const Authenticator authenticate = authenticator_for(bucket_.key);
  const ObjectVersion* version = co_await find_authentic(versions_, hidden, Timestamp::max(), authenticate);
  if (version == nullptr) co_return false;
  const Tenure tenure = co_await find_tenure(versions_, authenticate, Timestamp::max());
  if (version->written < tenure.since) co_return false;
  const auto group = co_await group_in(bucket_.key, hidden.key,
                                       versions_.read({hidden.key, version->id}, {}, Urgency::kMetadata));
  const auto shown = co_await group_in(bucket_.key, earlier, bucket_.store.get(earlier, Urgency::kMetadata));
  co_return !shown || shown == group;
}

}  // namespace varve
