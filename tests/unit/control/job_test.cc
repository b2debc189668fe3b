// A job acts once, or not at all, and says which, whatever happens to its caller, its node and etcd.
#include "../splitter/rollback_rig.h"
#include "clients/net/delegation.h"
#include "node/control/client.h"

namespace varve::control {
namespace {

using splitter::Estate;
using splitter::Images;
using splitter::TwoHosts;

// Two hosts that have been written since the bookmark `good`.
struct Scene {
  explicit Scene(Estate& in) : estate(in) {}

  Task<> begin() {
    co_await hosts.protect();
    co_await hosts.scribble();
    good = hosts.primaries();
    co_await client.act(CreateBookmark{.group = "g", .name = "good", .token = 1});
    co_await hosts.scribble();
    bad = hosts.primaries();
    basis = (co_await client.plan(op)).basis;
  }

  Task<JobRecord> start() { return client.act(op, basis); }

  Task<JobRecord> ended() {
    while (true) {
      const JobRecord job = co_await estate.admin.call_any(GetJobRequest{op.ticket.id, true}, 5min);
      if (job.phase != JobPhase::kRunning) co_return job;
    }
  }

  Task<std::vector<Bookmark>> pinned() {
    auto bookmarks = co_await estate.admin.call_leader("g", ListBookmarksRequest{}, 1min);
    std::erase_if(bookmarks, [](const Bookmark& bookmark) { return !bookmark.pinned; });
    co_return bookmarks;
  }

  Task<> expect_rolled_back(JobRecord job) {
    EXPECT_EQ(job.phase, JobPhase::kSucceeded) << job.message;
    co_await hosts.until_served();
    EXPECT_TRUE(hosts.primaries() == good);
    const std::vector<Bookmark> pins = co_await pinned();
    const auto undo = std::ranges::find(pins, job.rollback->undo, &Bookmark::name);
    EXPECT_TRUE(undo != pins.end() && co_await hosts.history_at(undo->time) == bad);

    // Nothing that is left of it rolls back again.
    co_await hosts.scribble();
    const Images later = hosts.primaries();
    co_await sleep_for(65s);
    EXPECT_TRUE(hosts.primaries() == later);
    EXPECT_EQ((co_await estate.state()).last_rollback, job.rollback->decision.token);
  }

  Task<> expect_untouched() {
    co_await sleep_for(65s);
    co_await hosts.until_served();
    EXPECT_TRUE(hosts.primaries() == bad);
    EXPECT_EQ((co_await estate.state()).last_rollback, 0);
    EXPECT_THAT(co_await pinned(), testing::IsEmpty());
  }

  // Returns at the first message that has this text, or up to `spread` later.
  Task<> until_sent(std::string text, Duration spread) {
    const Promise<> seen;
    estate.network.tap([seen, text](std::string_view message) {
      if (message.find(text) != std::string_view::npos) seen.set();
    });
    co_await seen.get();
    estate.network.tap([](std::string_view) {});
    co_await sleep_for(estate.world.between(0s, spread));
  }

  // The steps of a rollback, from its first promise to its decision.
  Task<> until_some_step() {
    static const std::array<std::string_view, 4> kSteps = {
        OrderRequest::kMethod, CreateBookmarkRequest::kMethod, "log.begin_rollback", "log.rolled_back"};
    return until_sent(std::string(kSteps.at(estate.world.below(kSteps.size()))),
                      estate.world.chance(0.5) ? 0ms : 10ms);
  }

