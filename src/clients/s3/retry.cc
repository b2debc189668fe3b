#include "clients/s3/retry.h"

#include <algorithm>

namespace varve {
namespace {

constexpr Duration kFirstBackoff = 50ms;
constexpr Duration kLongestBackoff = 1s;

}  // namespace

bool RetryBudget::try_take() {
  if (allowance_.refill(now()) < 1) return false;
  allowance_.take(1);
  ++retries_;
  return true;
}

Task<bool> RetryBudget::wait_for_turn(unsigned failures, Instant deadline) {
  const Duration ceiling = std::min(kFirstBackoff * (1 << std::min(failures, 10U)), kLongestBackoff);
  do {
    const Instant turn = now() + Duration(runtime().random() % ceiling.count());
    if (turn > deadline) co_return false;
    co_await sleep_until(turn);
  } while (!try_take());
  co_return true;
}

}  // namespace varve
