// The comparison of a primary with the checksums of its history.
#include <random>

#include "collision.h"
#include "estate.h"
#include "host/splitter/digest_check.h"
#include "host/splitter/recheck.h"
#include "protocol/digest_messages.h"
#include "stored/pack/pack_file.h"

namespace varve::splitter {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint64_t kAgedSize = 8 * kMiB;

// Away from the pages that a splitter watches by itself.
constexpr uint64_t kQuiet = 5 * kMiB + 64 * kKiB;

Bytes random_bytes(Estate& estate, size_t length) {
  std::vector<uint8_t> bytes(length);
  std::ranges::generate(bytes, std::mt19937(estate.world.random()));
  return Bytes(std::move(bytes));
}

// Most long pieces of its first copy are partly overwritten, and the nodes have forgotten their uploads.
Task<> age(Estate& estate, TestHost& host) {
  host.primary->tamper(make_write(0, random_bytes(estate, kAgedSize)));
  co_await host.protect();
  co_await host.volume().write(kQuiet + 8 * kKiB, random_bytes(estate, 8 * kKiB));
  co_await parallel_for(200, 8, [&](size_t) {
    const uint64_t offset = estate.world.below(kQuiet / (8 * kKiB) - 8) * 8 * kKiB;
    return host.volume().write(offset, random_bytes(estate, 8 * kKiB));
  });
  co_await estate.ship();
  for (auto& [name, machine] : estate.machines) machine.index.fail_reads(true);
}

Task<VolumeState> volume_state(Estate& estate) {
  co_return (co_await estate.state()).volumes.begin()->second;
}

Task<> restart_and_ask(TestHost& host) {
  co_await host.stop();
  Note note = open_note((co_await host.state.load("g@v.note")).value());
  note.comparison.ask();
  co_await host.state.save("g@v.note", seal_note(note));
  co_await host.start();
}

Task<> compare(Estate& estate, TestHost& host) {
  const Timestamp asked = co_await Estate::moment();
  co_await restart_and_ask(host);
  while ((co_await volume_state(estate)).compared_at < asked) co_await sleep_for(1s);
}

// A page of the primary silently becomes one with the same 32 bits.
void with_a_collision(const std::function<Task<>(Estate&, TestHost&)>& story) {
  static const auto kPages = colliding_pages();
  const auto body = [&](Estate& estate) -> Task<> {
    TestHost host(estate, kAgedSize);
    co_await host.protect();
    co_await host.volume().write(kQuiet, kPages.first);
    for (uint64_t page = 0; page < 64; ++page)  // So that the splitter no longer watches that one.
      co_await host.volume().write(page * 8 * kKiB, estate.noise(4 * kKiB));
    co_await estate.ship();
    host.primary->tamper(make_write(kQuiet, kPages.second), sim::SimPrimary::Trace::kNone);
    co_await story(estate, host);
  };
  simulate(body, {}, 1);
}

TEST(Comparison, FindsAChanceMatchAloneOrAmongOtherDifferences) {
  for (const bool is_alone : {true, false}) {
    with_a_collision([&](Estate& estate, TestHost& host) -> Task<> {
      if (!is_alone)
        host.primary->tamper(make_write(kQuiet + kMiB, estate.noise(4)), sim::SimPrimary::Trace::kNone);
      co_await compare(estate, host);
      co_await host.expect_mirrored();
    });
  }
}

TEST(Comparison, TakesNoChanceMatchForEqualWhereThePackIsAway) {
  with_a_collision([](Estate& estate, TestHost& host) -> Task<> {
    const std::map<std::string, Bytes> all = estate.store.objects();
    std::erase_if(estate.store.objects(),
                  [](const auto& object) { return object.first.starts_with(kPackPrefix); });
    for (auto& [name, machine] : estate.machines) machine.index.fail_reads(true);
    co_await compare(estate, host);
    estate.store.objects().insert(all.begin(), all.end());
    EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == host.primary->content());
  });
}

// Each write takes one more byte of what is left of a block, so no checksum of that stays untouched for long.
TEST(Comparison, EndsAndFindsADifferenceBesideWritesThatNeverCease) {
  const auto body = [](Estate& estate) -> Task<> {
    constexpr uint64_t kBlock = kQuiet + kMiB;
    TestHost host(estate, kAgedSize);
    co_await age(estate, host);
    host.primary->tamper(make_write(kBlock + 100, estate.noise(4)), sim::SimPrimary::Trace::kNone);
    estate.network.set_latency(5ms, 5ms);
    const Timestamp asked = co_await Estate::moment();
    co_await restart_and_ask(host);
    uint64_t left = 4 * kKiB;
    while (left > kKiB && (co_await volume_state(estate)).compared_at < asked) {
      for (int i = 0; i < 20; ++i) co_await host.volume().write(kBlock + --left, estate.noise(1));
    }
    EXPECT_GT(left, kKiB);
    co_await host.expect_mirrored();
    EXPECT_THAT((co_await estate.state()).suspect, SizeIs(1));
  };
  simulate(body, {}, 2);
}

