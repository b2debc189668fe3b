// Nothing that an earlier attempt has left keeps a rollback from ending.
#include "host/splitter/digest_check.h"
#include "protocol/digest_messages.h"
#include "rollback_rig.h"

namespace varve::splitter {
namespace {

TEST(Rollback, ANodeDropsADeadSplittersPassesAtItsSuccessorsFirst) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const auto network = estate.network.attach({Role::kHost, "host"});
    RpcClient rpc(*network);
    const GroupState state = co_await estate.state();
    const auto is_known = [&](uint64_t pass, uint64_t step) -> Task<bool> {
      const DigestVolumeRequest request{"g",        state.volumes.begin()->first, pass, step, state.position,
                                        {{0, kMiB}}};
      co_return (co_await rpc.call("n1:1", request, 1min)).state != Digests::State::kUnknown;
    };
    for (const uint64_t pass : {1, 2}) co_await is_known(pass, 0);
    EXPECT_TRUE(co_await is_known(1, 1));
    host.kill();
    co_await host.protect();
    co_await is_known(3, 0);
    EXPECT_FALSE(co_await is_known(1, 1));
  };
  simulate(body, {}, 1);
}

TEST(Passes, ThoseOfDeadCallersGiveWayButNotOneThatRests) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(20);
    const auto network = estate.network.attach({Role::kHost, "host"});
    RpcClient rpc(*network);
    ClusterClient cluster(rpc, {"n1:1"});
    const GroupState state = co_await estate.state();
    const DigestVolumeRequest request{"g", state.volumes.begin()->first, 0, 0, state.position, {{0, kMiB}}};
    size_t begun = 0;
    const auto rest = [&](const Digests& reply) -> Task<> {
      EXPECT_EQ(reply.state, Digests::State::kMore);
      ++begun;
      co_await sleep_for(1h);
    };
    const Promise<> may_go_on;
    const Promise<std::optional<uint64_t>> ended;
    Scope resting;
    resting.spawn(deliver(read_digests(cluster, request,
                                       [&](const Digests&) -> Task<> {
                                         if (!may_go_on.settled()) co_await may_go_on.get();
                                       }),
                          ended));
    const Instant began = now();
    for (size_t deaths = 1; deaths <= 100; ++deaths) {
      Scope dying;
      dying.spawn(deliver(read_digests(cluster, request, rest), Promise<std::optional<uint64_t>>()));
      while (begun < deaths) co_await sleep_for(10ms);
    }
    EXPECT_LT(to_seconds(now() - began), 60);
    may_go_on.set();
    EXPECT_NE(co_await ended.get(), std::nullopt);
  };
  simulate(body, {}, 1);
}

}  // namespace
}  // namespace varve::splitter
