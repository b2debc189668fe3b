#include "history/standby/cached_store.h"

#include <spdlog/spdlog.h>

namespace varve::standby {
namespace {

constexpr size_t kMostPlaces = 1'000'000;  // About 300 MB of memory.

}  // namespace

Task<std::optional<Bytes>> CachedStore::read(ReadObjectRequest request) {
  const std::string key = request.key;
  if (!key.starts_with("packs/") && !key.starts_with("timelines/"))
    co_return co_await read_object(store_, std::move(request));
  const Name name{key, request.part, request.offset, request.length};
  if (std::optional<Bytes> kept = co_await find(name)) co_return kept;
  std::optional<Bytes> content = co_await read_object(store_, std::move(request));
  if (content) {
    co_await keep(name, *content);
    co_return content;
  }
  // The pack has been replaced. Its old directory would hide the new version.
  auto next = places_.lower_bound({key, Part{}, 0, 0});
  while (next != places_.end() && std::get<std::string>(next->first) == key) next = places_.erase(next);
  co_return std::nullopt;
}

// The checksum also shows whether the place has been used again meanwhile.
Task<std::optional<Bytes>> CachedStore::find(Name name) {
  const auto found = places_.find(name);
  if (found == places_.end()) co_return std::nullopt;
  const Place place = found->second;
  try {
    Bytes content = co_await file_.read(place.position % capacity_, place.length);
    if (checksum(content) == place.sum) co_return content;
  } catch (const Error& error) {
    spdlog::debug("the cache of downloads is not read: {}", error.what());
  }
  co_return std::nullopt;
}

Task<> CachedStore::keep(Name name, Bytes content) {
  if (content.size() >= capacity_) co_return;
  if (const uint64_t left = capacity_ - (end_ % capacity_); left < content.size()) end_ += left;
  const Place place{end_, content.size(), checksum(content)};
  end_ += content.size();
  oldest_first_.emplace_back(place.position, name);
  while (oldest_first_.front().first + capacity_ < end_ || oldest_first_.size() > kMostPlaces) {
    const auto oldest = places_.find(oldest_first_.front().second);
    if (oldest != places_.end() && oldest->second.position == oldest_first_.front().first)
      places_.erase(oldest);
    oldest_first_.pop_front();
  }
  try {
    co_await file_.write(place.position % capacity_, Chain(1, content));
    if (place.position >= oldest_first_.front().first) places_[name] = place;
  } catch (const Error& error) {
    spdlog::debug("the cache of downloads is not written: {}", error.what());
  }
}

}  // namespace varve::standby
