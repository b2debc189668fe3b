// Nothing that an earlier attempt has left keeps a rollback from ending.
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

}  // namespace
}  // namespace varve::splitter
