#include "../reduce/estate.h"
#include "base/util/defer.h"
#include "node/index/cluster_index.h"
#include "node/index/hook_files.h"
#include "node/index/sampled_hooks.h"
#include "node/index/spare_hooks.h"
#include "world/sim_disk.h"
#include "world/sim_kv.h"
#include "world/sim_network.h"

namespace varve {
namespace {

class SampledHooksTest : public testing::Test {
 protected:
  static constexpr uint32_t kPerPack = 1000;

  static std::vector<Hook> hooks_of(uint32_t pack) {
    std::mt19937_64 random(pack);
    std::vector<Hook> hooks(kPerPack);
    for (Hook& hook : hooks) hook = random() << 10;
    return hooks;
  }

  static Task<> add_packs(SampledHooks& sampled, uint32_t first, uint32_t last) {
    std::vector<AddHooksRequest> packs;
    for (uint32_t pack = first; pack < last; ++pack) {
      std::vector<HookEntry>& entries = packs.emplace_back(AddHooksRequest{{7, pack}}).entries;
      for (const Hook hook : hooks_of(pack)) entries.push_back({hook, static_cast<uint8_t>(entries.size())});
    }
    co_await sampled.add(packs);
  }

  static Task<size_t> count_known(SampledHooks& sampled, uint32_t first, uint32_t last) {
    size_t known = 0;
    for (uint32_t pack = first; pack < last; ++pack) {
      const auto found = co_await sampled.find(hooks_of(pack));
      for (size_t i = 0; i < found.size(); ++i) {
        if (!found[i]) continue;
        EXPECT_EQ(found[i], (FrameId{{7, pack}, static_cast<uint8_t>(i)}));
        ++known;
      }
    }
    co_return known;
  }

