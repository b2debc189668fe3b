#include "clients/s3/refusals.h"

namespace varve {

Task<> Refusals::wait_for_turn(std::string kind) {
  constexpr Duration kPatience = 1s;
  constexpr Duration kLongestPause = 500ms;
  const Instant deadline = now() + kPatience;
  while (has(kind) && !budget_.try_take()) {
    if (now() >= deadline) throw Error(standing_.at(kind));
    co_await sleep_for(Duration(runtime().random() % kLongestPause.count()));
  }
}

}  // namespace varve
