#include "unit/splitter/unproven.h"
#include "world/known_issue.h"

namespace varve::splitter {
namespace {

TEST(ExactOrRefused, TheLabelOfAWriteThatArrivesInABypassIsNoExactTime) {
  size_t late = 0;
  simulate(
      [&](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        co_await sleep_for(1s);
        host.cut_off();
        Scope writing;
        writing.spawn(host.scribble(1));
        EXPECT_EQ((co_await host.bypass()).at("g").kind, BypassOutcome::Kind::kBypassed);
        co_await writing.join();
        const Bytes sent = host.primary->content();
        co_await host.scribble(3);
        const Timestamp inside = co_await Estate::moment();
        host.power_cut();
        estate.network.heal();
        co_await sleep_for(5s);

        const Given latest = co_await ask_for(estate, Latest{});
        if (latest.time < inside) co_return;  // The network has dropped that write.
        ++late;
        EXPECT_TRUE(latest.content == sent);
        EXPECT_TRUE((co_await ask_for(estate, latest.position)).content == sent);
        EXPECT_EQ(co_await failure_of(ask_for(estate, latest.time)), ErrorCode::kInGap);
      },
      {}, 6);
  EXPECT_GT(late, 0);
}

TEST(KnownIssue, LatestIsDatedInsideABypassIfItsLastWriteArrivedLate) {
  expect_known_issue("latest is dated after a write that it lacks", [](bool arrives_late) {
    simulate(
        [&](Estate& estate) -> Task<> {
          TestHost host(estate);
          co_await host.protect();
          co_await sleep_for(1s);
          host.cut_off();
          Scope writing;
          writing.spawn(host.scribble(1));
          EXPECT_EQ((co_await host.bypass()).at("g").kind, BypassOutcome::Kind::kBypassed);
          co_await writing.join();
          co_await host.scribble(3);
          const Timestamp inside = co_await Estate::moment();
          host.power_cut();
          if (arrives_late) estate.network.heal();
          co_await sleep_for(5s);
          EXPECT_LT((co_await ask_for(estate, Latest{})).time, inside)
              << "latest is dated after a write that it lacks";
        },
        {}, 6);
  });
}

}  // namespace
}  // namespace varve::splitter
