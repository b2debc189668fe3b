#include "history/standby/catalogue_watch.h"

#include "base/util/codec.h"
#include "stored/catalogue/envelope.h"

namespace varve::standby {
namespace {

constexpr uint64_t kMostFollowed = 8;
constexpr uint64_t kIdleLooksPerProof = 3;

// Only a search finds a new owner while the old one still commits.
constexpr uint64_t kLooksPerSearch = 200;

}  // namespace

Task<Catalogue> CatalogueWatch::look() {
  std::optional<Catalogue> known = std::exchange(known_, {});
  if (!known || known->later_is_damaged || ++looks_ % kLooksPerSearch == 0 || !co_await follow(*known))
    known = co_await find_catalogue(bucket_, group_);
  co_return known_.emplace(*std::move(known));
}

// False if it takes a search to find the newest.
Task<bool> CatalogueWatch::follow(Catalogue& known) {
  for (uint64_t followed = 0;; ++followed) {
    const std::string key = series_.key_of(known.sequence + 1);
    try {
      const std::optional<Bytes> stored = co_await bucket_.store.get(key, Urgency::kMetadata);
      if (!stored) break;
      known = decode<Catalogue>(unwrap(bucket_.key, key, *stored));
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;
      co_return false;
    }
    idle_looks_ = 0;
    if (known.deleted || followed == kMostFollowed) co_return false;
  }
  if (++idle_looks_ % kIdleLooksPerProof != 0) co_return true;
  // The next one may have been collected already, but this one's copy goes before that.
  const auto copy = co_await bucket_.store.get(series_.copy_key_of(known.sequence), Urgency::kMetadata);
  const uint64_t next_era = (known.sequence / kEraLength + 1) * kEraLength;
  if (!copy || copy->empty()) co_return false;
  co_return !co_await bucket_.store.get(series_.key_of(next_era), Urgency::kMetadata);
}

}  // namespace varve::standby
