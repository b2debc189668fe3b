#include "node/mirror/quarantine.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "node/mirror/object_kinds.h"
#include "node/mirror/sweep.h"

namespace varve::mirror {
namespace {

// A store takes a signature from 15 minutes before its date until 15 minutes after. The rest is for retries.
constexpr Duration kDeletionMayLand = 40min;

// A request that expires sooner gets two thirds of the wait to arrive, and the rest to be carried out.
constexpr Duration kShortestWait = 15s;
constexpr Duration kLongestBriefLife = 10min;

}  // namespace

Duration Quarantine::time_left() const {
  const Timestamp end = claim_.note().deleted.since + kDeletionMayLand;
  return std::min(kDeletionMayLand, end - earliest_and_latest_now(store_).first);
}

Task<bool> Quarantine::wait_if_deleted(std::string key) {
  const auto object = time_left() > 0s ? parse_object_key(key) : std::nullopt;
  if (!object) co_return false;
  if (const UnneededObjects& noted = claim_.note().deleted; decoded_since_ != noted.since) {
    deleted_ = {noted.by_kind.begin(), noted.by_kind.end()};
    decoded_since_ = noted.since;
  }
  if (object->kind >= deleted_.size() || !deleted_[object->kind].contains(object->id)) co_return false;
  spdlog::info("{} was deleted just now, so the mirror waits {} before it uses it again", key,
               format_rough_duration(time_left()));
  co_await sleep_for(time_left());
  co_return true;
}

// One that is still there may be about to go.
Task<std::optional<Bytes>> Quarantine::read(std::string key,
                                            std::function<Task<std::optional<Bytes>>()> ask) {
  std::optional<Bytes> found = co_await ask();
  if (found && co_await wait_if_deleted(std::move(key))) found = co_await ask();
  co_return found;
}

Task<> Quarantine::put(std::string key, Chain content, Urgency urgency) {
  co_await wait_if_deleted(key);
  co_await store_.put(std::move(key), std::move(content), urgency);
}

Task<std::optional<Bytes>> Quarantine::get(std::string key, Urgency urgency) {
  return read(key, [=, this] { return store_.get(key, urgency); });
}

Task<std::optional<Bytes>> Quarantine::get_range(std::string key, Range range, Urgency urgency) {
  return read(key, [=, this] { return store_.get_range(key, range, urgency); });
}

Task<std::optional<Bytes>> Quarantine::get_tail(std::string key, uint64_t length, Urgency urgency) {
  return read(key, [=, this] { return store_.get_tail(key, length, urgency); });
}

// The note has one date for all its keys, so that only moves on.
Task<> Quarantine::bar(const std::vector<std::string>& keys, Duration length) {
  const Timestamp since = earliest_and_latest_now(store_).second + length - kDeletionMayLand;
  co_await claim_.change([&](MirrorNote& note) {
    std::vector<ObjectSet> ids;
    if (time_left() > 0s) ids = {note.deleted.by_kind.begin(), note.deleted.by_kind.end()};
    ids.resize(kKinds);
    for (const std::string& key : keys) {
      if (const auto object = parse_object_key(key)) ids.at(object->kind).add(object->id);
    }
    note.deleted = {std::max(since, std::min(note.deleted.since, since - length + kDeletionMayLand))};
    for (const ObjectSet& some : ids) note.deleted.by_kind.push_back(some.encode());
  });
  decoded_since_ = {};
}

// A mirror that is told to keep garbage only briefly should not wait for long either. So its requests expire
// soon.
Task<> Quarantine::remove(std::vector<std::string> keys) {
  if (std::ranges::none_of(keys, [](const std::string& key) { return parse_object_key(key).has_value(); }))
    co_return co_await store_.remove(std::move(keys));
  const Duration wait = std::max(claim_.note().delete_after, kShortestWait);
  if (const auto date = store_.last_date(); date && remove_before_ && wait < kDeletionMayLand) {
    const Timestamp deadline = date->time + (now() - date->at) + std::min(wait * 2 / 3, kLongestBriefLife);
    co_await bar(keys, wait);
    if (co_await remove_before_(keys, deadline)) co_return;
  }
  co_await bar(keys, kDeletionMayLand);
  co_await store_.remove(std::move(keys));
}

}  // namespace varve::mirror