// Each search for a leader changes which node other calls go to, and only one node knows of a pass.
TEST(Comparison, APassStaysWithItsNodeWhileOtherCallsChangeTheirs) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate, kAgedSize);
    co_await age(estate, host);
    const GroupState state = co_await estate.state();
    const auto network = estate.network.attach({Role::kHost, "host"});
    RpcClient rpc(*network);
    ClusterClient cluster(rpc, Estate::seeds());
    size_t steps = 0;
    const auto use = [&](const Digests&) -> Task<> {
      cluster.prefer(Estate::seeds().at(++steps % Estate::seeds().size()));
      co_return;
    };
    const DigestVolumeRequest request{.group = "g",
                                      .volume = state.find_volume("v").value(),
                                      .at = state.position,
                                      .ranges = {{0, kAgedSize}}};
    EXPECT_TRUE((co_await read_digests(cluster, request, use)).has_value());
    EXPECT_GT(steps, 2);
  };
  simulate(body, {}, 1);
}

// Or else each of them would wait for a place that another holds.
TEST(Comparison, GetsItsSecondPassFromANodeThatIsFullOfFirstOnes) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.second_primary = std::make_unique<sim::SimPrimary>(estate.world, kSize);
    co_await host.protect();
    const GroupState state = co_await estate.state();
    const auto network = estate.network.attach({Role::kHost, "host"});
    RpcClient rpc(*network);
    const auto begins = [&](std::string_view volume) -> Task<bool> {
      const DigestVolumeRequest request{.group = "g",
                                        .volume = state.find_volume(volume).value(),
                                        .pass = estate.world.random(),
                                        .at = state.position,
                                        .ranges = {{0, kSize}}};
      co_return (co_await rpc.call(Estate::seeds().front(), request, 30s)).state == Digests::State::kMore;
    };
    for (int count = 0; count < 32; ++count) EXPECT_TRUE(co_await begins("v"));
    EXPECT_FALSE(co_await begins("w"));
    EXPECT_TRUE(co_await begins("v"));
  };
  simulate(body, {}, 1);
}

TEST(Comparison, OfAnotherDiskFindsAChanceMatch) {
  for (const uint64_t checked_first : {kAgedSize, 4 * kKiB}) {
    with_a_collision([&](Estate& estate, TestHost& host) -> Task<> {
      co_await host.stop();
      TestHost next(estate, kAgedSize);
      next.primary->tamper(make_write(0, host.primary->content()));
      next.options = {.claims = {{"g", "latest"}}, .checked_first = checked_first};
      const auto refusal = co_await failure_of(next.start());
      co_await sleep_for(1min);
      EXPECT_TRUE(refusal == ErrorCode::kUsage || !(co_await estate.order({})).ranges.empty());
    });
  }
}

TEST(Verify, FindsAChanceMatch) {
  with_a_collision([](Estate& estate, TestHost&) -> Task<> {
    const Order verify{.kind = OrderKind::kVerify};
    EXPECT_GT((co_await estate.order(verify)).bytes, 0);
  });
}

TEST(Comparison, OfAnAgedVolumeDownloadsLittleAndFindsNothing) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, kAgedSize);
    co_await age(estate, host);
    estate.store.counters() = {};
    host.primary->bytes_read = 0;
    co_await compare(estate, host);
    EXPECT_LT(estate.store.counters().downloaded_bytes, kAgedSize / 20);
    EXPECT_GE(host.primary->bytes_read, kAgedSize);
    const GroupState state = co_await estate.state();
    EXPECT_THAT(state.gaps, IsEmpty());
    EXPECT_THAT(state.suspect, IsEmpty());
  });
}

// The host writes meanwhile, which is no difference.
TEST(Comparison, PrecedesTheCopyOfADiskThatHasLostItsStateDirectory) {
  for (const bool has_outside_write : {false, true}) {
    simulate(
        [&](Estate& estate) -> Task<> {
          TestHost host(estate, kAgedSize);
          co_await age(estate, host);
          if (has_outside_write)
            host.primary->tamper(make_write(kQuiet + kMiB, estate.noise(8)), sim::SimPrimary::Trace::kNone);
          co_await host.stop();
          host.state.wipe();
          if (has_outside_write) {
            EXPECT_EQ(co_await failure_of(host.start()), ErrorCode::kUsage);
            co_return;
          }
          co_await host.start();
          co_await parallel_for(200, 4, [&](size_t page) {
            return host.volume().write(page * 4 * kKiB, estate.noise(4 * kKiB));
          });
          co_await host.expect_mirrored();
          EXPECT_THAT((co_await estate.state()).suspect, SizeIs(0));
        },
        {}, 2);
  }
}

