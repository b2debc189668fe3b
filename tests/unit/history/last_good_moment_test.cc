// The tools that find the last good moment name the very write.
#include "history/activity.h"
#include "history/bisect.h"
#include "history/diff.h"
#include "reader.h"

namespace varve {
namespace {

TEST(Activity, FindsAnOnsetThatPlainWritesOfItsSpanOutweigh) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const auto ship = [&](Bytes content) -> Task<> {
      co_await host.make(make_write(0, std::move(content)));
      co_await estate.ship();
      co_await sleep_for(5s);
    };
    for (int count = 0; count < 80; ++count) co_await ship(Bytes(std::string(64 * kKiB, 'x')));
    const Timestamp clean = co_await Estate::moment();
    for (int count = 0; count < 40; ++count)
      co_await ship(unique_bytes(estate.world, count < 30 ? 4 * kKiB : 256 * kKiB));
    co_await host.make(make_zero(0, kMiB));
    co_await estate.ship();
    for (const Duration step : {Duration(5s), Duration(24h)}) {
      TestReader reader(estate, false);
      const VolumeActivity volume = (co_await read_activity(reader.source, {}, step)).volumes.begin()->second;
      EXPECT_EQ(volume.steps.back().zeroed_bytes, kMiB);
      EXPECT_EQ(volume.suspicions.size(), 1);
      for (const Suspicion& suspicion : volume.suspicions) {
        const Position named = (co_await reader.open(parse_point(suspicion.point)))->position();
        EXPECT_EQ(named, (co_await reader.open(clean))->position());
      }
    }
  };
  simulate(body, {}, 1);
}

TEST(Bisect, LooksInsideShipmentsWhoseEndsAreAllSkipped) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await estate.ship();
    std::vector<Timestamp> times{co_await Estate::moment()};
    for (int count = 1; count <= 40; ++count) {
      co_await host.make(make_write(0, estate.noise(512)));
      times.push_back(co_await Estate::moment());
      if (count >= 20) co_await estate.ship();
    }
    const auto judge = [&](Timestamp time, size_t) -> Task<Verdict> {
      co_return time <= times[9] ? Verdict::kGood : time <= times[19] ? Verdict::kBad : Verdict::kSkip;
    };
    TestReader reader(estate);
    const Bisection found = co_await bisect(reader.source, times.front(), times.back(), judge);
    EXPECT_GT(found.good, times[8]);
    EXPECT_LT(found.bad, times[10]);
  };
  simulate(body, {}, 1);
}

TEST(Diff, PairsAVolumeWithTheOneThatHadItsName) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary->tamper(make_write(0, estate.noise(kMiB)));
    co_await host.protect();
    const Timestamp before = co_await Estate::moment();
    co_await host.stop();
    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "v"}, 5s);
    host.state.wipe();
    co_await host.protect();
    co_await host.make(make_write(8 * kKiB, estate.noise(512)));
    TestReader reader(estate);
    const auto older = co_await reader.open(before);
    const auto newer = co_await reader.open(co_await Estate::moment());
    std::vector<Range> ranges;
    co_await diff(*older, *newer, {.memory = kMiB}, [&](VolumeId, Range range) { ranges.push_back(range); });
    EXPECT_THAT(ranges, testing::ElementsAre(Range{8 * kKiB, 512}));
  });
}

}  // namespace
}  // namespace varve
