#include "clients/s3/refusals.h"

#include <gtest/gtest.h>

#include "world/failure.h"
#include "world/world.h"

namespace varve {
namespace {

TEST(Refusals, AnyNumberOfCallersSendFewRequestsAndAllGoOnWithTheKeys) {
  sim::World().run([]() -> Task<> {
    RetryBudget budget;
    Refusals refusals(budget);
    refusals.note("GET", Error(ErrorCode::kDenied, "no"));
    const Instant mended = now() + 60s;
    int refused = 0;
    const auto ask = [&](size_t) -> Task<> {
      while (true) {
        const Instant began = now();
        const std::optional<ErrorCode> failure = co_await failure_of(refusals.wait_for_turn("GET"));
        EXPECT_LT(now() - began, 2s);
        EXPECT_EQ(failure.value_or(ErrorCode::kDenied), ErrorCode::kDenied);
        if (!failure && now() >= mended) co_return refusals.lift("GET");
        refused += failure ? 0 : 1;
        EXPECT_EQ(co_await failure_of(refusals.wait_for_turn("PUT")), std::nullopt);
        co_await sleep_for(10ms);
      }
    };
    co_await parallel_for(200, 200, ask);
    EXPECT_LE(refused, 200 + (20 * 60));
    EXPECT_LT(now(), mended + 1s);
  });
}

}  // namespace
}  // namespace varve
