// The store's clock, as a witness from outside the cluster. It never sets the time.
#pragma once

#include "base/runtime/runtime.h"
#include "clients/s3/object_store.h"

namespace varve {

class StoreClock {
 public:
  explicit StoreClock(const ObjectStore* store) : store_(store) {}

  // From the monotonic clock. Nothing for a while after it has jumped, so that a store whose servers disagree
  // has no say.
  std::optional<Duration> offset() const {
    const std::optional<StoreDate> date = store_ != nullptr ? store_->last_date() : std::nullopt;
    if (!date || now() - date->at > kDateLasts) return std::nullopt;
    const Duration offset = date->time.time_since_epoch() - date->at.time_since_epoch();
    if (abs(offset - std::exchange(last_, offset).value_or(offset)) > kJump)
      trusted_from_ = now() + kProbation;
    return now() >= trusted_from_ ? last_ : std::nullopt;
  }

  // When the last date was read. Only if there is an offset.
  Instant heard_at() const { return store_->last_date().value().at; }

 private:
  static constexpr Duration kDateLasts = 1min;
  static constexpr Duration kJump = 2500ms;
  static constexpr Duration kProbation = 30s;

  const ObjectStore* store_;
  mutable std::optional<Duration> last_;
  mutable Instant trusted_from_ = Instant::min();
};

}  // namespace varve
