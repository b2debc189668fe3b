#include "clients/s3/past_store.h"

#include <algorithm>

#include "base/util/error.h"

namespace varve {
namespace {

constexpr size_t kMostIds = 100'000;

Error unchangeable() { return {ErrorCode::kDenied, "the bucket's past can only be read"}; }

bool is_candidate(const ObjectVersion& version, Timestamp time) {
  return !version.is_marker && version.written <= time;
}

}  // namespace

Task<KeyHistory> history_of(VersionedStore& store, std::string key, Urgency urgency) {
  KeyHistory found{key};
  size_t keys = 0;
  co_await store.list_versions(key, urgency, [&](std::vector<KeyHistory> histories) -> Task<> {
    keys += histories.size();
    for (KeyHistory& history : histories) {
      if (history.key == key) found = std::move(history);
    }
    co_return;
  });
  found.is_alone = keys == 1;
  co_return found;
}

Task<const ObjectVersion*> find_authentic(VersionedStore& store, const KeyHistory& history, Timestamp time,
                                          const Authenticator& authenticate) {
  const ObjectVersion* fullest = nullptr;
  for (const ObjectVersion& version : history.versions) {
    if (!is_candidate(version, time) || (fullest != nullptr && version.size <= fullest->size)) continue;
    const auto content = co_await store.read({history.key, version.id}, {}, Urgency::kData);
    if (!content) continue;
    const Authenticity verdict = co_await authenticate(history.key, *content);
    if (verdict == Authenticity::kForged || !co_await store.is_signed({history.key, version.id}, time, true))
      continue;
    if (verdict == Authenticity::kOurs) co_return &version;
    fullest = &version;
  }
  co_return fullest;
}

Task<const ObjectVersion*> choose_version(VersionedStore& store, const KeyHistory& history, Timestamp time,
                                          const Authenticator& authenticate) {
  const ObjectVersion* by_date = history.at(time);
  const auto candidates =
      std::ranges::count_if(history.versions, [&](const auto& each) { return is_candidate(each, time); });
  if (by_date == nullptr || !authenticate) co_return by_date;
  if (candidates > 1) {
    if (const auto* authentic = co_await find_authentic(store, history, time, authenticate))
      co_return authentic;
  }
  // A signature can be copied to other content. But a lock keeps the object that it is of, or a later form of
  // that, so one that has nothing beside it need not be downloaded.
  const bool has_rival = history.versions.size() > 1 || !history.is_alone;
  co_return co_await store.is_signed({history.key, by_date->id}, time, has_rival) ? by_date : nullptr;
}

Task<const ObjectVersion*> PastStore::choose(const KeyHistory& history) {
  return choose_version(store_, history, time_, authenticate_);
}

Task<std::optional<Bytes>> PastStore::read(std::string key, ObjectPart part, Urgency urgency) {
  std::optional<std::string> id;
  if (const auto known = ids_.find(key); known != ids_.end()) {
    id = known->second;
  } else {
    KeyHistory found = co_await history_of(store_, key, urgency);
    if (found.versions.empty()) {
      if (const auto shown = co_await store_.find_unlisted(key)) found = {key, {*shown}};
    }
    const ObjectVersion* version = co_await choose(found);
    if (version == nullptr) co_return std::nullopt;
    id = version->id;
    if (ids_.size() >= kMostIds) ids_.clear();
    ids_[key] = *id;
  }
  co_return co_await store_.read({std::move(key), *std::move(id)}, part, urgency);
}

Task<std::optional<Bytes>> PastStore::get(std::string key, Urgency urgency) {
  return read(std::move(key), {}, urgency);
}

Task<std::optional<Bytes>> PastStore::get_range(std::string key, Range range, Urgency urgency) {
  return read(std::move(key), {range.offset, range.length}, urgency);
}

Task<std::optional<Bytes>> PastStore::get_tail(std::string key, uint64_t length, Urgency urgency) {
  return read(std::move(key), {std::nullopt, length}, urgency);
}

Task<std::vector<ListedObject>> PastStore::list(std::string prefix) {
  std::vector<ListedObject> objects;
  co_await store_.list_versions(prefix, Urgency::kBackground,
                                [&](std::vector<KeyHistory> histories) -> Task<> {
                                  for (const KeyHistory& history : histories) {
                                    if (const ObjectVersion* version = history.at(time_))
                                      objects.push_back({history.key, version->size});
                                  }
                                  co_return;
                                });
  co_return objects;
}

Task<> PastStore::put(std::string /*key*/, Chain /*content*/, Urgency /*urgency*/) { throw unchangeable(); }
Task<> PastStore::remove(std::vector<std::string> /*keys*/) { throw unchangeable(); }

}  // namespace varve
