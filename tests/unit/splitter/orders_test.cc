#include "estate.h"
#include "protocol/frozen_bookmark.h"

namespace varve::splitter {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

Order resize_to(uint64_t size) { return {.kind = OrderKind::kResize, .size = size}; }

TEST(Resize, KeepsEarlierPointsInTheirOldShape) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    std::map<Timestamp, Bytes> points;
    for (const uint64_t size : {kMiB + 1, 3 * kMiB, kMiB / 2}) {
      co_await host.scribble(30);
      const Timestamp time = co_await Estate::moment();
      points[time] = host.primary->content();
      co_await estate.order(resize_to(size));
      EXPECT_EQ(host.volume().size(), size);
    }
    host.volume().on_connect();
    EXPECT_EQ(co_await failure_of(estate.order(resize_to(1))), ErrorCode::kFailed);
    co_await host.expect_mirrored();
    for (const auto& [time, content] : points) EXPECT_TRUE(co_await estate.restore(time) == content);
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

TEST(Resize, IsWholeOrUndoneAfterAPowerCutAtAnyStep) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    for (Duration life = 0ms; life < 10ms; life += 400us) {
      co_await host.scribble(5);
      OrderStatus status;
      const Order order = resize_to(kMiB + estate.world.below(kMiB));
      co_await race(dynamic_cast<Volume&>(host.volume()).carry_out(order, status), sleep_for(life));
      host.power_cut();
      co_await host.start();
      co_await host.expect_mirrored();
    }
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

TEST(Resize, NoPointLacksWhatTheAddedRoomHoldsAfterACrashAtAnyStep) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, 64 * kKiB);
    co_await host.protect();
    for (Duration life = 0ms; life < 20ms; life += 500us) {
      const uint64_t before = host.primary->size();
      const Bytes data = estate.noise(100);
      host.primary->grown_to = before + (16 * kKiB);
      host.primary->tamper(make_write(before + (9 * kKiB), data), sim::SimPrimary::Trace::kNone);
      OrderStatus status;
      const Order order = resize_to(host.primary->grown_to);
      co_await race(dynamic_cast<Volume&>(host.volume()).carry_out(order, status), sleep_for(life));
      estate.world.chance(0.5) ? host.kill() : host.power_cut();
      const Timestamp down = co_await Estate::moment();
      if (co_await failure_of(estate.restore(down)) != ErrorCode::kInGap) {
        const Bytes image = co_await estate.restore(down);
        EXPECT_TRUE(image.size() == before || image.slice(before + (9 * kKiB), data.size()) == data);
      }
      co_await host.start();
      co_await estate.order(order);
      EXPECT_TRUE(host.primary->peek({before + (9 * kKiB), data.size()}) == data);
      co_await host.expect_mirrored();
    }
  });
}

TEST(Resize, ThatFailsLeavesTheNextStartItsChecks) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    host.primary->failing_edits = true;
    EXPECT_TRUE(co_await failure_of(estate.order({.kind = OrderKind::kResize, .size = 2 * kSize})));
    host.primary->failing_edits = false;
    co_await host.expect_mirrored();
    co_await host.volume().write(300 * kKiB, estate.noise(4 * kKiB));
    host.kill();
    host.primary->tamper(make_write(300 * kKiB, estate.noise(4 * kKiB)));
    const Bytes repaired = host.primary->content();
    co_await host.start();
    EXPECT_TRUE(host.primary->content() == repaired);
  });
}

TEST(Verify, FindsOnlyRealDifferencesWhileTheHostWritesAndRepairsThem) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(50);
    Scope writing;
    writing.spawn(host.scribble(200));
    EXPECT_EQ((co_await estate.order({.kind = OrderKind::kVerify})).bytes, 0);
    co_await writing.join();

    co_await host.volume().zero(kMiB, 64 * kKiB, false);
    co_await host.volume().write(0, estate.noise(8 * kKiB));
    host.primary->tamper(make_write(kMiB + 5, estate.noise(4000)));
    host.primary->tamper(make_zero(4 * kKiB, 4 * kKiB));
    for (const OrderKind kind : {OrderKind::kVerify, OrderKind::kRepair}) {
      EXPECT_THAT((co_await estate.order({.kind = kind})).ranges,
                  ElementsAre(Range{4 * kKiB, 4 * kKiB}, Range{kMiB, 4 * kKiB}));
    }
    EXPECT_EQ((co_await estate.order({.kind = OrderKind::kVerify})).bytes, 0);
    co_await host.expect_mirrored();
  });
}