TEST(Comparison, GoesOnPastABadSectorAndEndsOnceThatCanBeRead) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate, kAgedSize);
        co_await age(estate, host);
        const Timestamp compared = (co_await volume_state(estate)).compared_at;
        host.primary->bad_sector = {3 * kMiB + 64 * kKiB, 512};
        EXPECT_EQ(co_await failure_of(estate.order({.kind = OrderKind::kVerify})), ErrorCode::kFailed);
        host.primary->tamper(make_write(kQuiet + kMiB, estate.noise(8)), sim::SimPrimary::Trace::kNone);
        co_await restart_and_ask(host);
        co_await sleep_for(2min);
        co_await host.expect_mirrored();
        EXPECT_THAT((co_await estate.state()).suspect, SizeIs(1));
        EXPECT_EQ((co_await volume_state(estate)).compared_at, compared);
        co_await host.volume().write(host.primary->bad_sector.offset, estate.noise(512));
        co_await sleep_for(1min);
        EXPECT_GT((co_await volume_state(estate)).compared_at, compared);
      },
      {}, 1);
}

TEST(Comparison, CopiesWhatDiffersInAShortGapAndLeavesEarlierPointsSuspect) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, kAgedSize + kMiB);
    co_await age(estate, host);
    co_await host.volume().write(kQuiet + 300 * kKiB + 5, random_bytes(estate, 100));
    // In a whole piece, a part with block sums, a part without, and a hole.
    for (const uint64_t offset : {kQuiet + kMiB, kQuiet, kQuiet + 302 * kKiB, kAgedSize + 70 * kKiB}) {
      const Timestamp clean = co_await Estate::moment();
      co_await compare(estate, host);
      const Bytes saved = host.primary->content();
      host.primary->tamper(make_write(offset, random_bytes(estate, 4)), sim::SimPrimary::Trace::kNone);
      const Timestamp spoilt = co_await Estate::moment();
      const uint64_t written = (co_await estate.state()).bytes;
      co_await compare(estate, host);
      co_await host.expect_mirrored();
      const GroupState state = co_await estate.state();
      EXPECT_LE(state.bytes - written, 256 * kKiB);
      EXPECT_GT(state.gaps.back().from, spoilt);
      EXPECT_TRUE(find_outage(state.suspect, state.gaps.back().from) != nullptr);
      EXPECT_TRUE(co_await estate.restore(spoilt) == saved);
      EXPECT_NE(find_outage(state.suspect, spoilt), nullptr);
      EXPECT_EQ(find_outage(state.suspect, clean), nullptr);
      EXPECT_EQ(find_outage(state.suspect, state.time), nullptr);
    }
  });
}

TEST(Comparison, PrecedesARecopySoThatItHidesNoOutsideWrite) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, kAgedSize);
    co_await age(estate, host);
    const Order recopy{.kind = OrderKind::kRecopy, .ranges = {{kQuiet, 64 * kKiB}}};
    host.primary->tamper(make_write(kQuiet, random_bytes(estate, 4)), sim::SimPrimary::Trace::kNone);
    const Timestamp spoilt = co_await Estate::moment();
    for (int twice = 0; twice < 2; ++twice) co_await estate.order(recopy);
    co_await host.expect_mirrored();
    const GroupState state = co_await estate.state();
    EXPECT_TRUE(find_outage(state.suspect, spoilt) != nullptr);
    EXPECT_THAT(state.gaps, SizeIs(1));
  });
}

TEST(Comparison, WhatItHasRepairedOpensNoSecondGap) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await sleep_for(30s);
    host.primary->tamper(make_write(0, random_bytes(estate, 4)), sim::SimPrimary::Trace::kNone);
    co_await estate.order({.kind = OrderKind::kRepair});
    co_await host.expect_mirrored();
    const std::vector<Outage> gaps = (co_await estate.state()).gaps;
    co_await sleep_for(30s);
    EXPECT_EQ((co_await estate.state()).gaps, gaps);
  });
}

TEST(Comparison, FindsOnlyRealDifferencesWhileTheHostWritesAndNodesDie) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, kAgedSize);
    co_await age(estate, host);
    host.primary->slowest = 100ms;
    const Timestamp asked = co_await Estate::moment();
    co_await restart_and_ask(host);
    for (int round = 0; (co_await volume_state(estate)).compared_at < asked; ++round) {
      co_await host.scribble(8);
      if (round > 40 || !estate.world.chance(0.05)) continue;
      const NodeName name = fmt::format("n{}", 1 + estate.world.below(3));
      estate.machines.at(name).node.reset();
      co_await host.scribble(8);
      co_await estate.start_node(name);
    }
    const GroupState state = co_await estate.state();
    EXPECT_THAT(state.gaps, IsEmpty());
    EXPECT_THAT(state.suspect, IsEmpty());
  });
}

