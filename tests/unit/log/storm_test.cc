// What recovery may cost when there are many groups, and that it ends.
#include "log_cluster.h"

namespace varve {
namespace {

constexpr size_t kNodes = 6;

std::string group_name(size_t index) { return fmt::format("g{}", index); }

Task<> begin_with_groups(LogCluster& cluster, size_t groups) {
  co_await cluster.begin(kNodes);
  for (size_t index = 0; index < groups; ++index) co_await cluster.add_group(group_name(index));
  co_await sleep_for(1s);
}

size_t groups_on(LogCluster& cluster, const NodeName& node) {
  return std::ranges::count_if(cluster.etcd.snapshot().entries, [&](const auto& entry) {
    return entry.first.starts_with(kPlacementPrefix) &&
           decode<Placement>(entry.second.value).open.is_held_by(node);
  });
}

Task<> wait_until_no_group_is_on(LogCluster& cluster, NodeName node) {
  while (groups_on(cluster, node) > 0) co_await sleep_for(20ms);
}

// Of one method, by anyone, from now on.
std::shared_ptr<size_t> count_calls(LogCluster& cluster, std::string_view method) {
  const auto calls = std::make_shared<size_t>();
  cluster.network.tap([=](std::string_view message) {
    *calls += message.substr(0, 64).find(method) != std::string_view::npos ? 1 : 0;
  });
  return calls;
}

// Volumes of many groups on one host, which write nothing but wait for their leaders.
struct ManyVolumes {
  explicit ManyVolumes(LogCluster& cluster) : host(cluster) {}

  Task<> attach(std::string group) {
    const AttachRequest request{{}, "v", kGiB, {runtime().random()}};
    attachments.emplace_back(host.client, co_await host.client.call_leader(group, request, 10s));
  }

  Task<> write_to_all() {
    for (Attachment& one : attachments) one.append(make_record(RecordKind::kSynced));
    for (Attachment& one : attachments) co_await one.wait_until_saved(one.last_appended());
  }

  TestHost host;
  std::list<Attachment> attachments;
};

TEST(Storm, TheGroupsOfALostNodeShareTheirProbes) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await begin_with_groups(cluster, 600);
        const size_t lost = groups_on(cluster, "n6");
        const auto probes = count_calls(cluster, HealthRequest::kMethod);
        const Instant killed = now();
        cluster.kill("n6");
        co_await wait_until_no_group_is_on(cluster, "n6");
        EXPECT_LT(now() - killed, 300ms);
        EXPECT_LT(*probes, lost);  // Pings and all. Probes of its own would take each group five.
      },
      2);
}

TEST(Storm, FewEpochChangesAreUnderWayWhileEtcdIsSlow) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await begin_with_groups(cluster, 900);
        // A change is under way from its first opening of a copy until its swap, which takes two more trips.
        const auto opened = count_calls(cluster, "copy.open");
        const size_t lost = groups_on(cluster, "n6");
        cluster.etcd.faults().least = cluster.etcd.faults().most = 100ms;
        cluster.kill("n6");
        size_t most_under_way = 0;
        for (size_t left = lost; left > 0; co_await sleep_for(50ms)) {
          left = groups_on(cluster, "n6");
          most_under_way = std::max(most_under_way, *opened - (lost - left));
        }
        EXPECT_LE(most_under_way, 20 * (kNodes - 1));
        EXPECT_EQ(*opened, lost);
      },
      1);
}

TEST(Storm, GroupsThatCannotRecoverRetrySlowlyAndHoldUpNoOther) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        constexpr size_t kStuck = 150;
        co_await begin_with_groups(cluster, kStuck);
        // Their newest writes may be only on n2, and their splitter is gone.
        for (size_t index = 0; index < kStuck; ++index) {
          co_await cluster.admin.call_leader(group_name(index), MoveLogRequest{{}, {"n1", "n2"}}, 10s);
          co_await TestHost(cluster, "host", group_name(index)).attach();
        }
        cluster.kill("n2");
        cluster.kill("n1");
        co_await cluster.start("n1");
        co_await sleep_for(5s);
        const uint64_t reads = cluster.etcd.reads();
        co_await sleep_for(5s);
        EXPECT_LT((cluster.etcd.reads() - reads) / 5, 4 * kStuck);  // One try takes six.
        EXPECT_GE(groups_on(cluster, "n2"), kStuck);

        co_await cluster.admin.call_leader("g", MoveLogRequest{{}, {"n3", "n1"}}, 10s);
        TestHost host(cluster);
        co_await host.attach();
        host.keep_writing();
        cluster.kill("n3");
        co_await sleep_for(2s);
        co_await host.stop();
        EXPECT_LT(host.longest_wait, 250ms);

        co_await cluster.start("n2");
        co_await with_timeout(5s, "recovering", parallel_for(kStuck, kStuck, [&](size_t index) -> Task<> {
                                co_await cluster.status(group_name(index));
                              }));
      },
      1);
}

