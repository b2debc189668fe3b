// A request that a node has held up changes nothing once a later command has run.
#include "host/splitter/announcer.h"
#include "node/admin/host_register.h"
#include "node/history/drills.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

using Send = std::function<Task<>(Warrant)>;

// The node holds `late` just before its commit to `key`. Its command gives up, and the next changes nothing.
Task<> hold_up(Site& site, std::string subject, std::string key, Send late) {
  Gate gate;
  site.hook = gate.before("commit " + key);
  co_await race(with_warrant(site.admin, subject, kPatience, late), gate.reached());
  EXPECT_TRUE(gate.held);
  co_await with_warrant(site.admin, subject, kPatience, [](Warrant) -> Task<> { co_return; });
  gate.open();
  co_await sleep_for(5s);
  site.hook = {};
}

TEST(Warrants, ALateUnpinChangesNothing) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.admin.call_leader("g", CreateBookmarkRequest{.name = "b", .pinned = true}, kPatience);
    co_await sleep_for(1min);
    co_await hold_up(site, "g", "bookmarks/", [&](Warrant warrant) -> Task<> {
      co_await site.admin.call_leader("g", PinBookmarkRequest{{}, "b", false, warrant}, kPatience);
    });
    EXPECT_TRUE((co_await site.admin.call_leader("g", ListBookmarksRequest{}, kPatience)).at(0).pinned);
  });
}

TEST(Warrants, ALateDeletionOrDrillChangesNothing) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.admin.call_leader("g", CreateBookmarkRequest{.name = "b"}, kPatience);
    co_await sleep_for(1min);
    co_await hold_up(site, bookmark_subject("g", "b"), "bookmarks/", [&](Warrant warrant) -> Task<> {
      co_await site.admin.call_leader("g", DeleteBookmarkRequest{{}, "b", 1, warrant}, kPatience);
    });
    co_await hold_up(site, drill_subject("g"), "drills/", [&](Warrant warrant) -> Task<> {
      co_await site.admin.call_any(RecordDrillRequest{"g", {.passed = true}, warrant}, kPatience);
    });
    EXPECT_EQ((co_await site.admin.call_leader("g", ListBookmarksRequest{}, kPatience)).size(), 1);
    EXPECT_TRUE((co_await site.admin.call_any(DrillsRequest{}, kPatience)).empty());
  });
}

TEST(Warrants, ALateAnnouncementUndoesNoLaterOne) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto network = site.network.attach({Role::kHost, "db"});
    RpcClient rpc(*network);
    ClusterClient client(rpc, {"n1:1", "n2:1", "n3:1"});
    splitter::Announcer announcer(client, "1", {"g/v"});
    Gate gate;
    site.hook = gate.before("commit hosts/");
    announcer.begin();
    co_await gate.reached();
    site.hook = {};
    announcer.note_failure("g/v", "its disk has failed");
    co_await sleep_for(30s);
    gate.open();
    co_await sleep_for(5s);
    const auto hosts = co_await site.admin.call_any(ListHostsRequest{}, kPatience);
    EXPECT_EQ(hosts.at(0).record.announcement.volumes.at("g/v"), "its disk has failed");
  });
}

TEST(Warrants, AnOperatorEndsAnUnpinButNoOtherWarrant) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.admin.call_leader("g", CreateBookmarkRequest{.name = "b", .pinned = true}, kPatience);
    const auto network = site.network.attach({Role::kOperator, "olga"});
    RpcClient rpc(*network);
    ClusterClient olga(rpc, {"n1:1"});
    const TakeWarrantRequest for_bookmark{bookmark_subject("g", "b")};
    const PinBookmarkRequest unpin{{}, "b", false, co_await site.admin.call_any(for_bookmark, kPatience)};
    EXPECT_GT((co_await olga.call_any(for_bookmark, kPatience)).slot, UINT8_MAX);
    EXPECT_EQ(co_await failure_of(site.admin.call_leader("g", unpin, kPatience)), ErrorCode::kFenced);
    EXPECT_EQ(co_await failure_of(olga.call_any(TakeWarrantRequest{"olga"}, kPatience)), ErrorCode::kDenied);
    EXPECT_LE((co_await site.admin.call_any(TakeWarrantRequest{"olga"}, kPatience)).slot, UINT8_MAX);
  });
}

TEST(Warrants, SlowCommandsOnOneSubjectAllSucceed) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    constexpr size_t kCommands = 6;
    co_await sleep_for(1s);
    co_await parallel_for(kCommands, kCommands, [&](size_t i) {
      return with_warrant(site.admin, "the same", kPatience, [&, i](Warrant warrant) -> Task<> {
        co_await sleep_for(300ms);
        co_await site.admin.call_any(CreateGroupRequest{{GroupId{i + 1}, fmt::format("g{}", i)}, warrant},
                                     kPatience);
      });
    });
  });
}

TEST(Warrants, ALateChangeOfAGroupOrANodeChangesNothing) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const GroupInfo group = (co_await site.admin.call_any(InventoryRequest{}, kPatience)).groups.at(0);
    co_await hold_up(site, "g", "groups/g", [&](Warrant warrant) -> Task<> {
      co_await site.admin.call_any(SetPolicyRequest{group, {.keep_all = 1s}, warrant}, kPatience);
    });
    co_await hold_up(site, "h", "groups/h", [&](Warrant warrant) -> Task<> {
      co_await site.admin.call_any(CreateGroupRequest{{GroupId{7}, "h"}, warrant}, kPatience);
    });
    co_await hold_up(site, "n3", "node-changes", [&](Warrant warrant) -> Task<> {
      co_await site.admin.call_any(ChangeNodeRequest{"n3", NodeChange::kRemove, warrant}, kPatience);
    });
    const Inventory after = co_await site.admin.call_any(InventoryRequest{}, kPatience);
    EXPECT_EQ(after.groups.size(), 1);
    EXPECT_TRUE(after.groups.at(0).policy == group.policy);
    EXPECT_EQ(after.nodes.size(), 3);
  });
}

TEST(Warrants, CommandsThatEndEachOthersWarrantsAllSucceed) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    constexpr size_t kCommands = 30;
    co_await sleep_for(1s);
    co_await parallel_for(kCommands, kCommands, [&](size_t i) {
      return with_warrant(site.admin, "the same", kPatience, [&, i](Warrant warrant) -> Task<> {
        co_await site.admin.call_any(CreateGroupRequest{{GroupId{i + 1}, fmt::format("g{}", i)}, warrant},
                                     kPatience);
      });
    });
    EXPECT_EQ((co_await site.admin.call_any(InventoryRequest{}, kPatience)).groups.size(), kCommands);
  });
}

}  // namespace
}  // namespace varve::rig
