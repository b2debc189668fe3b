// The store's part of a log is shorter or longer than the leader's.
#include "node/catalogue/stored_bookmarks.h"
#include "rig.h"

namespace varve::rig {
namespace {

TEST(Prefix, TheStoreRefusesAMomentOnceTheLogHasTakenItBack) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    const KnownPoint sound = co_await site.fill("g", 1);
    store.faults().down = true;
    co_await site.write("g", 0, noise(64 * kKiB, 2));
    const KnownPoint taken_back = co_await site.point("g");
    co_await sleep_for(30s);  // Its batch is made, and waits for the store.
    co_await site.write("g", 0, noise(64 * kKiB, 3));
    const Lapse lapse{.outside_change = OutsideChange{.after = sound.time}};
    co_await site.save("g", make_record(RecordKind::kLapse, encode(lapse)));
    const Timestamp reported = (co_await site.point("g")).time;
    store.faults().down = false;

    const auto kv = site.kv.attach("reader");
    GroupState shipped;
    for (; shipped.time < taken_back.time; co_await sleep_for(1ms))
      shipped = (co_await load_record(*kv, "g")).value.catalogue.state;
    EXPECT_LT(shipped.time, reported - 1s);
    EXPECT_NE(shipped.outage_at(taken_back.time), nullptr);
    EXPECT_EQ(newest_point(shipped), sound.time);

    co_await site.restart_each();
    co_await site.save("g", make_record(RecordKind::kSynced));
    co_await site.expect_exact(co_await site.fill("g", 4));
    co_await site.expect_exact(sound);
    EXPECT_EQ(co_await failure_of(site.expect_exact(taken_back)), ErrorCode::kInGap);
  });
}

// As after its machine has gone back with its memory. Two waiters woke each other without end.
TEST(Prefix, WaitsEndOnALeaderThatHasLessThanTheStore) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    const auto kv = site.kv.attach("meddler");
    site.kill(co_await site.leader("g"));
    auto record = co_await load_record(*kv, "g");
    record.value.catalogue.state.position = record.value.catalogue.state.position + 100'000;
    ++record.value.catalogue.sequence;
    EXPECT_TRUE(co_await replace(*kv, catalogue_key("g"), record.revision, record.value));
    co_await sleep_for(10s);
    co_await parallel_for(2, 2, [&](size_t) -> Task<> {
      EXPECT_EQ(co_await failure_of(site.admin.call_leader("g", WaitShippedRequest{.patience = 2s}, 3s)),
                ErrorCode::kUnavailable);
    });
  });
}

}  // namespace
}  // namespace varve::rig
