#include "node/history/drills.h"

#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

Task<Drill> record(Site& site, Drill drill, bool ends_schedule = false) {
  co_await with_warrant(site.admin, drill_subject("g"), kPatience, [&](Warrant warrant) -> Task<> {
    co_await site.admin.call_any(RecordDrillRequest{"g", drill, warrant, ends_schedule}, kPatience);
  });
  co_return (co_await site.admin.call_any(DrillsRequest{}, kPatience)).at("g");
}

TEST(Drills, AQuickOneByHandLeavesTheScheduledOneItsTime) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await record(site, {.took = 4h, .every = 1h});
    const Drill by_hand = co_await record(site, {.took = 1s});
    EXPECT_FALSE(by_hand.is_overdue(by_hand.ended + 5h));
    EXPECT_TRUE(by_hand.is_overdue(by_hand.ended + 7h));
    const Drill last = co_await record(site, {.took = 1s}, true);
    EXPECT_FALSE(last.is_overdue(last.ended + 100h));
  });
}

TEST(Drills, AnotherGroupOfThatNameDoesNotGetTheResult) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const GroupId id = (co_await site.admin.locate("g", kPatience)).group.id;
    EXPECT_EQ(co_await failure_of(record(site, {.group = id + 1})), ErrorCode::kNotFound);
    EXPECT_TRUE((co_await site.admin.call_any(DrillsRequest{}, kPatience)).empty());
    EXPECT_EQ((co_await record(site, {.group = id})).group, id);
  });
}

}  // namespace
}  // namespace varve::rig