TEST(Recopy, OpensNoGapEvenIfACrashCutsItShort) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary->tamper(make_write(0, estate.noise(kSize)));
    host.options.copy_rate = 100 * kKiB;
    co_await host.protect();
    const Order order{.kind = OrderKind::kRecopy, .ranges = {{5, kMiB}, {kMiB + 9, kGiB}}};
    co_await race(deliver(estate.order(order), Promise<OrderStatus>()), sleep_for(15s));
    host.power_cut();
    co_await host.start();
    const uint64_t before = (co_await estate.state()).bytes;
    co_await estate.order(order);
    EXPECT_EQ((co_await estate.state()).bytes - before, kSize - 9);
    Scope writing;
    writing.spawn(host.scribble(200));
    co_await estate.order(order);
    co_await writing.join();
    co_await host.expect_mirrored();
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

TEST(Recopy, IsRefusedAtOnceWhileTheSplitterIsStopped) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.stop();
    const Order order{.kind = OrderKind::kRecopy, .ranges = {{0, kKiB}}};
    EXPECT_EQ(co_await failure_of(with_timeout(1s, "", estate.order(order))), ErrorCode::kFailed);
  });
}

// It would take its own answer for that of a rival, and stop serving.
TEST(Orders, DoNotReachASplitterThatHasNotAttached) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    host.kill();
    estate.machines.clear();
    for (const char* name : {"n1", "n2", "n3"}) co_await estate.start_node(name);
    EXPECT_EQ((co_await estate.state()).volumes.begin()->second.session, Session{});
    const auto network = estate.network.attach({Role::kHost, "host"});
    RpcClient rpc(*network);
    const Location at = co_await estate.admin.locate("g", 10s);
    const PollOrdersRequest poll{.group = at.group.id, .volume = "v"};
    EXPECT_EQ(co_await failure_of(rpc.call(at.leader, poll, 10s)), ErrorCode::kFenced);
  });
}

class Freeze : public testing::Test {
 protected:
  Task<> protect(TestHost& host) {
    ran_.clear();
    host.options.hooks["g"] = {"freeze", "thaw", 5s};
    host.options.shell = [this](ShellCommand command) -> Task<> {
      ran_.push_back(command.text);
      const auto& work = command.text == "freeze" ? on_freeze_ : on_thaw_;
      if (work) co_await race(work(), command.kill.get());
      if (!command.kill.settled()) co_return;
      co_await sleep_for(time_to_die_);
      throw Error(ErrorCode::kFailed, "it was killed");
    };
    return host.protect();
  }

  std::vector<std::string> ran_;
  Duration time_to_die_{};
  std::function<Task<>()> on_freeze_;
  std::function<Task<>()> on_thaw_;
};

TEST_F(Freeze, TheBookmarkHoldsWhatTheFreezeWrote) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    on_freeze_ = [&] { return host.scribble(20); };
    co_await protect(host);
    const Bookmark made = co_await create_frozen_bookmark(estate.admin, "g", {.name = "b", .pinned = true});
    EXPECT_THAT(ran_, ElementsAre("freeze", "thaw"));
    EXPECT_TRUE(made.pinned);
    EXPECT_TRUE(co_await estate.restore(made.time) == host.primary->content());
  });
}

TEST_F(Freeze, ThereIsNoBookmarkUntilTheHostsHaveStayedFrozen) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    Bytes while_frozen;
    on_thaw_ = [&]() -> Task<> {
      EXPECT_THAT(co_await estate.admin.call_leader("g", ListBookmarksRequest{}, 10s), IsEmpty());
      while_frozen = host.primary->content();
      co_await host.scribble(20);
    };
    co_await protect(host);
    const Bookmark made = co_await create_frozen_bookmark(estate.admin, "g", {.name = "b"});
    EXPECT_TRUE(co_await estate.restore(made.time) == while_frozen);
    EXPECT_FALSE(host.primary->content() == while_frozen);
  });
}

