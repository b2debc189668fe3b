#include "log_cluster.h"
#include "stored/catalogue/envelope.h"
#include "world/sim_store.h"

namespace varve {
namespace {

// No process can be copied here. So the nodes stand still, and meanwhile the store gets a note of records
// that they have never seen, as if they had gone back with their memory.
TEST(StoreNotes, WhatEveryCopyHasForgottenWithItsMemoryIsAGap) {
  for (const bool has_forgotten : {false, true}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      sim::SimStore store(cluster.world);
      std::map<NodeName, std::unique_ptr<ObjectStore>> clients;
      cluster.bucket_of = [&](const NodeName& node) {
        return Bucket{*(clients[node] = store.attach(node)), {}};
      };
      co_await cluster.begin(3);
      TestHost host(cluster);
      co_await host.attach();
      const auto read = [&] {
        return cluster.admin.call_leader("g", LogStatusRequest{.to_read = true}, 15s);
      };
      cluster.etcd.faults().down = true;
      LogStatus before;
      for (int notes = 0; notes < 5; ++notes) {
        co_await host.write();
        before = co_await read();
      }
      EXPECT_EQ(store.objects().size(), 10U);

      for (const auto& [node, client] : clients) cluster.machine(node).process.pause();
      const Timestamp served = cluster.world.true_time() + 1s;
      if (has_forgotten) {
        std::string key = std::prev(store.objects().end(), 2)->first;
        ++key.back();
        const LogMark unseen{before.state.position + 5, 1};
        store.objects()[key] = wrap({}, key, encode(LogNote{.last = unseen, .news = unseen, .time = served}));
      }
      co_await sleep_for(5s);
      cluster.etcd.faults().down = false;
      for (const auto& [node, client] : clients) cluster.machine(node).process.resume();
      for (int writes = 0; writes < 10; ++writes) co_await host.write();

      const GroupState state = (co_await read()).state;
      EXPECT_EQ(state.outage_at(served) != nullptr, has_forgotten);
      EXPECT_EQ(state.outage_at(before.state.time), nullptr);
      EXPECT_EQ(state.outage_at(state.time), nullptr);
      for (const auto& [node, client] : clients) cluster.kill(node);
    });
  }
}

}  // namespace
}  // namespace varve
