#include "log_cluster.h"
#include "protocol/vouch_messages.h"

namespace varve {
namespace {

// The leader still writes notes, but has no second node for a new epoch.
TEST(NotedVouches, ALaterNoteOfTheSameEpochMakesNothingExact) {
  for (const bool has_vouched : {false, true}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(2, {.on_overload = OverloadPolicy::kGap, .max_stall = 2s});
      TestHost host(cluster);
      co_await host.attach();
      co_await sleep_for(1s);
      const LogStatus status = co_await cluster.status();
      const auto log = co_await cluster.log();
      const Timestamp later = co_await log->tick();
      cluster.kill(status.copies.at(1));
      const auto& [id, volume] = *status.state.volumes.begin();
      const NoteVouchRequest vouch{status.group.id, id, volume.session, status.state.time, 2s};
      if (has_vouched) co_await host.rpc.call(status.leader + ":1", vouch, 1s);
      EXPECT_EQ((co_await failure_of(log->note_served(later))).has_value(), has_vouched);
    });
  }
}

TEST(NotedVouches, OneThatArrivesAfterItsSessionOpensNoGap) {
  simulate([&](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3, {.on_overload = OverloadPolicy::kGap, .max_stall = 2s});
    TestHost host(cluster);
    co_await host.attach();
    co_await sleep_for(5s);
    const LogStatus status = co_await cluster.status();
    const auto log = co_await cluster.log();
    co_await log->note_served(co_await log->tick());
    const auto& [id, volume] = *status.state.volumes.begin();
    const Session earlier{volume.session.value + 1};
    const NoteVouchRequest vouch{status.group.id, id, earlier, status.state.time - 10s, 2s};
    EXPECT_TRUE(co_await host.rpc.call(status.leader + ":1", vouch, 1s));
    co_await sleep_for(5s);
    EXPECT_TRUE((co_await cluster.status()).state.gaps.empty());
  });
}

}  // namespace
}  // namespace varve
