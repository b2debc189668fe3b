// A running reader keeps its moment from retention, however its start went.
#include "node/catalogue/stored_bookmarks.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

Task<size_t> count_holds(Site& site) {
  const GroupInfo group = (co_await site.admin.call_any(CatalogueRequest{"g"}, kPatience)).group;
  const auto etcd = site.kv.attach();
  co_return (co_await load_bookmarks(*etcd, group.id)).value.held.size();
}

TEST(Holds, ReadersThatStartTogetherAllGetTheirs) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    constexpr size_t kReaders = 120;
    co_await site.create("g");
    const Timestamp time = (co_await site.fill("g", 1)).time;
    site.hook = [](Request request) -> Task<> {
      if (request.what.starts_with("commit pins/") && !request.is_done) co_await sleep_for(30ms);
    };
    co_await parallel_for(kReaders, kReaders, [&](size_t reader) -> Task<> {
      const CatalogueRequest request{"g", PinId{reader + 1}, time};
      EXPECT_FALSE((co_await site.admin.call_any(request, kPatience)).may_lack_bookmarks);
    });
    EXPECT_EQ(co_await count_holds(site), kReaders);
  });
}

TEST(Holds, OneThatEtcdCouldNotTakeIsMadeOnceItCan) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    const Timestamp time = (co_await site.fill("g", 1)).time;
    const auto direct = store.attach("reader");
    Archive archive({*direct, site.key}, 8 * kMiB);
    Source source(archive, "g", &site.admin);
    source.pin();
    co_await source.catalogue();
    site.hook = [](Request request) -> Task<> {
      if (request.what.starts_with("commit pins/")) throw Error(ErrorCode::kUnavailable, "no quorum");
      co_return;
    };
    co_await source.hold(kAllLater);
    co_await source.hold(time);
    site.hook = {};
    co_await sleep_for(10s);
    EXPECT_EQ(co_await count_holds(site), 2);
  });
}

TEST(Holds, OneWhosePinComesBackWhileItIsBeingDroppedStays) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const CatalogueRequest hold{"g", PinId{1}, (co_await site.fill("g", 1)).time};
    co_await site.admin.call_any(hold, kPatience);
    co_await site.admin.call_any(ReleasePinRequest{hold.pin}, kPatience);
    site.hook = gate.before("commit bookmarks/");
    Scope collecting;
    collecting.spawn([&]() -> Task<> { co_await site.collect(); });
    co_await gate.reached();
    co_await site.admin.call_any(hold, kPatience);
    gate.open();
    co_await collecting.join();
    EXPECT_EQ(co_await count_holds(site), 1);
  });
}

}  // namespace
}  // namespace varve::rig
