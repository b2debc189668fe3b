// What one group or one node cannot or need not ship must not use up the journals of the others.
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

// Writes at about 1 MB/s, and returns the longest wait.
Task<Duration> write_steadily(Site& site, std::string group, Duration period) {
  Duration longest{};
  for (const Instant end = now() + period; now() < end; co_await sleep_for(60ms)) {
    const Instant began = now();
    co_await site.write(group, 0, noise(64 * kKiB, runtime().random()));
    longest = std::max(longest, now() - began);
  }
  co_return longest;
}

TEST(JournalRoom, IdleGroupsDoNotHoldIt) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    const std::vector<std::string> idle = {"idle1", "idle2", "idle3"};
    co_await site.create("busy");
    for (const std::string& group : idle) co_await site.create(group);
    co_await sleep_for(15min);
    Scope checking;
    checking.spawn(repeat("checking", 200ms, [&]() -> Task<> {
      for (const std::string& group : idle)
        co_await site.save(group, make_record(RecordKind::kChecked, encode(Checked{})));
    }));
    EXPECT_LT(co_await write_steadily(site, "busy", 1min), 500ms);
  });
}

TEST(JournalRoom, ALeaderThatAloneLacksTheStoreHandsItsGroupOver) {
  for (const bool follower_too : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.watch_the_store();
      co_await site.create("g");
      co_await site.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, kPatience);
      store.cut("n1");
      if (follower_too) store.cut("n2");
      const KnownPoint point = co_await site.fill("g", 1);
      EXPECT_EQ(co_await site.leader("g"), follower_too ? "n3" : "n2");
      co_await site.expect_exact(point);
    });
  }
}

TEST(JournalRoom, AnOutageOfTheStoreMovesNothing) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.watch_the_store();
    co_await site.create("g");
    const auto epoch = [&]() -> Task<Epoch> {
      co_return (co_await site.admin.call_leader("g", LogStatusRequest{}, kPatience)).epoch;
    };
    const Epoch before = co_await epoch();
    for (const Duration outage : {12s, 25s, 70s}) {
      store.faults().down = true;
      co_await site.write("g", 0, "x");
      co_await sleep_for(outage);
      store.faults().down = false;
      co_await sleep_for(30s);
    }
    EXPECT_EQ(co_await epoch(), before);
  });
}

}  // namespace
}  // namespace varve::rig
