#include "node/catalogue/records.h"
#include "stored/catalogue/envelope.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

// The rig's host vouches for a new leader's log only when it writes, and no bookmark is made before.
Task<> fail_over(Site& site) {
  site.kill(co_await site.leader("g"));
  co_await site.write("g", 0, "x");
}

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

// The store is down from before a commit, so it has the catalogue before that one, and will get that one.
TEST(Bookmarks, ANameIsNotFreeWhileEitherCatalogueThatTheStoreMayShowHasIt) {
  for (const bool is_in_the_stuck_one : {true, false}) {
    for (const bool leader_dies : {false, true}) {
      simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
        co_await site.create("g");
        co_await site.ship("g");
        const auto ask = [&](auto request) { return site.admin.call_leader("g", request, 20s); };
        co_await ask(CreateBookmarkRequest{.name = "b"});
        if (!is_in_the_stuck_one) co_await site.ship("g");
        store.faults().down = true;
        if (is_in_the_stuck_one) co_await sleep_for(4s);
        co_await ask(DeleteBookmarkRequest{.name = "b", .token = 1});
        co_await sleep_for(4s);
        if (leader_dies) co_await fail_over(site);
        EXPECT_EQ(co_await failure_of(ask(CreateBookmarkRequest{.name = "b", .token = 5})),
                  ErrorCode::kUnavailable)
            << is_in_the_stuck_one << leader_dies;
        co_await ask(CreateBookmarkRequest{.name = "fresh"});

        store.faults().down = false;
        co_await site.ship("g");
        co_await ask(CreateBookmarkRequest{.name = "b", .token = 5});
        EXPECT_EQ((co_await ask(ListBookmarksRequest{})).size(), 2);
      });
    }
  }
}

TEST(Bookmarks, OnlyAnAdministratorDeletesOne) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto links = site.network.attach({Role::kOperator, "night"});
    RpcClient rpc(*links);
    ClusterClient night(rpc, {"n1:1"});
    co_await night.call_leader("g", CreateBookmarkRequest{.name = "b"}, kPatience);
    const DeleteBookmarkRequest remove{.name = "b", .token = 1};
    EXPECT_EQ(co_await failure_of(night.call_leader("g", remove, kPatience)), ErrorCode::kDenied);
    EXPECT_EQ((co_await night.call_leader("g", ListBookmarksRequest{}, kPatience)).size(), 1);
    co_await site.admin.call_leader("g", remove, kPatience);
  });
}

Task<> make_bookmarks(Site& site, size_t from, size_t to) {
  for (size_t number = from; number < to; ++number) {
    const CreateBookmarkRequest request{.name = fmt::format("b{}", number), .token = number + 1};
    co_await site.admin.call_leader("g", request, kPatience);
    co_await sleep_for(200ms);
  }
}

// Of the values that etcd is given while `work` runs.
Task<uint64_t> bytes_written(Site& site, Task<> work) {
  const auto etcd = site.kv.attach();
  const auto watch = etcd->watch("", site.kv.snapshot().revision);
  uint64_t bytes = 0;
  const auto count = [&]() -> Task<> {
    while (true) {
      for (const KvChange& change : co_await watch->next()) bytes += change.value ? change.value->size() : 0;
    }
  };
  co_await race(count(), std::move(work));
  co_return bytes;
}

Task<> expect_stored_as_listed(Site& site, sim::SimStore& store, size_t count) {
  co_await site.ship("g");
  const auto listed = co_await site.admin.call_leader("g", ListBookmarksRequest{}, kPatience);
  EXPECT_EQ(listed.size(), count);
  const auto direct = store.attach();
  EXPECT_TRUE((co_await find_catalogue({*direct, site.key}, "g")).bookmarks == listed);
  EXPECT_TRUE((co_await site.admin.call_any(CatalogueRequest{"g"}, kPatience)).bookmarks == listed);
}

