#include "history/hedged_store.h"

namespace varve {
namespace {

constexpr int kSpareCopies = 2;
constexpr uint64_t kLeastCost = 4 * kKiB;
constexpr double kSecondsToEarn = 30;

}  // namespace

Task<std::optional<Bytes>> HedgedStore::read(ReadObjectRequest request) {
  const double elapsed = to_seconds(now() - std::exchange(counted_at_, now()));
  spent_ = std::max(0.0, spent_ - (allowance_ * elapsed / kSecondsToEarn));
  const auto cost = static_cast<double>(kSpareCopies * std::max(request.length, kLeastCost));
  if (spent_ + cost > allowance_ || cost > allowance_ / 8)
    co_return co_await read_object(store_, std::move(request));
  spent_ += cost;
  const Promise<std::optional<Bytes>> first;
  Scope copies;
  for (int copy = 0; copy <= kSpareCopies; ++copy) copies.spawn(deliver(read_object(store_, request), first));
  co_return co_await first.get();
}

}  // namespace varve
