#include "stored/catalogue/skipping.h"

#include "base/runtime/scope.h"
#include "clients/s3/answers.h"
#include "stored/catalogue/envelope.h"

namespace varve {
namespace {

constexpr size_t kProbesAtOnce = 16;

// Those that a collection would keep, from the highest down.
std::vector<std::string> keys_between(const Series& series, uint64_t last, uint64_t sequence) {
  std::vector<std::string> keys;
  for (uint64_t version = sequence, stride = 1;;) {
    if (version % kEraLength == 0) stride = kEraLength;
    const uint64_t next = (version - 1) / stride * stride;
    if (next <= last) return keys;
    if (series.is_superseded(series.key_of(next), sequence)) {
      stride *= 2;
    } else {
      keys.push_back(series.key_of(version = next));
    }
  }
}

}  // namespace

// From the top down, so that a search which meets a stand-in goes on to the end.
Task<> publish_skipping(Bucket bucket, Series series, uint64_t last, uint64_t sequence, Bytes content) {
  for (const std::string& key : {series.copy_key_of(sequence), series.key_of(sequence)})
    co_await bucket.store.put(key, {wrap(bucket.key, key, content)}, Urgency::kMetadata);
  std::vector<std::string> keys = keys_between(series, last, sequence);
  co_await parallel_for(keys.size(), kProbesAtOnce, [&](size_t index) -> Task<> {
    if (co_await look_for(bucket.store, keys[index]) != Lookup::kAbsent) keys[index].clear();
  });
  for (const std::string& key : keys) {
    if (!key.empty()) co_await bucket.store.put(key, {wrap(bucket.key, key, content)}, Urgency::kMetadata);
  }
  co_await series.supersede(last + 1);
}

}  // namespace varve
