#include "../splitter/estate.h"
#include "node/log/placement.h"

namespace varve::splitter {
namespace {

TEST(LostJournals, TakeNoWriteThatWasShippedAndNotYetReleased) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const auto kv = estate.etcd.attach("admin");
    co_await host.protect();
    co_await estate.ship();
    const LogStatus log = co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s);
    const auto earlier = co_await kv->get(released_key(log.group.id));
    co_await host.scribble(10);
    const Timestamp shipped = co_await Estate::moment();
    co_await estate.ship();
    host.kill();
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    co_await sleep_for(1s);
    co_await kv->commit({.changes = {{earlier.value().key, earlier.value().value}}});
    for (auto& [name, machine] : estate.machines) {
      machine.journal.wipe();
      co_await estate.start_node(name);
    }
    co_await sleep_for(30s);
    EXPECT_TRUE(co_await estate.restore(shipped) == host.primary->content());
  });
}

}  // namespace
}  // namespace varve::splitter
