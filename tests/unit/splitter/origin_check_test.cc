// The check of a `--from` outlasts any fault, and no fault costs it a moment.
#include "origin_rig.h"
#include "rollback_rig.h"

namespace varve::splitter {
namespace {

// The check has begun, and is held. `first` is a moment after a write.
using Fault = std::function<Task<>(Estate&, NewHost&, Timestamp first)>;

void during_a_check(const Fault& fault, size_t copied_writes = 0) {
  const auto body = [&](Estate& estate) -> Task<> {
    NewHost host(estate, co_await make_history(estate, copied_writes));
    co_await host.start();
    co_await host.volume().write(kFar, estate.noise(100));
    co_await fault(estate, host, co_await Estate::moment());
  };
  simulate(body, {}, 1);
}

Task<> expect_passed(Estate& estate, TestHost& host, Timestamp first) {
  co_await wait_until_whole(estate);
  EXPECT_FALSE(co_await is_unproven(estate, first));
  EXPECT_EQ(co_await failure_of(estate.restore(first)), std::nullopt);
  EXPECT_FALSE((co_await volume_of(estate)).disk.wrong);
  co_await host.expect_mirrored();
}

TEST(Check, ItWaitsForObjectsThatAreAway) {
  const auto fault = [](Estate& estate, NewHost& host, Timestamp first) -> Task<> {
    co_await host.stop();
    const auto packs = co_await take_packs_away(estate);
    host.is_held = false;
    co_await host.start();
    co_await sleep_for(10min);
    EXPECT_TRUE((co_await volume_of(estate)).unchecked_since);
    estate.store.objects().insert(packs.begin(), packs.end());
    co_await expect_passed(estate, host, first);
  };
  for (const size_t copied_writes : {0, 1}) during_a_check(fault, copied_writes);
}

TEST(Check, WithConsentWhatHistoryHasLostIsCopiedFromTheDisk) {
  const auto fault = [](Estate& estate, NewHost& host, Timestamp first) -> Task<> {
    co_await host.stop();
    co_await take_packs_away(estate);
    host.is_held = false;
    host.options.claims.clear();
    host.options.supersedes_until = first;
    const uint64_t logged = (co_await estate.state()).bytes;
    co_await host.start();
    co_await wait_until_whole(estate);
    EXPECT_GT((co_await estate.state()).bytes, logged);
    EXPECT_FALSE(co_await is_unproven(estate, first));
    EXPECT_EQ(find_outage((co_await estate.state()).gaps, first), nullptr);
    EXPECT_FALSE((co_await volume_of(estate)).disk.wrong);
    co_await sleep_for(1min);
    EXPECT_EQ(co_await count_pins(estate), 0);
  };
  during_a_check(fault, 1);
}

TEST(Check, ItWaitsForASectorThatCannotBeRead) {
  during_a_check([](Estate& estate, NewHost& host, Timestamp first) -> Task<> {
    host.primary->bad_sector = {kFar + (100 * kKiB), 512};
    host.is_held = false;
    const Range around{host.primary->bad_sector.offset - 9, kKiB};
    EXPECT_TRUE(co_await host.volume().read(around.offset, around.length) == host.primary->peek(around));
    co_await sleep_for(5min);
    host.primary->bad_sector = {};
    co_await expect_passed(estate, host, first);
  });
}

TEST(Check, AWriteOverSuchASectorCostsNoMoment) {
  during_a_check(
      [](Estate& estate, NewHost& host, Timestamp first) -> Task<> {
        host.primary->bad_sector = {kFar + (100 * kKiB), 512};
        co_await host.volume().write(host.primary->bad_sector.offset, estate.noise(512));
        host.is_held = false;
        co_await expect_passed(estate, host, first);
      },
      1);
}

TEST(Check, ItOutlastsAStateDirectoryThatTakesNoWrites) {
  during_a_check([](Estate& estate, NewHost& host, Timestamp first) -> Task<> {
    host.state.fail_syncs(true);
    const Bytes before = host.primary->content();
    const Bytes written = estate.noise(100);
    const Promise<> write;
    Scope writing;
    writing.spawn(deliver(host.volume().write(kFar + (100 * kKiB), written), write));
    co_await sleep_for(1min);
    EXPECT_FALSE(write.settled());
    EXPECT_TRUE(co_await host.volume().read(0, kFar) == before.slice(0, kFar));
    host.state.fail_syncs(host.is_held = false);
    co_await write.get();
    EXPECT_TRUE(co_await host.volume().read(kFar + (100 * kKiB), 100) == written);
    co_await expect_passed(estate, host, first);
  });
}

TEST(Check, ItGoesOnOnTheHostThatItsVolumeIsMovedTo) {
  during_a_check([](Estate& estate, NewHost& host, Timestamp first) -> Task<> {
    co_await host.stop();
    const ReadOriginRequest read{open_note((co_await host.state.load("g@v.note")).value()).origin.point,
                                 std::vector(1, Range{0, 9})};
    const auto network = estate.network.attach({Role::kHost, "stranger"});
    RpcClient rpc(*network);
    ClusterClient stranger(rpc, Estate::seeds());
    const ReassignVolumeRequest move{.volume = "v", .host = "other"};
    co_await estate.admin.call_leader("g", move, 30s);
    EXPECT_EQ(co_await failure_of(stranger.call_any(read, 30s)), ErrorCode::kUsage);

    TestHost other(estate, 0, "other");
    other.state.put_back(host.state.take_copy());
    other.primary = std::move(host.primary);
    host.is_held = false;
    co_await other.start();
    co_await expect_passed(estate, other, first);
    co_await sleep_for(10s);
    EXPECT_EQ(co_await count_pins(estate), 0);
  });
}

TEST(Check, NothingIsRolledBackOrCutOffUntilItHasEnded) {
  during_a_check([](Estate& estate, NewHost& host, Timestamp first) -> Task<> {
    const Timestamp then = (co_await estate.admin.call_leader("g", ListBookmarksRequest{}, 30s)).front().time;
    const Bytes content = host.primary->content();
    EXPECT_EQ(co_await failure_of(roll_back_to(estate, then)), ErrorCode::kFailed);
    const Order shrink{.kind = OrderKind::kResize, .size = kMiB};
    EXPECT_EQ(co_await failure_of(estate.order(shrink)), ErrorCode::kFailed);
    EXPECT_TRUE(host.primary->content() == content);
    EXPECT_TRUE(admits_clients(host.volume()));
    host.is_held = false;
    co_await expect_passed(estate, host, first);
    co_await roll_back_to(estate, then);
    EXPECT_TRUE(host.primary->content() == co_await estate.restore(then));
  });
}

TEST(Check, ARestartDuringItsCopyIsNoFindingAgainstTheDisk) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.volume().write(0, estate.noise(kSize));
    const Bytes then = host.primary->content();
    co_await bookmark(estate, "then");
    co_await host.volume().write(0, estate.noise(kSize));
    co_await host.stop();
    NewHost next(estate, then);
    next.state.put_back(host.state.take_copy());
    co_await next.start();
    EXPECT_FALSE((co_await estate.state()).is_protected());
    co_await next.stop();
    next.is_held = false;
    co_await next.start();
    co_await wait_until_whole(estate);
    EXPECT_FALSE((co_await volume_of(estate)).disk.wrong);
  };
  simulate(body, {}, 1);
}

}  // namespace
}  // namespace varve::splitter