  sim::World world_;
  sim::SimDisk disk_{world_};
};

TEST_F(SampledHooksTest, SurvivesRestartsAndNeverReadsTheDiskToFind) {
  world_.run([&]() -> Task<> {
    for (uint32_t life = 1; life <= 3; ++life) {
      SampledHooks sampled(disk_, kGiB);
      EXPECT_TRUE(co_await sampled.load());
      co_await add_packs(sampled, (life - 1) * 30, life * 30);
      const uint64_t read = disk_.bytes_read();
      EXPECT_EQ(co_await count_known(sampled, 0, 120), life * 30 * kPerPack);
      EXPECT_EQ(disk_.bytes_read(), read);
    }
  });
}

TEST_F(SampledHooksTest, DropsTheOldestToStayInItsMemory) {
  world_.run([&]() -> Task<> {
    SampledHooks sampled(disk_, 800 * kKiB);
    co_await sampled.load();
    co_await add_packs(sampled, 0, 60);
    EXPECT_LE(sampled.memory(), 800 * kKiB);
    EXPECT_EQ(co_await count_known(sampled, 0, 10), 0U);
    EXPECT_EQ(co_await count_known(sampled, 20, 60), 40 * kPerPack);
    EXPECT_EQ((co_await disk_.list()).size(), 2U);
  });
}

// The first five packs last, and each later one for two rounds.
TEST_F(SampledHooksTest, KeepsLastingPacksHoweverManyOthersAreCondemned) {
  world_.run([&]() -> Task<> {
    constexpr size_t kLimit = 1850 * kKiB;  // Too little for the first four generations.
    constexpr uint32_t kInRound = 15;
    uint32_t next = 5;
    {
      SampledHooks sampled(disk_, kLimit);
      co_await sampled.load();
      co_await add_packs(sampled, 0, next);
      for (; next < 105; next += kInRound) {
        co_await add_packs(sampled, next, next + kInRound);
        co_await sampled.forget(
            [&](PackId pack) { return pack.serial >= 5 && pack.serial + kInRound < next; });
        EXPECT_EQ(co_await count_known(sampled, 0, 5), 5 * kPerPack);
      }
    }
    SampledHooks sampled(disk_, kLimit);
    EXPECT_TRUE(co_await sampled.load());
    EXPECT_EQ(co_await count_known(sampled, 0, 5), 5 * kPerPack);
    EXPECT_EQ(co_await count_known(sampled, next - (2 * kInRound), next), 2 * kInRound * kPerPack);
    EXPECT_EQ(co_await count_known(sampled, 5, 25), 0U);
  });
}

TEST_F(SampledHooksTest, SparesOfLastingPacksStayHoweverManyOthersAreCondemned) {
  world_.run([&]() -> Task<> {
    SpareHooks spares(disk_, kMiB);
    for (uint32_t pack = 0; pack < 400; ++pack) {
      const AddHooksRequest request{.pack = {7, pack}, .spares = std::vector<HookEntry>(kPerPack)};
      co_await spares.add({&request, 1});
      if (pack % 50 == 0) co_await spares.forget([](PackId each) { return each.serial % 40 != 1; });
    }
    std::multiset<uint32_t> kept;
    for (const std::string& name : co_await disk_.list()) {
      const auto file = co_await disk_.open(name);
      read_hook_records(co_await file->read(0, file->size()),
                        [&](PackId pack, const std::vector<HookEntry>&) {
                          kept.insert(pack.serial);
                          return true;
                        });
    }
    for (uint32_t pack = 1; pack < 400; pack += 40) EXPECT_EQ(kept.count(pack), 1U) << pack;
    EXPECT_LT(kept.size(), 70U);
  });
}

TEST_F(SampledHooksTest, ReportsDamageAndGoesOnWithoutADisk) {
  world_.run([&]() -> Task<> {
    {
      SampledHooks sampled(disk_, kGiB);
      co_await sampled.load();
      co_await add_packs(sampled, 0, 30);
    }
    disk_.power_cut();
    disk_.flip_bit("hooks-v1-00000000", 50'000);
    SampledHooks sampled(disk_, kGiB);
    EXPECT_FALSE(co_await sampled.load());
    EXPECT_LT(co_await count_known(sampled, 0, 30), 30 * kPerPack);
    disk_.set_space(0);
    co_await add_packs(sampled, 30, 60);
    EXPECT_EQ(co_await count_known(sampled, 30, 60), 30 * kPerPack);
  });
}

TEST_F(SampledHooksTest, SparesStayWithinTheirLimitThroughRestarts) {
  world_.run([&]() -> Task<> {
    constexpr uint64_t kLimit = kMiB;
    for (int life = 0; life < 4; ++life) {
      SpareHooks spares(disk_, kLimit);
      for (uint32_t pack = 0; pack < 100; ++pack) {
        const AddHooksRequest request{.pack = {7, pack}, .spares = std::vector<HookEntry>(kPerPack)};
        co_await spares.add({&request, 1});
      }
    }
    uint64_t size = 0;
    for (const std::string& name : co_await disk_.list()) size += (co_await disk_.open(name))->size();
    EXPECT_LT(size, kLimit * 101 / 100);
    EXPECT_GT(size, kLimit * 90 / 100);
  });
}

class ClusterIndexTest : public Estate {
 protected:
  static constexpr size_t kNodes = 3;
  static constexpr size_t kPatch = 12 * kMiB;

  struct Node {
    std::unique_ptr<Network> network;
    std::unique_ptr<Kv> kv;
    Directory directory{*kv};
    RpcClient client{*network};
    RpcServer server;
    std::optional<ClusterIndex> index;
    std::unique_ptr<Reducer> reducer;
    ~Node() { server.stop(); }
  };

  static NodeName name(size_t node) { return fmt::format("node{}", node); }

  Task<> start_all() {
    const auto kv = etcd_.attach();
    for (size_t i = 0; i < kNodes; ++i) {
      nodes_.at(i) = nullptr;
      co_await replace(*kv, node_key(name(i)), {}, NodeInfo{name(i), name(i) + ":1"});
    }
    for (size_t i = 0; i < kNodes; ++i) start(i);
    co_await sleep_for(5s);
  }

  void start(size_t i) {
    nodes_.at(i).reset(new Node{network_.attach({Role::kNode, name(i)}), etcd_.attach()});
    Node& node = *nodes_.at(i);
    node.index.emplace(name(i), node.directory, node.client, node.server, disks_.at(i), *store_, key_,
                       256 * kMiB);
    node.server.start(node.network->listen(name(i) + ":1"));
    node.reducer = start_node(&*node.index);
  }

  // Returns the bytes uploaded.
  Task<size_t> send_patch(size_t node, uint64_t seed = 1) {
    const Shipped shipped =
        co_await ship(*nodes_.at(node)->reducer, {write_at(0, noise(kPatch, seed), node)});
    co_await expect_exact(shipped);
    co_await sleep_for(1s);
    co_return shipped.uploaded;
  }

  void run(const std::function<Task<>()>& test) {
    world_.run([&]() -> Task<> {
      const Defer stop([&] { nodes_ = {}; });
      co_await start_all();
      co_await test();
    });
  }

  sim::SimKv etcd_{world_};
  sim::SimNetwork network_{world_};
  std::array<sim::SimDisk, kNodes + 2> disks_{sim::SimDisk(world_), sim::SimDisk(world_),
                                              sim::SimDisk(world_), sim::SimDisk(world_),
                                              sim::SimDisk(world_)};
  std::array<std::unique_ptr<Node>, kNodes + 2> nodes_;
};

// Its packs are in no store, so only peers can know their hooks. Each shard's files have several pages.
class RefillTest : public ClusterIndexTest {
 protected:
  static constexpr uint32_t kPacks = 900;

  static std::vector<Hook> hooks_of(uint32_t pack) {
    std::mt19937_64 random(pack);
    std::vector<Hook> hooks(1000);
    for (Hook& hook : hooks) hook = random() << 10;
    return hooks;
  }

  Task<> add_packs() {
    for (uint32_t pack = 0; pack < kPacks; ++pack)
      co_await nodes_[0]->index->add({7, pack}, {hooks_of(pack)});
    bucket_.counters() = {};
  }

  Task<> join(size_t node) {
    const auto kv = etcd_.attach();
    co_await replace(*kv, node_key(name(node)), {}, NodeInfo{name(node), name(node) + ":1"});
    start(node);
  }

  Task<> remove(size_t node) {
    nodes_.at(node) = nullptr;
    const auto kv = etcd_.attach();
    co_await kv->commit({.changes = {{node_key(name(node)), std::nullopt}}});
  }

  void wipe(size_t node) {
    nodes_.at(node) = nullptr;
    disks_.at(node).wipe();
    start(node);
  }

  Task<> expect_all_known(size_t asker) {
    co_await sleep_for(1min);
    size_t known = 0;
    for (uint32_t pack = 0; pack < kPacks; pack += 9) {
      for (const Hit& hit : co_await nodes_.at(asker)->index->find(hooks_of(pack), 1, 0s))
        known += hit.frame.pack == PackId{7, pack} ? 1 : 0;
    }
    EXPECT_EQ(known, kPacks / 9 * 1000);
    EXPECT_EQ(bucket_.counters().gets + bucket_.counters().lists, 0U);
  }
};

TEST_F(RefillTest, EachNodeInTurnLosesItsDiskAndGetsItsShardFromItsPeers) {
  run([&]() -> Task<> {
    co_await add_packs();
    for (size_t node = 0; node < kNodes; ++node) {
      wipe(node);
      co_await expect_all_known(0);
    }
  });
}

TEST_F(RefillTest, NoHookIsLostWhileAllTheNodesAreExchanged) {
  run([&]() -> Task<> {
    co_await add_packs();
    co_await join(3);
    co_await join(4);
    co_await expect_all_known(3);
    for (size_t node = 0; node < kNodes; ++node) {
      co_await remove(node);
      co_await expect_all_known(3);
    }
  });
}

TEST_F(RefillTest, ItWaitsForAPeerThatIsDownAndGoesOnAfterARestart) {
  run([&]() -> Task<> {
    co_await add_packs();
    nodes_[1] = nullptr;
    wipe(0);
    co_await sleep_for(5min);
    nodes_[0] = nullptr;
    start(0);
    start(1);
    co_await expect_all_known(2);
  });
}

TEST_F(RefillTest, ShardsOfTheFirstReleaseGetTheirSpares) {
  run([&]() -> Task<> {
    co_await add_packs();
    nodes_ = {};
    for (size_t node = 0; node < kNodes; ++node) {
      co_await SpareHooks(disks_.at(node), kGiB).clear();
      co_await disks_.at(node).save("hooks-v1.complete", {});
    }
    co_await start_all();
    co_await expect_all_known(0);
    wipe(1);
    co_await expect_all_known(0);
  });
}

TEST_F(ClusterIndexTest, APatchThatReachesAllNodesAtOnceIsUploadedOnce) {
  run([&]() -> Task<> {
    size_t uploaded = 0;
    co_await parallel_for(kNodes, kNodes, [&](size_t node) -> Task<> {
      co_await sleep_for(node * 20ms);
      const size_t bytes = co_await send_patch(node);
      uploaded += bytes;
    });
    EXPECT_LT(uploaded, kPatch * 101 / 100);
  });
}

// Each node's batches end at other places, and overlap in time.
TEST_F(ClusterIndexTest, APatchThatEachNodeCutsDifferentlyIsUploadedOnce) {
  run([&]() -> Task<> {
    const Content patch = noise(kPatch, 1);
    size_t uploaded = 0;
    co_await parallel_for(kNodes, kNodes, [&](size_t node) -> Task<> {
      const size_t size = (900 + 310 * node) * kKiB;
      co_await parallel_for((kPatch + size - 1) / size, 3, [&](size_t index) -> Task<> {
        const auto part = std::span(patch).subspan(index * size, std::min(size, kPatch - index * size));
        const Shipped shipped = co_await ship(*nodes_.at(node)->reducer,
                                              {write_at(index * size, {part.begin(), part.end()}, node)});
        uploaded += shipped.uploaded;
        co_await sleep_for(500ms);
        co_await expect_exact(shipped);
      });
    });
    EXPECT_LT(uploaded, kPatch * 120 / 100);
  });
}

TEST_F(ClusterIndexTest, ReservationsThatNeverBecomePacksTakeASmallShareOfTheTime) {
  run([&]() -> Task<> {
    std::vector<Hook> hooks(100);
    std::ranges::generate(hooks, [] { return runtime().random() << 7; });
    Duration waited{};
    const Instant began = now();
    for (uint64_t reservation = 0; now() < began + 5min; ++reservation) {
      co_await nodes_[0]->index->find(hooks, reservation, kLongestReservationWait);
      co_await parallel_for(2, 2, [&](size_t node) -> Task<> {
        const Instant asked = now();
        if (node == 0) {
          co_await sleep_for(2s);
        } else {
          co_await nodes_[1]->index->find(hooks, reservation, kLongestReservationWait);
          waited += now() - asked;
        }
        co_await nodes_.at(node)->index->release(reservation);
      });
    }
    EXPECT_GT(waited, 2s);
    EXPECT_LT(waited, 1min);
  });
}

TEST_F(ClusterIndexTest, ANodeThatNeverStoresWhatItReservedDelaysOthersOnce) {
  run([&]() -> Task<> {
    for (const Duration limit : {11s, 2s}) {
      co_await nodes_[0]->reducer->reduce({write_at(0, noise(kPatch, limit.count()))});
      const Instant began = now();
      EXPECT_GT(co_await send_patch(1, limit.count()), kPatch);
      EXPECT_LT(now() - began, limit);
    }
  });
}

TEST_F(ClusterIndexTest, NobodyWaitsForWhatADeadNodeReserved) {
  run([&]() -> Task<> {
    co_await nodes_[0]->reducer->reduce({write_at(0, noise(kPatch, 1))});
    nodes_[0] = nullptr;
    const Instant began = now();
    co_await nodes_[1]->reducer->reduce({write_at(0, noise(kPatch, 1))});
    EXPECT_LT(now() - began, 1s);
  });
}

TEST_F(ClusterIndexTest, NobodyWaitsForWhatANodeReservedBeforeItRestarted) {
  run([&]() -> Task<> {
    co_await nodes_[0]->reducer->reduce({write_at(0, noise(kPatch, 1))});
    nodes_[0] = nullptr;
    start(0);
    co_await sleep_for(100ms);
    const Instant began = now();
    co_await nodes_[1]->reducer->reduce({write_at(0, noise(kPatch, 1))});
    EXPECT_LT(now() - began, 1s);
  });
}

TEST_F(ClusterIndexTest, ABatchWaitsNoLongerThanItsJournalCanAfford) {
  run([&]() -> Task<> {
    co_await nodes_[0]->reducer->reduce({write_at(0, noise(kPatch, 1))});
    const Instant began = now();
    co_await nodes_[1]->reducer->reduce({write_at(0, noise(kPatch, 1))}, {}, 1s);
    EXPECT_GE(now() - began, 1s);
    EXPECT_LT(now() - began, 1500ms);
  });
}

TEST_F(ClusterIndexTest, ASilentShardCostsLittle) {
  run([&]() -> Task<> {
    co_await send_patch(0);
    network_.cut(name(2), name(1));
    const Instant began = now();
    EXPECT_LT(co_await send_patch(1), kPatch / 100);
    EXPECT_LT(now() - began, 3s);
  });
}

TEST_F(ClusterIndexTest, OutlivesARestartWithoutTheStore) {
  run([&]() -> Task<> {
    co_await send_patch(0);
    const sim::StoreCounters before = bucket_.counters();
    co_await start_all();
    EXPECT_EQ(bucket_.counters().gets + bucket_.counters().lists, before.gets + before.lists);
    EXPECT_LT(co_await send_patch(1), kPatch / 100);
  });
}

TEST_F(ClusterIndexTest, IsRebuiltFromTheStoreAfterAnOutage) {
  run([&]() -> Task<> {
    co_await send_patch(0);
    nodes_ = {};
    for (sim::SimDisk& disk : disks_) disk.wipe();
    bucket_.objects()[pack_key({99, 1})] = Bytes(std::string("not a pack"));
    bucket_.objects()["packs/not a key"] = {};
    bucket_.faults().down = true;
    co_await start_all();
    co_await sleep_for(1min);
    bucket_.faults().down = false;
    co_await sleep_for(1min);
    EXPECT_LT(co_await send_patch(1), kPatch / 100);
  });
}

}  // namespace
}  // namespace varve
