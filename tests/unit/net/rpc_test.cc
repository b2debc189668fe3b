#include "clients/net/rpc.h"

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

// Counts the connections that are made to one node, which answers after `delay`.
struct Counted : Network {
  explicit Counted(sim::World& world) : fabric(world) {
    server.handle<Ping>(kEveryone, [this](Identity, Ping) -> Task<Done> {
      co_await sleep_for(delay);
      co_return Done{};
    });
    server.start(far->listen("peer:1"));
  }
  Task<std::unique_ptr<Connection>> connect(Address, Promise<> reached) override {
    ++attempts;
    return near->connect("peer:1", reached);
  }
  std::unique_ptr<Listener> listen(Address) override { return nullptr; }

  sim::SimNetwork fabric;
  std::unique_ptr<Network> near = fabric.attach({Role::kNode, "self"});
  std::unique_ptr<Network> far = fabric.attach({Role::kNode, "peer"});
  Duration delay{};
  int attempts = 0;
  RpcServer server;
};

TEST(Rpc, ASlowPeerKeepsItsConnectionAndABrokenLinkDoesNot) {
  sim::World world;
  world.run([&]() -> Task<> {
    Counted network(world);
    RpcClient rpc(network);
    co_await rpc.call("peer:1", Ping{}, 500ms);
    network.delay = 3s;
    for (int call = 0; call < 30; ++call) co_await failure_of(rpc.call("peer:1", Ping{}, 500ms));
    EXPECT_EQ(network.attempts, 1);
    network.fabric.cut("peer", "self");
    for (int call = 0; call < 2; ++call) co_await failure_of(rpc.call("peer:1", Ping{}, 500ms));
    EXPECT_EQ(network.attempts, 2);
  });
}

TEST(Rpc, AHandlerThatThrowsAStandardExceptionFailsOnlyItsCall) {
  sim::World world;
  world.run([&]() -> Task<> {
    Counted network(world);
    RpcClient rpc(network);
    int calls = 0;
    network.server.handle<Ping>(kEveryone, [&](Identity, Ping) -> Task<Done> {
      if (++calls == 1) throw std::out_of_range("a slip");
      co_return Done{};
    });
    EXPECT_EQ(co_await failure_of(rpc.call("peer:1", Ping{}, 1s)), ErrorCode::kFailed);
    EXPECT_EQ(co_await failure_of(rpc.call("peer:1", Ping{}, 1s)), std::nullopt);
  });
}

TEST(Rpc, AnIdleConnectionIsClosedAndOneInUseIsKept) {
  sim::World world;
  world.run([&]() -> Task<> {
    Counted network(world);
    RpcClient rpc(network);
    co_await rpc.call("idle:1", Ping{}, 1s);
    for (int call = 0; call < 70; ++call) {
      co_await rpc.call("busy:1", Ping{}, 1s);
      co_await sleep_for(1s);
    }
    EXPECT_EQ(network.attempts, 2);
    co_await rpc.call("idle:1", Ping{}, 1s);
    EXPECT_EQ(network.attempts, 3);
  });
}

TEST(Rpc, ACallerOfTheFirstVersionIsToldToUpgrade) {
  struct FirstHeader {
    uint8_t version = 1;
    uint64_t call = 1;
    std::string method = "ping";
  };
  sim::World world;
  world.run([&]() -> Task<> {
    Counted network(world);
    const auto connection = co_await network.connect("peer:1", {});
    const Bytes header = encode(FirstHeader{});
    connection->send({Bytes(std::string(1, static_cast<char>(header.size()))), header, encode(Ping{})});
    const Bytes reply = co_await connection->receive();
    EXPECT_NE(reply.text().find("version 6 of the protocol, and the caller 1: upgrade"), std::string::npos);
  });
}

TEST(Rpc, HintsOpenFewConnectionsAtATimeAndHoldUpNoOtherCall) {
  sim::World world;
  world.run([&]() -> Task<> {
    Counted network(world);
    RpcClient rpc(network);
    const auto ask_all = [&](size_t nodes, Lane lane) {
      return parallel_for(nodes, nodes, [&, lane](size_t node) -> Task<> {
        co_await failure_of(rpc.call(fmt::format("peer:{}", node), Ping{}, 500ms, lane));
      });
    };
    co_await ask_all(120, Lane::kHints);
    EXPECT_EQ(network.attempts, 18);
    co_await ask_all(60, Lane::kControl);
    EXPECT_EQ(network.attempts, 60);
    for (int round = 0; round < 4; ++round) {
      co_await sleep_for(5s);
      co_await ask_all(120, Lane::kHints);
    }
    EXPECT_EQ(network.attempts, 120);
  });
}

}  // namespace
}  // namespace varve