TEST(Storm, AHostWithManyGroupsAsksLittleWhileNoneHasALeader) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        constexpr size_t kGroups = 200;
        co_await begin_with_groups(cluster, kGroups);
        ManyVolumes volumes(cluster);
        for (size_t index = 0; index < kGroups; ++index) {
          co_await cluster.admin.call_leader(group_name(index), MoveLogRequest{{}, {"n6", "n5"}}, 10s);
          co_await volumes.attach(group_name(index));
        }
        const auto questions = count_calls(cluster, LocateRequest::kMethod);
        cluster.etcd.faults().down = true;
        cluster.kill("n6");
        co_await sleep_for(10s);
        EXPECT_LT(*questions / 10, 3 * kGroups);  // Each second.
        cluster.etcd.faults().down = false;
        co_await with_timeout(10s, "recovering", volumes.write_to_all());
      },
      1);
}

TEST(Storm, NoLogMovesWhileAllNodesAreSlowAndADeadOneIsStillReplaced) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await begin_with_groups(cluster, 30);
    const auto opened = count_calls(cluster, "copy.open");
    cluster.network.set_latency(300ms, 400ms);
    co_await sleep_for(15s);
    EXPECT_EQ(*opened, 0);
    cluster.machine("n6").process.pause();
    co_await with_timeout(20s, "replacing n6", wait_until_no_group_is_on(cluster, "n6"));
  });
}

TEST(Storm, AHostThatStallsDoesNotBlameItsLeader) {
  simulate([](LogCluster& cluster) -> Task<> {
    sim::Process& host = cluster.world.add_process("host");
    const Location at{.group = {.name = "g"}, .leader = "n1:1", .copies = {"n1:1", "n2:1"}};
    size_t stalls = 0;
    size_t complaints = 0;
    Scope stalling;
    std::vector<std::unique_ptr<Network>> links;
    std::list<RpcServer> servers;
    for (const Address& node : at.copies) {
      RpcServer& server = servers.emplace_back();
      server.handle<LocateRequest>(kEveryone, [&](Identity, LocateRequest request) -> Task<Location> {
        complaints += request.unreachable.empty() ? 0 : 1;
        if (node != at.leader) co_return at;
        co_await sleep_for(10ms);
        stalling.spawn([&]() -> Task<> {
          ++stalls;
          host.pause();
          co_await sleep_for(900ms);
          host.resume();
        });
        co_await sleep_for(700ms);  // As a real loop may, the host then sees its timer before the answer.
        co_return at;
      });
      server.start(
          links.emplace_back(cluster.network.attach({Role::kNode, node.substr(0, 2)}))->listen(node));
    }
    Scope searching;
    host.enter([&] {
      searching.spawn([&]() -> Task<> {
        const auto link = cluster.network.attach({Role::kHost, "host"});
        RpcClient rpc(*link);
        co_await ClusterClient(rpc, at.copies).await_successor(at);
      });
    });
    while (stalls < 10) co_await sleep_for(100ms);
    EXPECT_EQ(complaints, 0);
  });
}

// The nodes never get their speed back, so only what they leave undone can end it.
TEST(Storm, NodesWithSlowProcessorsRecoverFromALossWithFewWastedChanges) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        constexpr size_t kGroups = 300;
        co_await begin_with_groups(cluster, kGroups);
        std::list<ManyVolumes> hosts;
        for (size_t index = 0; index < kGroups; ++index) {
          if (index % 50 == 0) hosts.emplace_back(cluster);
          co_await hosts.back().attach(group_name(index));
        }
        for (size_t node = 1; node <= kNodes; ++node)
          cluster.machine(fmt::format("n{}", node)).process.set_step_time(800us);
        co_await sleep_for(2s);
        const size_t lost = groups_on(cluster, "n6");
        const auto opened = count_calls(cluster, "copy.open");
        cluster.kill("n6");
        for (ManyVolumes& host : hosts) co_await with_timeout(30s, "recovering", host.write_to_all());
        co_await sleep_for(5s);
        EXPECT_LE(*opened, lost + (lost / 10));
      },
      1);
}

}  // namespace
}  // namespace varve
