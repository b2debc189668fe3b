#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

TEST(Bookmarks, ANameThatIsUsedAgainNeverGivesItsOldMomentFromTheStore) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto ask = [&](auto request) { return site.admin.call_leader("g", request, 20s); };
    const auto direct = store.attach();
    for (const bool store_is_down : {false, true}) {
      const std::string name = store_is_down ? "b" : "c";
      const Bookmark old = co_await ask(CreateBookmarkRequest{.name = name});
      co_await site.ship("g");
      store.faults().down = store_is_down;
      co_await ask(DeleteBookmarkRequest{.name = name, .token = store_is_down ? 1U : 2U});
      const auto failure = co_await failure_of(ask(CreateBookmarkRequest{.name = name}));
      EXPECT_EQ(failure, store_is_down ? std::optional(ErrorCode::kUnavailable) : std::nullopt);
      if (failure) continue;
      const Catalogue stored = co_await find_catalogue({*direct, site.key}, "g");
      EXPECT_EQ(std::ranges::count(stored.bookmarks, old), 0);
    }
  });
}

TEST(Bookmarks, EveryRequestIsSafeToRepeat) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto ask = [&](auto request) { return site.admin.call_leader("g", request, kPatience); };
    const CreateBookmarkRequest create{.name = "b", .pinned = true, .token = 7};
    const Bookmark made = co_await ask(create);
    site.kill(co_await site.leader("g"));
    EXPECT_EQ(co_await ask(create), made);
    EXPECT_EQ(co_await failure_of(ask(CreateBookmarkRequest{.name = "b", .token = 8})), ErrorCode::kExists);
    for (const char* name : {"latest", "a/b", "..", ""})
      EXPECT_EQ(co_await failure_of(ask(CreateBookmarkRequest{.name = name})), ErrorCode::kUsage);

    const DeleteBookmarkRequest remove{.name = "b", .token = 9};
    EXPECT_EQ(co_await failure_of(ask(remove)), ErrorCode::kFailed);
    for (int i = 0; i < 2; ++i)
      EXPECT_FALSE((co_await ask(PinBookmarkRequest{.name = "b", .pinned = false})).pinned);
    co_await ask(remove);
    co_await ask(CreateBookmarkRequest{.name = "b", .token = 10});
    co_await ask(remove);
    EXPECT_EQ((co_await ask(ListBookmarksRequest{})).size(), 1U);
    EXPECT_EQ(co_await failure_of(ask(DeleteBookmarkRequest{.name = "c", .token = 11})),
              ErrorCode::kNotFound);
  });
}

TEST(Bookmarks, KeepTheirTimeWhenEveryJournalIsLostAndTheClocksGoBack) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    store.faults().down = true;
    co_await site.write("g", 0, "x");
    const Bookmark made = co_await site.admin.call_leader("g", CreateBookmarkRequest{.name = "b"}, 5s);
    for (auto& [name, machine] : site.machines) {
      site.kill(name);
      machine.journal.wipe();
      machine.process.shift_wall_clock(-1h);
      site.start(name);
    }
    const GroupState state = (co_await site.admin.call_leader("g", LogStatusRequest{}, kPatience)).state;
    EXPECT_GT(state.time, made.time);
    EXPECT_TRUE(state.gaps.at(0).contains(made.time));
  });
}

TEST(Bookmarks, NeedNoUplinkAndReachTheStoreSoon) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.ship("g");
    const auto direct = store.attach();
    co_await site.write("g", 0, "x");
    const Bookmark first = co_await site.admin.call_leader("g", CreateBookmarkRequest{.name = "first"}, 5s);
    co_await sleep_for(3s);
    const Catalogue stored = co_await find_catalogue({*direct, site.key}, "g");
    EXPECT_EQ(stored.bookmarks, std::vector{first});
    EXPECT_GE(stored.state.time, first.time);
    store.faults().down = true;
    co_await sleep_for(1min);
    co_await site.admin.call_leader("g", CreateBookmarkRequest{.name = "second", .pinned = true}, 1s);
  });
}

}  // namespace
}  // namespace varve::rig