TEST(Comparison, RunsByItselfOnceTheLastIsAWeekOld) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Timestamp copied = (co_await volume_state(estate)).compared_at;
    co_await host.stop();
    co_await host.start();
    co_await sleep_for(30s);
    EXPECT_EQ((co_await volume_state(estate)).compared_at, copied);
    co_await host.stop();
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(kCompareEvery);
    for (auto& [name, machine] : estate.machines) co_await estate.start_node(name);
    co_await host.start();
    while ((co_await volume_state(estate)).compared_at < copied + kCompareEvery) co_await sleep_for(1s);
  });
}

TEST(Comparison, RunsAgainAfterAWeekThoughABadSectorHasKeptTheLastFromEnding) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary->tamper(make_write(0, random_bytes(estate, kSize)));
    co_await host.protect();
    host.primary->bad_sector = {300 * kKiB, 512};
    co_await restart_and_ask(host);
    co_await sleep_for(30s);
    host.primary->tamper(make_write(1700 * kKiB, estate.noise(8)), sim::SimPrimary::Trace::kNone);
    co_await host.stop();
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(kCompareEvery);
    for (auto& [name, machine] : estate.machines) co_await estate.start_node(name);
    co_await host.start();
    co_await sleep_for(1min);
    EXPECT_THAT((co_await estate.state()).suspect, SizeIs(1));
  };
  simulate(body, {}, 1);
}

TEST(Verify, ThatFailsIsRecordedUntilARepair) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, kAgedSize);
    co_await age(estate, host);
    host.primary->tamper(make_write(kQuiet, random_bytes(estate, 4)), sim::SimPrimary::Trace::kNone);
    EXPECT_THAT((co_await estate.order({.kind = OrderKind::kVerify})).ranges,
                ElementsAre(Range{kQuiet, 4 * kKiB}));
    GroupState state = co_await estate.state();
    EXPECT_FALSE(state.is_protected());
    EXPECT_EQ(state.volumes.begin()->second.mismatch.value().bytes, 4 * kKiB);
    EXPECT_THAT(state.gaps, IsEmpty());
    co_await estate.order({.kind = OrderKind::kRepair});
    co_await host.expect_mirrored();
    state = co_await estate.state();
    EXPECT_THAT(state.suspect, SizeIs(1));
    EXPECT_TRUE(state.suspect.front().to);
  });
}

TEST(Verify, BesideAComparisonThatMendsWhatItFindsLeavesTheGroupProtected) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        host.primary->slowest = 20ms;
        for (Duration delay = 0ms; delay < 200ms; delay += 10ms) {
          host.primary->tamper(make_write(512 * kKiB, random_bytes(estate, 4)),
                               sim::SimPrimary::Trace::kNone);
          co_await restart_and_ask(host);
          co_await sleep_for(delay);
          co_await failure_of(estate.order({.kind = OrderKind::kVerify}));
          co_await sleep_for(15s);
          EXPECT_TRUE((co_await estate.state()).is_protected()) << delay / 1ms;
        }
      },
      {}, 1);
}

TEST(Verify, ThatFindsDamageIsNotClearedByChecksumsAlone) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, kAgedSize);
    co_await age(estate, host);
    Bytes& pack = estate.store.objects().lower_bound(std::string(kPackPrefix))->second;
    pack = flatten({random_bytes(estate, 100), pack.slice(100)});
    const uint64_t damaged = (co_await estate.order({.kind = OrderKind::kVerify})).bytes;
    EXPECT_GT(damaged, 0);
    EXPECT_LT(damaged, kAgedSize);
    co_await compare(estate, host);
    EXPECT_TRUE((co_await volume_state(estate)).mismatch.value().is_damaged);
    co_await estate.order({.kind = OrderKind::kRepair});
    const GroupState state = co_await estate.state();
    EXPECT_TRUE(state.is_protected());
    EXPECT_THAT(state.gaps, IsEmpty());
    EXPECT_THAT(state.suspect, IsEmpty());
  });
}

TEST(Verify, EndsWhileTheStoreIsDown) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(50);
    co_await estate.ship();
    estate.store.faults().down = true;
    const Instant began = now();
    EXPECT_EQ(co_await failure_of(estate.order({.kind = OrderKind::kVerify})), ErrorCode::kUnavailable);
    EXPECT_LT(now() - began, 90s);
  });
}

}  // namespace
}  // namespace varve::splitter
