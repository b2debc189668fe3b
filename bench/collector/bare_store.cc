#include "bench/collector/bare_store.h"

#include "base/runtime/scope.h"
#include "stored/pack/pack_file.h"

namespace varve::bench {
namespace {

constexpr double kLink = 400e6;
constexpr int kAttempts = 3;  // At a frame that does not open. Only the first counts.
constexpr size_t kKeysInRequest = 1000;
constexpr size_t kCopiesAtOnce = 32;
constexpr size_t kListedBytesOfKey = 250;

}  // namespace

Task<> BareStore::request(uint64_t downloaded, uint64_t uploaded) {
  if (is_instant) co_return;
  ++traffic.requests;
  traffic.downloaded += downloaded;
  traffic.uploaded += uploaded;
  bucket_.link_free_at = std::max(bucket_.link_free_at, now()) +
                         from_seconds(static_cast<double>(downloaded + uploaded) / kLink);
  co_await sleep_until(bucket_.link_free_at + world_.between(50ms, 300ms));
}

Task<> BareStore::put(std::string key, Chain content, Urgency /*urgency*/) {
  co_await request(0, size_of(content));
  bucket_.objects[key] = {Bytes::copy_of(flatten(content)), size_of(content)};
}

Task<std::optional<Bytes>> BareStore::get(std::string key, Urgency urgency) {
  return get_tail(std::move(key), UINT64_MAX, urgency);
}

Task<std::optional<Bytes>> BareStore::get_range(std::string key, Range range, Urgency /*urgency*/) {
  const auto found = bucket_.objects.find(key);
  if (found == bucket_.objects.end()) {
    co_await request(0);
    co_return std::nullopt;
  }
  const BareBucket::Object object = found->second;
  const uint64_t length = std::min(range.length, object.size - range.offset);
  const uint64_t left_out = object.size - object.tail.size();
  if (range.offset < left_out && retries_[{key, range.offset}]++ % kAttempts != 0) co_return Bytes();
  co_await request(length);
  static const Bytes kZeros(std::string(kMaxFrameLength, 0));
  co_return range.offset < left_out ? kZeros.slice(0, length)
                                    : object.tail.slice(range.offset - left_out, length);
}

Task<std::optional<Bytes>> BareStore::get_tail(std::string key, uint64_t length, Urgency urgency) {
  while (key.starts_with(kPackPrefix) && urgency == Urgency::kBackground && length > 1)
    co_await sleep_for(24h);
  const auto found = bucket_.objects.find(key);
  if (found == bucket_.objects.end()) {
    co_await request(0);
    co_return std::nullopt;
  }
  const BareBucket::Object object = found->second;
  co_await request(std::min(length, object.size));
  length = std::min<uint64_t>(length, object.tail.size());
  co_return object.tail.slice(object.tail.size() - length, length);
}

Task<> BareStore::remove(std::vector<std::string> keys) {
  for (size_t done = 0; done < keys.size(); done += kKeysInRequest) co_await request(0);
  for (const std::string& key : keys) bucket_.objects.erase(key);
}

Task<std::vector<ListedObject>> BareStore::list(std::string prefix) {
  std::vector<ListedObject> listing;
  for (auto next = bucket_.objects.lower_bound(prefix);
       next != bucket_.objects.end() && next->first.starts_with(prefix); ++next)
    listing.push_back({next->first, next->second.size});
  for (size_t done = 0; done <= listing.size(); done += kKeysInRequest)
    co_await request(std::min(listing.size() - done, kKeysInRequest) * kListedBytesOfKey);
  co_return listing;
}

// With the requests of the S3 client: it begins an upload, copies each object into that, and aborts it.
Task<std::vector<ListedObject>> BareStore::verify_in_place(std::vector<std::string> keys) {
  std::vector<ListedObject> sound;
  co_await request(0);
  co_await parallel_for(keys.size(), kCopiesAtOnce, [&](size_t index) -> Task<> {
    co_await request(1);
    co_await request(0);
    const auto found = bucket_.objects.find(keys[index]);
    if (found != bucket_.objects.end()) sound.push_back({found->first, found->second.size});
  });
  co_await request(0);
  traffic.verified += keys.size();
  co_return sound;
}

}  // namespace varve::bench
