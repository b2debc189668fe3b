#include "node/lock/put_back.h"

#include "base/runtime/scope.h"
#include "stored/catalogue/authentic.h"

namespace varve {
namespace {

constexpr size_t kCopiesAtOnce = 32;

Task<> put_back_page(VersionedStore& store, Authenticator authenticate, std::vector<OwnHistory> page,
                     Timestamp time, const std::string& spared, const BeforeChanging& before_changing,
                     const std::map<std::string, std::string>& uncovered) {
  std::vector<OwnKey> hidden;
  std::vector<std::string> later;
  std::vector<VersionName> markers;
  std::vector<VersionName> overwritten;
  std::vector<const ObjectVersion*> chosen(page.size());
  co_await parallel_for(page.size(), kCopiesAtOnce, [&](size_t index) -> Task<> {
    KeyHistory& history = page[index].history;
    history.is_alone = index + 1 < page.size() && !page[index + 1].history.key.starts_with(history.key);
    // Nothing reads the stamps of another cluster, and they are not signed.
    const bool is_stamp = history.key.find("/stamp-") != std::string::npos;
    chosen[index] = co_await choose_version(store, history, time, is_stamp ? Authenticator() : authenticate);
  });
  for (size_t index = 0; index < page.size(); ++index) {
    const auto& [own, history] = page[index];
    if (history.key == spared) continue;
    const ObjectVersion* wanted = chosen[index];
    if (const auto id = uncovered.find(history.key); wanted == nullptr && id != uncovered.end()) {
      for (const ObjectVersion& version : history.versions)
        wanted = version.id == id->second ? &version : wanted;
    }
    if (wanted == nullptr && own.kind == OwnKey::Kind::kRevocations) {  // None is ever taken back.
      for (const ObjectVersion& version : history.versions) wanted = version.is_marker ? wanted : &version;
    }
    if (wanted == nullptr) {
      // A pack that was hollowed later may lack what was needed then.
      if (history.is_hidden()) continue;
      later.push_back(history.key);
      hidden.push_back(own);
    } else if (const std::span above(history.versions.data(), wanted);
               std::ranges::all_of(above, &ObjectVersion::is_marker)) {
      for (const ObjectVersion& marker : above) markers.push_back({history.key, marker.id});
    } else {
      overwritten.push_back({history.key, wanted->id});
    }
  }
  if (before_changing) co_await before_changing(std::move(hidden));
  co_await store.hide(std::move(later));
  if (const auto kept = co_await store.erase(std::move(markers)); !kept.empty()) {
    throw Error(ErrorCode::kDenied,
                "the store keeps the marker on {}: the keys must be allowed to delete versions",
                kept.front().key);
  }
  co_await parallel_for(overwritten.size(), kCopiesAtOnce,
                        [&](size_t index) { return store.repeat_version(overwritten[index]); });
}

}  // namespace

Task<> put_back(VersionedStore& store, Key key, Timestamp time, std::string spared,
                BeforeChanging before_changing, std::map<std::string, std::string> uncovered) {
  co_await list_own_versions(store, key, [&](std::vector<OwnHistory> page) {
    return put_back_page(store, authenticator_for(key), std::move(page), time, spared, before_changing,
                         uncovered);
  });
}

}  // namespace varve
