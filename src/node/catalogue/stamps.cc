#include "node/catalogue/stamps.h"

#include "base/runtime/scope.h"
#include "base/util/codec.h"
#include "stored/catalogue/envelope.h"

namespace varve {
namespace {

constexpr std::array kFolders = {"stamps/", "owners/", "catalogues/roster/"};

std::string key_of(const Stamps& stamps, size_t place) {
  return fmt::format("{}stamp-{:016x}", kFolders.at(place), stamps.at(place));
}

Task<std::vector<size_t>> find_missing_of_first(size_t count, const Bucket& bucket, const Stamps& stamps) {
  std::vector<size_t> missing;
  co_await parallel_for(count, count, [&](size_t place) -> Task<> {
    if (stamps.empty() || !co_await find_label(bucket, key_of(stamps, place))) missing.push_back(place);
  });
  co_return missing;
}

}  // namespace

Task<std::vector<size_t>> find_missing_stamps(const Bucket& bucket, const Stamps& stamps) {
  return find_missing_of_first(kFolders.size(), bucket, stamps);
}

Task<bool> has_stamps(const Bucket& bucket, const Stamps& stamps) {
  co_return (co_await find_missing_of_first(2, bucket, stamps)).empty() ||
      proves_bucket(co_await find_missing_stamps(bucket, stamps));
}

Task<Stamps> renew_stamps(const Bucket& bucket, uint64_t cluster, Stamps stamps,
                          const std::vector<size_t>& places) {
  stamps.resize(kFolders.size());
  co_await parallel_for(places.size(), places.size(), [&](size_t index) {
    stamps[places[index]] = runtime().random();
    const std::string key = key_of(stamps, places[index]);
    return bucket.store.put_once(key, wrap(bucket.key, key, encode(Label{cluster})));
  });
  co_return stamps;
}

bool is_unreadable_label(const Error& error) {
  return error.code() == ErrorCode::kFailed || error.code() == ErrorCode::kDamaged;
}

Task<std::optional<Label>> find_label(const Bucket& bucket, std::string key) {
  try {
    co_return co_await read_label_at(bucket, std::move(key));
  } catch (const Error& error) {
    if (!is_unreadable_label(error)) throw;
  }
  co_return std::nullopt;
}

}  // namespace varve
