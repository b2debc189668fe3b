// System calls that nearly always take microseconds, but may block. Waking a thread for each costs more than
// the call, so those that are asked for in one turn of the loop run on one thread, one after the other.
#pragma once

#include <type_traits>

#include "base/runtime/sync.h"

namespace varve {

// After this long, each job that is left gets a thread of its own. So one that is stuck holds up no other.
constexpr Duration kShortJobsLast = 20ms;

// `work` must not throw.
Task<> run_short_job(std::function<void()> work);

// As in_background(): cancelling does not wait for `work`, so it owns all that it uses.
template <class Work, class Result = std::invoke_result_t<Work&>>
Task<Result> as_short_job(Work work) {
  const auto outcome = std::make_shared<Outcome<Result>>();
  co_await run_short_job([outcome, work = std::move(work)] {
    try {
      if constexpr (std::is_void_v<Result>) {
        work();
      } else {
        outcome->return_value(work());
      }
    } catch (...) {
      outcome->fail(std::current_exception());
    }
  });
  co_return outcome->take();
}

}  // namespace varve
