#include "history/activity.h"
#include "history/bisect.h"
#include "node/collect/jobs.h"
#include "reader.h"

namespace varve {
namespace {

constexpr uint64_t kBlock = 32 * kKiB;
constexpr int kWrites = 480;
constexpr int kFirstEncrypted = 301;

// A few random blocks in a million do not look random by their sample.
Bytes encrypted_block(sim::World& world) {
  while (true) {
    if (Bytes block = unique_bytes(world, kBlock); looks_random(block.view())) return block;
  }
}

// Enough commits to close several spans. Returns a moment after each write.
Task<std::vector<Timestamp>> write_plain_then_encrypted(Estate& estate, TestHost& host) {
  std::vector<Timestamp> moments;
  for (int i = 0; i < kWrites; ++i) {
    const Bytes content =
        i < kFirstEncrypted ? Bytes(std::string(kBlock, 'x')) : encrypted_block(estate.world);
    co_await host.make(make_write(i % 64 * kBlock, content));
    moments.push_back(co_await Estate::moment());
    if (i % 3 == 2) co_await estate.ship();
  }
  co_return moments;
}

TEST(Bisect, FindsOneWriteAmongManySpansInFewRuns) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const auto moments = co_await write_plain_then_encrypted(estate, host);
    for (const int culprit : {1, 144, 145, 300, kWrites - 1}) {
      TestReader reader(estate);
      const auto position_at = [&](Timestamp time) -> Task<Position> {
        co_return (co_await reader.open(time))->position();
      };
      const Position bad = co_await position_at(moments[culprit]);
      int runs = 0;
      const auto judge = [&](Timestamp time, size_t) -> Task<Verdict> {
        ++runs;
        co_return co_await position_at(time) < bad ? Verdict::kGood : Verdict::kBad;
      };
      const Bisection found = co_await bisect(reader.source, moments.front(), moments.back(), judge);
      EXPECT_EQ(co_await position_at(found.bad), bad);
      EXPECT_EQ(co_await position_at(found.good), co_await position_at(moments[culprit - 1]));
      EXPECT_LE(runs, 12);
    }
  };
  simulate(body, {}, 1);
}

TEST(Activity, CountsEveryWriteAndFindsTheOnsetAtAnyStep) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const auto moments = co_await write_plain_then_encrypted(estate, host);
    for (const Duration step : {Duration(1s), Duration(24h)}) {
      TestReader reader(estate, false);
      const GroupActivity activity = co_await read_activity(reader.source, {}, step);
      EXPECT_GE((co_await reader.source.catalogue())->timeline.pages.size(), 3);
      const VolumeActivity& volume = activity.volumes.begin()->second;
      Activity total;
      for (const Activity& part : volume.steps) {
        total.writes += part.writes;
        total.random_bytes += part.random_bytes;
      }
      EXPECT_EQ(total.writes, kWrites);
      EXPECT_EQ(total.random_bytes, (kWrites - kFirstEncrypted) * kBlock);
      const auto before_the_first =
          testing::AllOf(testing::Gt(moments[kFirstEncrypted - 1]), testing::Lt(moments[kFirstEncrypted]));
      EXPECT_THAT(volume.suspicions,
                  testing::ElementsAre(testing::Field(&Suspicion::last_before, before_the_first)));
    }
  };
  simulate(body, {}, 1);
}

TEST(Bisect, KeepsItsRangeFromRetentionOrElseFails) {
  for (const bool is_held : {true, false}) {
    const auto body = [&](Estate& estate) -> Task<> {
      TestHost host(estate, 64 * kKiB);
      co_await host.protect();
      std::vector<Timestamp> times;
      for (int count = 0; count < 20; ++count) {
        co_await host.make(make_write(0, estate.noise(512)));
        times.push_back(co_await Estate::moment());
      }
      TestReader reader(estate);
      reader.source.pin();
      co_await reader.source.hold(times.front());
      if (is_held) co_await reader.source.hold(kAllLater);
      const auto judge = [&](Timestamp time, size_t) -> Task<Verdict> {
        co_await sleep_for(1min);
        co_await host.make(make_write(4 * kKiB, estate.noise(512)));
        co_await estate.ship();
        co_await await_job(estate.admin, CollectRequest{}, 15s);
        co_await reader.source.reload();
        if (is_held) co_await reader.open(time);
        co_return time <= times[10] ? Verdict::kGood : Verdict::kBad;
      };
      Task<Bisection> search = bisect(reader.source, times.front(), times.back(), judge);
      if (is_held) {
        const Bisection found = co_await std::move(search);
        EXPECT_TRUE(times[9] < found.good && times[10] < found.bad && found.bad < times[11]);
      } else {
        EXPECT_EQ(co_await failure_of(std::move(search)), ErrorCode::kNotRetained);
      }
    };
    simulate(body, {.keep_all = 30s, .keep = {}}, 1);
  }
}

}  // namespace
}  // namespace varve
