#include "stored/catalogue/layout.h"

#include <fmt/ranges.h>

#include "base/util/codec.h"
#include "stored/catalogue/envelope.h"

namespace varve {

std::string label_key(uint32_t era) { return fmt::format("owners/{}", era); }

Series catalogue_series(const Bucket& bucket, std::string_view group) {
  const Key tag = derive_key(bucket.key, fmt::format("catalogue of {}", group));
  return {bucket, fmt::format("{}{:02x}/", kCataloguesFolder, fmt::join(std::span(tag).first(12), ""))};
}

Series roster_series(const Bucket& bucket) { return {bucket, fmt::format("{}roster/", kCataloguesFolder)}; }

Task<Roster> read_roster(const Bucket& bucket) {
  const Series series = roster_series(bucket);
  const auto newest = (co_await series.survey()).readable;
  co_return newest ? decode<Roster>(newest->content) : Roster{};
}

Task<std::optional<Label>> read_label(const Bucket& bucket, uint32_t era) {
  return read_label_at(bucket, label_key(era));
}

Task<> write_label(const Bucket& bucket, uint32_t era, Label label) {
  return write_label_at(bucket, label_key(era), label);
}

Task<std::optional<Label>> read_label_at(const Bucket& bucket, std::string key) {
  const auto stored = co_await bucket.store.get(key, Urgency::kMetadata);
  if (!stored) co_return std::nullopt;
  try {
    co_return decode<Label>(unwrap(bucket.key, key, *stored));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    throw Error(ErrorCode::kFailed,
                "the encryption key does not open this bucket: the key is wrong, or the bucket is another "
                "cluster's (or else its object {} is damaged)",
                key);
  }
}

Task<> write_label_at(const Bucket& bucket, std::string key, Label label) {
  co_await bucket.store.put(key, {wrap(bucket.key, key, encode(label))}, Urgency::kMetadata);
}

}  // namespace varve