  Estate& estate;
  TwoHosts hosts{estate};
  Client client{estate.admin, [](const std::string&) {}};
  RollBackGroup op{.group = "g", .at = "good", .ticket = {.id = 7}};
  RollbackBasis basis;
  Images good;
  Images bad;
};

void with_scene(const std::function<Task<>(Scene&)>& body, uint64_t seeds = 2) {
  const auto run = [&](Estate& estate) -> Task<> {
    Scene scene(estate);
    co_await scene.begin();
    co_await body(scene);
  };
  splitter::simulate(run, {}, seeds);
}

// Starts the job, and returns its node once it has reached some step.
Task<NodeName> start_until_some_step(Scene& scene) {
  const Promise<> reached;
  Scope watching;
  watching.spawn(deliver(scene.until_some_step(), reached));
  const NodeName node = (co_await scene.start()).node;
  co_await reached.get();
  co_return node;
}

TEST(Job, ARepeatedRequestActsOnce) {
  with_scene([](Scene& scene) -> Task<> {
    co_await parallel_for(3, 3, [&](size_t node) -> Task<> {
      ClusterClient cluster(scene.estate.admin_rpc, {Estate::seeds().at(node)});
      co_await Client(cluster, {}).act(scene.op, scene.basis);
    });
    const JobRecord job = co_await scene.ended();
    EXPECT_EQ((co_await scene.start()).phase, JobPhase::kSucceeded);
    co_await scene.expect_rolled_back(job);
    EXPECT_EQ((co_await scene.pinned()).size(), 1);

    scene.op.ticket.fingerprint = 1;
    EXPECT_EQ(co_await failure_of(scene.start()), ErrorCode::kExists);
  });
}

TEST(Job, APlanServesForOneRollback) {
  with_scene([](Scene& scene) -> Task<> {
    co_await scene.start();
    const JobRecord first = co_await scene.ended();
    ++scene.op.ticket.id;
    co_await scene.start();
    EXPECT_THAT((co_await scene.ended()).message, testing::HasSubstr("another rollback"));
    co_await scene.expect_rolled_back(first);
  });
}

TEST(Job, ARequestThatWasHeldUpStartsNothing) {
  with_scene([](Scene& scene) -> Task<> {
    scene.op.ticket.issued = co_await scene.estate.admin.call_any(ClusterTimeRequest{}, 1min);
    co_await sleep_for(2min);
    EXPECT_EQ(co_await failure_of(scene.client.act_as_it_is(scene.op, scene.basis)), ErrorCode::kFailed);
    co_await scene.expect_untouched();
  });
}

TEST(Job, GoesOnWhenItsNodeDiesAtAnyStep) {
  with_scene(
      [](Scene& scene) -> Task<> {
        const NodeName node = co_await start_until_some_step(scene);
        scene.estate.machines.at(node).node.reset();
        const JobRecord job = co_await scene.ended();
        co_await scene.expect_rolled_back(job);
        EXPECT_EQ((co_await scene.pinned()).size(), 1);
      },
      8);
}

// Its node goes on giving orders beside the one that has taken over.
TEST(Job, ActsOnceWhenItsNodeLosesEtcdAtAnyStep) {
  with_scene(
      [](Scene& scene) -> Task<> {
        scene.estate.etcd.cut(co_await start_until_some_step(scene));
        co_await sleep_for(scene.estate.world.between(1s, 40s));
        scene.estate.etcd.heal();
        const JobRecord job = co_await scene.ended();
        co_await (job.phase == JobPhase::kFailed ? scene.expect_untouched() : scene.expect_rolled_back(job));
      },
      8);
}

TEST(Job, IsCancelledWholeOrNotAtAll) {
  with_scene(
      [](Scene& scene) -> Task<> {
        co_await start_until_some_step(scene);
        const bool is_refused =
            (co_await failure_of(scene.estate.admin.call_any(CancelJobRequest{7}, 1min))).has_value();
        const JobRecord job = co_await scene.ended();
        if (is_refused) co_return co_await scene.expect_rolled_back(job);
        EXPECT_EQ(job.phase, JobPhase::kCancelled);
        co_await scene.expect_untouched();
      },
      8);
}

TEST(Job, WaitsForASplitterThatIsSilentAfterTheDecision) {
  with_scene([](Scene& scene) -> Task<> {
    scene.hosts.other.primary->slowest = 1s;
    co_await scene.start();
    while (!(co_await scene.estate.state()).is_rolling_back()) co_await sleep_for(1ms);
    scene.hosts.other.kill();
    co_await sleep_for(40s);
    const JobRecord held_up = co_await scene.estate.admin.call_any(GetJobRequest{7}, 1min);
    EXPECT_EQ(held_up.phase, JobPhase::kRunning);
    EXPECT_THAT(held_up.message, testing::HasSubstr("had begun"));
    scene.hosts.other.primary->slowest = 1ms;
    co_await scene.hosts.other.start();
    co_await scene.expect_rolled_back(co_await scene.ended());
  });
}

TEST(Job, IsGivenUpIfNoNodeRanItForLong) {
  with_scene(
      [](Scene& scene) -> Task<> {
        co_await scene.start();
        for (auto& [name, machine] : scene.estate.machines) machine.node.reset();
        co_await sleep_for(11min);
        for (auto& [name, machine] : scene.estate.machines) co_await scene.estate.start_node(name);
        EXPECT_THAT((co_await scene.ended()).message, testing::HasSubstr("given up"));
        co_await scene.expect_untouched();
      },
      1);
}

TEST(Job, AShrinkGoesOnWhenItsNodeDies) {
  with_scene([](Scene& scene) -> Task<> {
    const ShrinkVolume op{"g", "v", 64 * kKiB, scene.op.ticket};
    const Plan<ShrinkVolume> plan = co_await scene.client.plan(op);
    EXPECT_EQ(plan.losses.size(), 1);
    const NodeName node = (co_await scene.client.act(op, plan.basis)).node;
    scene.estate.machines.at(node).node.reset();
    EXPECT_EQ((co_await scene.ended()).phase, JobPhase::kSucceeded);
    EXPECT_TRUE(scene.hosts.one.primary->content() == scene.bad.at("v").slice(0, op.size));
  });
}

TEST(Job, TheOrderOfAShrinkThatWasTakenOverCutsNothing) {
  with_scene([](Scene& scene) -> Task<> {
    Estate& estate = scene.estate;
    const uint64_t size = scene.bad.at("v").size();
    const ShrinkVolume op{"g", "v", 64 * kKiB, scene.op.ticket};
    const Order late{.kind = OrderKind::kResize, .size = op.size, .token = 5};
    co_await estate.order({.kind = OrderKind::kSettle, .token = late.token});
    co_await scene.client.act(op, (co_await scene.client.plan(op)).basis);
    EXPECT_EQ((co_await scene.ended()).phase, JobPhase::kSucceeded);
    co_await scene.client.act(GrowVolume{"g", "v", size});
    EXPECT_EQ(co_await failure_of(estate.order(late)), ErrorCode::kFenced);

    co_await estate.order({.kind = OrderKind::kSettle, .token = late.token});
    co_await scene.client.act(GrowVolume{"g", "v", 2 * size});
    EXPECT_EQ(co_await failure_of(estate.order(late)), ErrorCode::kFenced);
    EXPECT_EQ(scene.hosts.one.primary->content().size(), 2 * size);
  });
}

TEST(Delegation, OnlyANodeActsForOthersAndThenHasOnlyTheirRights) {
  splitter::simulate(
      [](Estate& estate) -> Task<> {
        const auto try_as = [&](Role peer, Role user) -> Task<std::optional<ErrorCode>> {
          const auto network = estate.network.attach({peer, "peer"});
          DelegatedNetwork delegated(*network, {user, "user"});
          RpcClient rpc(delegated);
          co_return co_await failure_of(rpc.call("n1:1", ReadAuditRequest{}, 10s));
        };
        EXPECT_EQ(co_await try_as(Role::kNode, Role::kAdmin), std::nullopt);
        EXPECT_EQ(co_await try_as(Role::kNode, Role::kViewer), ErrorCode::kDenied);
        EXPECT_EQ(co_await try_as(Role::kViewer, Role::kAdmin), ErrorCode::kUnavailable);
      },
      {}, 1);
}

}  // namespace
}  // namespace varve::control