TEST_F(Freeze, AScheduleMakesOneBookmarkInEachPeriodThroughAFailover) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await protect(host);
    co_await estate.set_policy({.bookmark_every = 1min, .bookmark_freezes = true});
    co_await sleep_for(90s);
    const LogStatus log = co_await estate.admin.call_leader("g", LogStatusRequest{}, 10s);
    estate.machines.at(log.leader).node.reset();
    co_await sleep_for(60s);
    EXPECT_THAT(
        co_await estate.admin.call_leader("g", ListBookmarksRequest{}, 10s),
        ElementsAre(Field(&Bookmark::name, "auto-20300101T010000Z"), Field(&Bookmark::scheduled, true),
                    Field(&Bookmark::name, "auto-20300101T010200Z")));
    EXPECT_EQ(ran_.size(), 6);
  });
}

TEST_F(Freeze, NoHostStaysFrozenWhileANewLeaderWaitsForTheStore) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    Instant frozen_at;
    Instant thawed_at;
    on_freeze_ = [&]() -> Task<> {
      frozen_at = now();
      co_return;
    };
    on_thaw_ = [&]() -> Task<> {
      thawed_at = now();
      co_return;
    };
    co_await protect(host);
    estate.store.faults().down = true;
    co_await host.scribble(5);
    const LogStatus log = co_await estate.admin.call_leader("g", LogStatusRequest{}, 10s);
    estate.machines.at(log.leader).node.reset();
    co_await host.scribble(5);
    const Bookmark made = co_await create_frozen_bookmark(estate.admin, "g", {.name = "b"});
    EXPECT_THAT(ran_, ElementsAre("freeze", "thaw"));
    EXPECT_LT(thawed_at - frozen_at, 400ms);
    estate.store.faults().down = false;
    EXPECT_TRUE(co_await estate.restore(made.time) == host.primary->content());
  });
}

TEST_F(Freeze, AFreezeThatHangsIsThawedAndLeavesNoBookmark) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    on_freeze_ = [] { return sleep_for(1h); };
    co_await protect(host);
    EXPECT_EQ(co_await failure_of(create_frozen_bookmark(estate.admin, "g", {.name = "b"})),
              ErrorCode::kFailed);
    EXPECT_THAT(ran_, ElementsAre("freeze", "thaw"));
    EXPECT_THAT(co_await estate.admin.call_leader("g", ListBookmarksRequest{}, 10s), IsEmpty());
  });
}

TEST_F(Freeze, AHostThatIsBeingReplacedIsWaitedForAndFrozen) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    TestHost other(estate, kSize, "other");
    other.volume_name = "w";
    co_await protect(host);
    co_await protect(other);
    co_await other.stop_for_successor();
    other.kill();
    Scope successor;
    successor.spawn([&]() -> Task<> {
      co_await sleep_for(1s);
      co_await other.start();
    });
    co_await create_frozen_bookmark(estate.admin, "g", {.name = "b"});
    EXPECT_THAT(ran_, ElementsAre("freeze", "freeze", "thaw", "thaw"));
  });
}

TEST_F(Freeze, AHostWhoseSplitterHasStoppedLeavesNoBookmark) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    TestHost other(estate, kSize, "other");
    other.volume_name = "w";
    on_freeze_ = nullptr;
    co_await protect(host);
    co_await protect(other);
    co_await other.stop();
    EXPECT_EQ(co_await failure_of(create_frozen_bookmark(estate.admin, "g", {.name = "early"})),
              ErrorCode::kFailed);
    EXPECT_THAT(ran_, IsEmpty());
    co_await other.start();
    co_await create_frozen_bookmark(estate.admin, "g", {.name = "b"});
    EXPECT_THAT(ran_, ElementsAre("freeze", "freeze", "thaw", "thaw"));
    EXPECT_THAT(co_await estate.admin.call_leader("g", ListBookmarksRequest{}, 10s),
                ElementsAre(Field(&Bookmark::name, "b")));
  });
}

