#include "net/rpc.h"

#include <gtest/gtest.h>

#include "world/failure.h"
#include "world/sim_network.h"

namespace varve {
namespace {

struct Ping {
  static constexpr std::string_view kMethod = "ping";
  using Reply = Done;
};

// Its connections never come about.
struct Stuck : Network {
  Task<std::unique_ptr<Connection>> connect(Address, Promise<> reached) override {
    ++attempts;
    if (machine_answers) reached.set();
    co_await sleep_for(1h);
    co_return nullptr;
  }
  std::unique_ptr<Listener> listen(Address) override { return nullptr; }

  bool machine_answers = false;
  int attempts = 0;
};

int attempts_in_eight_seconds(bool machine_answers) {
  Stuck network;
  network.machine_answers = machine_answers;
  sim::World().run([&]() -> Task<> {
    RpcClient rpc(network);
    for (int call = 0; call < 16; ++call)
      EXPECT_EQ(co_await failure_of(rpc.call("peer:1", Ping{}, 500ms)), ErrorCode::kUnavailable);
  });
  return network.attempts;
}

TEST(Rpc, EachCallAfterSilenceTriesANewConnection) { EXPECT_EQ(attempts_in_eight_seconds(false), 16); }

TEST(Rpc, ASlowPeerIsLeftToFinishItsHandshake) { EXPECT_EQ(attempts_in_eight_seconds(true), 2); }

}  // namespace
}  // namespace varve
