#include "node/reduce/peer_caches.h"

#include "base/util/defer.h"
#include "estate.h"
#include "world/sim_kv.h"
#include "world/sim_network.h"

namespace varve {
namespace {

constexpr size_t kPage = 8192;
constexpr size_t kPages = 256;
constexpr size_t kCheap = kPages * kPage / 50;

// Three nodes whose memory forgets a table between visits, and who cannot download it.
class PeerCachesTest : public Estate {
 protected:
  struct Node {
    std::unique_ptr<Network> network;
    std::unique_ptr<Kv> kv;
    Directory directory{*kv};
    RpcClient client{*network};
    RpcServer server;
    std::unique_ptr<Reducer> reducer;
    ~Node() { server.stop(); }
  };

  static NodeName name(size_t node) { return fmt::format("node{}", node); }

  void start(size_t i) {
    nodes_.at(i).reset(new Node{network_.attach({Role::kNode, name(i)}), etcd_.attach()});
    Node& node = *nodes_.at(i);
    node.reducer = std::make_unique<Reducer>(
        *store_, key_, &index_,
        ReducerOptions{
            .next_pack = [pack = PackId{++writers_}]() mutable { return PackId{pack.writer, ++pack.serial}; },
            .is_condemned = [this](PackId pack) { return condemned_.contains(pack); },
            .cache_size = 8 * kMiB,
            .disk = &disks_.at(i),
            .disk_cache_size = 256 * kMiB,
            .peers = CachePeers{name(i), node.directory, node.client, node.server}});
    node.server.start(node.network->listen(name(i) + ":1"));
  }

  std::vector<HostWrite> edit_table() {
    std::vector<HostWrite> writes;
    for (size_t at = 0; at < table_.size(); at += kPage) {
      std::ranges::copy(noise(20, world_.random()), &table_[at + world_.below(kPage - 20)]);
      writes.push_back(write_at(at, Content(&table_[at], &table_[at] + kPage)));
    }
    return writes;
  }

  Task<Shipped> visit(size_t node) {
    auto hidden = std::exchange(bucket_.objects(), {});
    Shipped shipped = co_await ship(*nodes_.at(node)->reducer, edit_table());
    bucket_.objects().merge(hidden);
    co_await expect_exact_from_what_it_names(shipped);
    for (int i = 0; i < 9; ++i)
      co_await ship(*nodes_.at(node)->reducer, {write_at(0, noise(kMiB, world_.random()), 2)});
    co_await sleep_for(5s);
    co_return shipped;
  }

  void run(std::function<Task<>()> test) {
    world_.run([&]() -> Task<> {
      const Defer stop([&] { nodes_ = {}; });
      const auto kv = etcd_.attach();
      for (size_t i = 0; i < nodes_.size(); ++i) {
        co_await replace(*kv, node_key(name(i)), {}, NodeInfo{name(i), name(i) + ":1"});
        start(i);
      }
      co_await sleep_for(1s);
      co_await test();
    });
  }

  sim::SimNetwork network_{world_};
  sim::SimKv etcd_{world_};
  std::array<sim::SimDisk, 3> disks_{sim::SimDisk(world_), sim::SimDisk(world_), sim::SimDisk(world_)};
  std::array<std::unique_ptr<Node>, 3> nodes_;
  Content table_ = noise(kPages * kPage, 1);
};

TEST_F(PeerCachesTest, AGroupThatMovesIsWarmAndStaysSoWithoutItsOldLeader) {
  run([&]() -> Task<> {
    co_await visit(0);
    EXPECT_LT((co_await visit(2)).uploaded, kCheap);
    nodes_[0] = nullptr;
    nodes_[1] = nullptr;
    EXPECT_LT((co_await visit(2)).uploaded, kCheap);
  });
}

TEST_F(PeerCachesTest, AWriteOfKnownAndUnknownPagesIsLentTheUnknown) {
  run([&]() -> Task<> {
    co_await visit(0);
    bucket_.objects().clear();
    std::vector<HostWrite> most;
    for (size_t page = 0; page < kPages; ++page) {
      const auto begin = table_.begin() + static_cast<ptrdiff_t>(page * kPage);
      if (page % 8 < 6) most.push_back(write_at(page * kPage, Content(begin, begin + kPage)));
    }
    co_await ship(*nodes_[2]->reducer, most);
    co_await sleep_for(5s);
    EXPECT_LT((co_await ship(*nodes_[2]->reducer, {write_at(0, table_)})).uploaded, kCheap);
  });
}

TEST_F(PeerCachesTest, APageWhoseEveryRowChangedIsLentByItsAddress) {
  run([&]() -> Task<> {
    co_await visit(0);
    for (size_t at = 0; at < table_.size() / 2; at += 64) ++table_[at];
    EXPECT_LT((co_await visit(2)).uploaded, table_.size() / 10);
  });
}

TEST_F(PeerCachesTest, WhatALenderLeavesOutIsBorrowedFromTheStore) {
  run([&]() -> Task<> {
    co_await ship(*nodes_[0]->reducer, {write_at(0, table_)});
    co_await sleep_for(5s);
    for (size_t flips = 0; flips < 100; ++flips) disks_[0].flip_bit();
    EXPECT_LT((co_await ship(*nodes_[2]->reducer, {write_at(0, table_)})).uploaded, kCheap);
  });
}

TEST_F(PeerCachesTest, ADeadLeadersSlicesComeFromTheNextNode) {
  run([&]() -> Task<> {
    for (int i = 0; i < 3; ++i) co_await visit(0);
    nodes_[0] = nullptr;
    EXPECT_LT((co_await visit(2)).uploaded, kCheap);
  });
}

TEST_F(PeerCachesTest, ADeadLeaderWasMirroredThoughItsMemoryHeldEverything) {
  run([&]() -> Task<> {
    for (int i = 0; i < 3; ++i) {
      co_await ship(*nodes_[0]->reducer, edit_table());
      co_await sleep_for(5s);
    }
    nodes_[0] = nullptr;
    EXPECT_LT((co_await visit(2)).uploaded, kCheap);
  });
}

TEST_F(PeerCachesTest, ACacheThatIsNeverRecalledIsNotMirrored) {
  run([&]() -> Task<> {
    co_await visit(0);
    EXPECT_LT(disks_[1].bytes_used(), kMiB);
  });
}

TEST_F(PeerCachesTest, NoSliceIsLentWhosePackIsCondemnedOrNotStoredYet) {
  run([&]() -> Task<> {
    const PackId first = (co_await visit(0)).packs[0].id;
    for (size_t at = 0; at < table_.size(); at += kPage) std::ranges::copy(noise(1000, at), &table_[at]);
    const Reduced unstored = co_await nodes_[0]->reducer->reduce(edit_table());
    co_await sleep_for(5s);
    EXPECT_FALSE((co_await visit(2)).leans_on.contains(unstored.packs[0].id));
    condemned_.insert(first);
    EXPECT_FALSE((co_await visit(1)).leans_on.contains(first));
  });
}

}  // namespace
}  // namespace varve
