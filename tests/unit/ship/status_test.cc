// What a survey says when only some of its questions are answered.
#include <gmock/gmock.h>

#include "node/admin/host_report.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

using testing::ElementsAre;

std::vector<std::string> facts(const ClusterReport& report) {
  std::vector<std::string> all;
  for (const Concern& concern : report.attention()) all.push_back(concern.fact());
  return all;
}

// A cluster of one node, which is well, and takes ten seconds over the request `Late`.
template <class Late>
Task<std::vector<std::string>> facts_if_late(Site& site) {
  const auto network = site.network.attach({Role::kNode, "slow"});
  RpcServer server;
  const auto answer = [&]<class Request>(Request, typename Request::Reply reply) {
    server.handle<Request>(kEveryone, [reply](Identity, Request) -> Task<typename Request::Reply> {
      if (std::is_same_v<Request, Late>) co_await sleep_for(10s);
      co_return reply;
    });
  };
  answer(InventoryRequest{}, {.nodes = {{"slow", "slow:1"}}, .etcd_answered = true});
  answer(HealthRequest{}, {.name = "slow"});
  answer(ShipCountersRequest{}, {});
  answer(StoreNewsRequest{}, {});
  answer(FirstSeenRequest{}, {});
  answer(DrillsRequest{}, {});
  answer(CollectorStatusRequest{}, {});
  answer(SilentEtcdMembersRequest{}, {});
  answer(ListHostsRequest{}, {});
  server.start(network->listen("slow:1"));
  ClusterClient client(site.admin.rpc(), {"slow:1"});
  const ClusterReport report = co_await survey(client, {});
  server.stop();
  co_return facts(report);
}

TEST(Status, NoLateAnswerPassesForGoodNews) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    const auto about = [](const std::string& subject) {
      return ElementsAre(testing::StartsWith("No news of " + subject + " came in time"));
    };
    EXPECT_THAT(co_await facts_if_late<Done>(site), testing::IsEmpty());
    EXPECT_THAT(co_await facts_if_late<StoreNewsRequest>(site), about("slow"));
    EXPECT_THAT(co_await facts_if_late<ShipCountersRequest>(site), about("slow"));
    EXPECT_THAT(co_await facts_if_late<DrillsRequest>(site), about("drills and collection"));
    EXPECT_THAT(co_await facts_if_late<CollectorStatusRequest>(site), about("drills and collection"));
    EXPECT_THAT(co_await facts_if_late<SilentEtcdMembersRequest>(site), about("etcd"));
    EXPECT_THAT(co_await facts_if_late<ListHostsRequest>(site), about("the enrolled hosts"));
  });
}

TEST(Status, NamesANodeThatCannotReachEtcdWhicheverNodeIsAsked) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const LogStatus log = co_await site.admin.call_leader("g", LogStatusRequest{}, kPatience);
    const auto spare = std::ranges::find_if(
        site.machines, [&](const auto& entry) { return std::ranges::count(log.copies, entry.first) == 0; });
    site.kv.cut(spare->first);
    co_await sleep_for(40s);
    for (const auto& [name, machine] : site.machines) {
      ClusterClient client(site.admin.rpc(), {name + ":1"});
      const ClusterReport report = co_await survey(client, {});
      EXPECT_TRUE(report.etcd_answered);
      EXPECT_TRUE(report.groups.at(0).ships());
      EXPECT_THAT(facts(report), testing::Contains("etcd works, but " + spare->first +
                                                   " cannot reach it, and so cannot lead."));
    }
    site.kv.faults().down = true;
    co_await sleep_for(40s);
    const ClusterReport outage = co_await survey(site.admin, {});
    EXPECT_TRUE(outage.groups.at(0).has(Cause::kEtcdDown));
    EXPECT_EQ(std::ranges::count(outage.symptoms, Cause::kNodeWithoutEtcd, &Symptom::cause), 0);
  });
}

TEST(Status, AHostIsNeverLastHeardEarlierThanItWas) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    const Timestamp started = runtime().wall_time();
    co_await site.create("g");
    co_await sleep_for(1min);
    co_await site.write("g", 0, "x");
    const LogStatus log = co_await site.admin.call_leader("g", LogStatusRequest{}, kPatience);
    const std::string host = log.state.volumes.begin()->second.host;
    const std::vector<EnrolledHost> enrolled = {{.record = {host, started, {.volumes = {{"g/v", ""}}}}}};
    EXPECT_GT(report_hosts(enrolled, co_await survey(site.admin, {})).at(0).last_heard, started + 1min);
    for (const NodeName& node : log.copies) site.kill(node);
    EXPECT_FALSE(report_hosts(enrolled, co_await survey(site.admin, {})).at(0).last_heard);
  });
}

}  // namespace
}  // namespace varve::rig