TEST_F(Freeze, AHostThatJoinsWhileTheOthersFreezeLeavesNoBookmark) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    TestHost other(estate, kSize, "other");
    other.volume_name = "w";
    co_await protect(host);
    on_freeze_ = [&] { return other.protect(); };
    EXPECT_EQ(co_await failure_of(create_frozen_bookmark(estate.admin, "g", {.name = "b"})),
              ErrorCode::kFailed);
    EXPECT_THAT(ran_, ElementsAre("freeze", "thaw"));
    EXPECT_THAT(co_await estate.admin.call_leader("g", ListBookmarksRequest{}, 10s), IsEmpty());
  });
}

TEST_F(Freeze, NoHostIsFrozenWhileAnotherIsDead) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await protect(host);
    const auto links = estate.network.attach({Role::kHost, "dead"});
    RpcClient rpc(*links);
    ClusterClient dead(rpc, Estate::seeds());
    co_await dead.call_leader("g", AttachRequest{.volume = "w", .size = kMiB, .session = {1}}, 10s);
    EXPECT_EQ(co_await failure_of(create_frozen_bookmark(estate.admin, "g", {.name = "b"})),
              ErrorCode::kUnavailable);
    EXPECT_THAT(ran_, IsEmpty());
  });
}

TEST_F(Freeze, ThawRunsWhenTheCallerVanishesAndAfterACrash) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await protect(host);
    co_await estate.order({.kind = OrderKind::kFreeze, .token = 1});
    co_await sleep_for(6s);
    EXPECT_THAT(ran_, ElementsAre("freeze", "thaw"));
    EXPECT_EQ(co_await failure_of(estate.order({.kind = OrderKind::kThaw, .token = 1})), ErrorCode::kFailed);
    co_await estate.order({.kind = OrderKind::kFreeze, .token = 2});
    host.kill();
    co_await host.start();
    EXPECT_THAT(ran_, ElementsAre("freeze", "thaw", "freeze", "thaw"));
  });
}

TEST_F(Freeze, ThawWaitsUntilAKilledFreezeHasEnded) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    on_freeze_ = [] { return sleep_for(1h); };
    time_to_die_ = 1min;
    co_await protect(host);
    EXPECT_EQ(co_await failure_of(create_frozen_bookmark(estate.admin, "g", {.name = "b"})),
              ErrorCode::kFailed);
    EXPECT_THAT(ran_, ElementsAre("freeze"));
    co_await sleep_for(1min);
    EXPECT_THAT(ran_, ElementsAre("freeze", "thaw"));
  });
}

TEST_F(Freeze, ThawRunsAgainUntilItWorks) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    on_thaw_ = [&]() -> Task<> {
      if (ran_.size() == 2) throw Error(ErrorCode::kFailed, "not yet");
      if (ran_.size() == 3) co_await sleep_for(1h);
    };
    co_await protect(host);
    EXPECT_EQ(co_await failure_of(create_frozen_bookmark(estate.admin, "g", {.name = "b"})),
              ErrorCode::kFailed);
    co_await sleep_for(10min);
    EXPECT_THAT(ran_, ElementsAre("freeze", "thaw", "thaw", "thaw"));
  });
}

TEST_F(Freeze, AThawThatWritesOutlastsAStartAndAStall) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    size_t thawed = 0;
    on_thaw_ = [&]() -> Task<> {
      co_await host.volume().wait_until_started();
      co_await host.scribble(1);
      ++thawed;
    };
    co_await protect(host);
    co_await estate.order({.kind = OrderKind::kFreeze, .token = 1});
    host.kill();
    co_await with_timeout(4s, "the start", host.start());
    co_await estate.order({.kind = OrderKind::kFreeze, .token = 2});
    host.cut_off();
    co_await sleep_for(1min);
    estate.network.heal();
    co_await sleep_for(1min);
    EXPECT_EQ(thawed, 2);
    EXPECT_THAT(ran_, ElementsAre("freeze", "thaw", "freeze", "thaw"));
  });
}

}  // namespace
}  // namespace varve::splitter