TEST(Bookmarks, ALongListIsNotWrittenToEtcdAgainByEachCommitOrBookmark) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    constexpr size_t kMany = 600;
    constexpr size_t kMore = 100;
    co_await site.create("g");
    co_await make_bookmarks(site, 0, kMany);
    const size_t whole =
        encode(co_await site.admin.call_leader("g", ListBookmarksRequest{}, kPatience)).size();
    EXPECT_LT(co_await bytes_written(site, make_bookmarks(site, kMany, kMany + kMore)), kMore * whole / 8);
    const auto commit_bookmarks = [&]() -> Task<> { co_await site.ship("g"); };
    EXPECT_LT(co_await bytes_written(site, commit_bookmarks()), whole / 4);
    const auto commit = [&]() -> Task<> { co_await site.fill("g", 1); };
    EXPECT_LT(co_await bytes_written(site, commit()), whole / 4);
    co_await expect_stored_as_listed(site, store, kMany + kMore);
  });
}

TEST(Bookmarks, ALongListIsNotReadFromEtcdAgainByEachBookmark) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    constexpr size_t kMany = 1000;
    constexpr size_t kMore = 100;
    co_await site.create("g");
    co_await make_bookmarks(site, 0, kMany);
    const size_t whole =
        encode(co_await site.admin.call_leader("g", ListBookmarksRequest{}, kPatience)).size();
    co_await site.ship("g");
    const uint64_t before = site.kv.bytes_got();
    co_await make_bookmarks(site, kMany, kMany + kMore);
    EXPECT_LT(site.kv.bytes_got() - before, kMore * whole / 3);
  });
}

// The list moves on by several bases while the record keeps its own, from which another node must publish.
TEST(Bookmarks, ACatalogueThatIsPublishedLateHasTheBookmarksOfItsCommit) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const auto ask = [&](auto request) { return site.admin.call_leader("g", request, kPatience); };
    co_await site.create("g");
    co_await make_bookmarks(site, 0, 50);
    co_await site.ship("g");
    co_await ask(DeleteBookmarkRequest{.name = "b3", .token = 1});
    co_await ask(PinBookmarkRequest{.name = "b4", .pinned = true});
    const std::vector<Bookmark> committed = co_await ask(ListBookmarksRequest{});
    site.hook = gate.before("put catalogues/");
    co_await gate.reached();
    const std::string key = gate.held->what.substr(4, gate.held->what.find("-copy") - 4);
    co_await make_bookmarks(site, 50, 200);
    std::erase_if(store.objects(), [&](const auto& object) { return object.first.starts_with(key); });

    site.kill(gate.held->node);
    co_await expect_stored_as_listed(site, store, 199);
    const auto late = decode<Catalogue>(unwrap(site.key, key, store.objects().at(key)));
    EXPECT_TRUE(late.bookmarks == committed);
  });
}

TEST(Bookmarks, ALongListThatIsStoredWholeIsTakenOverAndGoesWithItsGroup) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    const Timestamp time = (co_await site.fill("g", 1)).time;
    const GroupInfo group = (co_await site.admin.call_any(CatalogueRequest{"g"}, kPatience)).group;
    BookmarkList list;
    for (int number = 0; number < 100; ++number) list.bookmarks.push_back({fmt::format("b{}", number), time});
    const auto etcd = site.kv.attach();
    co_await replace(*etcd, bookmarks_key(group.id), {}, list);
    co_await expect_stored_as_listed(site, store, 100);
    EXPECT_TRUE(
        (co_await load<CatalogueRecord>(*etcd, catalogue_key("g"))).value.catalogue.bookmarks.empty());

    co_await site.admin.call_any(DeleteGroupRequest{group}, kPatience);
    co_await site.collect();
    EXPECT_TRUE((co_await etcd->list("bookmarks/")).entries.empty());
  });
}

TEST(Bookmarks, EveryRequestIsSafeToRepeat) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto ask = [&](auto request) { return site.admin.call_leader("g", request, kPatience); };
    const CreateBookmarkRequest create{.name = "b", .pinned = true, .token = 7};
    const Bookmark made = co_await ask(create);
    co_await fail_over(site);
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
