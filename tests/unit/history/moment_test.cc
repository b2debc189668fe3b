#include "history/read_ahead.h"
#include "node/collect/jobs.h"
#include "reader.h"
#include "stored/catalogue/layout.h"

namespace varve {
namespace {

using testing::AllOf;
using testing::HasSubstr;

Task<> collect(Estate& estate) {
  co_await sleep_for(5s);
  co_await await_job(estate.admin, CollectRequest{}, 60s);
}

TEST(Moment, ItsLastLookAtTheStoreSearchesOnlyIfThereIsALaterCatalogue) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await estate.ship();
    TestReader reader(estate, false);
    const auto moment = co_await reader.open(Latest{});
    for (const int commits : {1, 2, 40}) {
      const auto before = co_await reader.source.catalogue();
      co_await moment->confirm_at_end();
      const auto same = co_await reader.source.catalogue();
      EXPECT_EQ(same == before, same->sequence == before->sequence);
      for (int commit = 0; commit < commits; ++commit) {
        co_await host.scribble(1);
        co_await estate.ship();
      }
      co_await collect(estate);
      const Catalogue newest = co_await find_catalogue(reader.archive.bucket, "g");
      co_await moment->confirm_at_end();
      const auto after = co_await reader.source.catalogue();
      EXPECT_GE(after->sequence, newest.sequence);
    }
  });
}

TEST(Moment, FollowsItsTailIntoTheStore) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(100);
    co_await estate.ship();
    co_await host.scribble(100);
    co_await host.make(make_write(0, flatten({estate.noise(kKiB), Bytes(std::vector<uint8_t>(kMiB))})));
    const Bytes expected = host.primary->content();
    TestReader reader(estate);
    const auto moment = co_await reader.open(Latest{});
    const Scan found_in_journals = co_await moment->scan({});
    co_await host.scribble(100);
    co_await estate.ship();
    co_await sleep_for(5s);
    EXPECT_TRUE(co_await read_whole(*moment) == expected);
    uint64_t missing = 0;
    for (const Extent& extent : found_in_journals.extents) missing += extent.length;
    for (const Filled& part : co_await moment->fetch(found_in_journals.extents)) {
      EXPECT_TRUE(part.content == expected.slice(part.spot.offset, part.content.size()));
      missing -= part.content.size();
    }
    EXPECT_EQ(missing, 0);
  });
}

TEST(Moment, IsNotOpenedOnACatalogueThatOnlySeemedTheNewest) {
  simulate([](Estate& estate) -> Task<> {
    estate.store.faults().list_delay = 24h;
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(50);
    co_await estate.ship();
    co_await host.scribble(50);
    co_await estate.ship();
    estate.machines.clear();
    const Series series = catalogue_series({*estate.admin_store, {}}, "g");
    const uint64_t newest = (co_await series.newest()).value().sequence;
    for (const int expected_runs : {1, 2}) {
      TestReader reader(estate, false);
      std::unique_ptr<Moment> moment;
      int runs = 0;
      co_await reader.source.load_for([&]() -> Task<> {
        ++runs;
        moment = co_await reader.open(Latest{});
      });
      EXPECT_TRUE(co_await read_whole(*moment) == host.primary->content());
      EXPECT_GE(runs, expected_runs);
      estate.store.objects().erase(series.key_of(newest));
    }
  });
}

TEST(Moment, IsRefusedOnceItsTailIsLostWithEveryJournal) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(50);
    co_await estate.ship();
    estate.store.faults().down = true;
    co_await host.scribble(50);
    for (auto& [name, machine] : estate.machines) estate.store.cut(name);
    estate.store.faults().down = false;
    TestReader reader(estate);
    const auto moment = co_await reader.open(Latest{});
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    estate.store.heal();
    for (auto& [name, machine] : estate.machines) {
      machine.journal.wipe();
      co_await estate.start_node(name);
    }
    co_await sleep_for(60s);
    co_await host.expect_mirrored();
    co_await estate.ship();

    EXPECT_EQ(co_await failure_of(read_whole(*moment)), ErrorCode::kInGap);
    EXPECT_EQ(co_await failure_of(Moment::open(reader.source, moment->mark())), ErrorCode::kInGap);
    EXPECT_EQ(co_await failure_of(Moment::open(reader.source, {.position = moment->position()})),
              ErrorCode::kInGap);
  });
}

TEST(Moment, OutlivesRetentionOnlyIfItIsHeld) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const auto overwrite = [&]() -> Task<> {
      co_await host.make(make_write(0, estate.noise(splitter::kSize)));
      co_await estate.ship();
      co_await sleep_for(3s);
    };
    co_await overwrite();
    TestReader loose(estate, false);
    const auto unheld = co_await loose.open(Latest{});
    co_await host.make(make_write(0, estate.noise(splitter::kSize)));
    const Bytes expected = host.primary->content();
    TestReader pinned(estate);
    pinned.source.pin();
    const Timestamp time = co_await resolve_point(pinned.source, Latest{});
    const auto held = co_await Moment::open(pinned.source, {time});
    co_await pinned.source.hold(time);
    for (int i = 0; i < 3; ++i) {
      co_await overwrite();
      co_await collect(estate);
    }
    EXPECT_TRUE(co_await read_whole(*held) == expected);
    // The pin also holds the catalogue that was current, so that moment lasts as long.
    co_await pinned.source.unpin();
    co_await overwrite();
    co_await collect(estate);
    EXPECT_EQ(co_await failure_of(read_whole(*unheld)), ErrorCode::kNotRetained);
  };
  simulate(body, {.keep_all = 2s, .keep = {}}, 2);
}

TEST(ReadAhead, ReadsInOrderWithoutARoundTripForEach) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate, 24 * kMiB);
        co_await host.protect();
        for (uint64_t at = 0; at < 24 * kMiB; at += kMiB) {
          co_await host.make(make_write(at, estate.noise(kMiB)));
          co_await estate.ship();
        }
        estate.store.faults().least = estate.store.faults().most = 300ms;
        TestReader reader(estate, false);
        const auto moment = co_await reader.open(Latest{});
        ReadAhead ahead(*moment, 64 * kMiB);
        const Bytes expected = host.primary->content();
        const Instant began = now();
        for (uint64_t at = 0; at < 24 * kMiB; at += 64 * kKiB)
          EXPECT_TRUE(co_await ahead.read(moment->volumes().begin()->first, at, 64 * kKiB) ==
                      expected.slice(at, 64 * kKiB));
        EXPECT_LT(now() - began, 12 * 300ms);
      },
      {}, 1);
}

TEST(Point, ARefusalSaysWhyAndNamesTheNearestPoints) {
  const Timestamp noon = std::chrono::sys_days(std::chrono::year(2020) / 1 / 1) + 12h;
  const GroupState state{.time = noon + 5h, .first_point = noon, .gaps = {{noon + 3h, noon + 4h}}};
  const Retention kept{noon + 2h, {noon + 1h}};
  const auto expect = [&](Duration at, ErrorCode code, const char* why, const char* nearest) {
    const auto check = [&]() -> Task<> { co_return check_point("g", noon + at, state, kept, false); };
    EXPECT_THAT([&] { sim::World().run(check); },
                testing::Throws<Error>(
                    AllOf(testing::Property(&Error::code, code),
                          testing::Property(&Error::what, AllOf(HasSubstr(why), HasSubstr(nearest))))));
  };
  expect(-1ns, ErrorCode::kNotRetained, "first copy", "is 2020-01-01T13:00:00.000000000Z");
  expect(90min, ErrorCode::kNotRetained, "thinned", "13:00:00.000000000Z and 2020-01-01T14:00:00.000000000Z");
  expect(3h + 1ns, ErrorCode::kInGap, "lapsed", "15:00:00.000000000Z and 2020-01-01T16:00:00.000000000Z");
  expect(5h + 1ns, ErrorCode::kNotRetained, "future", "is 2020-01-01T17:00:00.000000000Z");
}

TEST(Point, ATimeThatTheClocksSteppedOverIsRefusedButLatestIsNot) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, kMiB);
    co_await host.protect();
    const Timestamp before = (co_await estate.state()).time;
    for (const Duration step : {10min, -10min}) {
      dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(step);  // Every node runs in it.
      co_await sleep_for(10s);
      co_await host.make(make_write(0, estate.noise(kKiB)));
    }
    co_await estate.ship();
    for (const bool from_store : {false, true}) {
      TestReader reader(estate, from_store);
      EXPECT_EQ(co_await failure_of(reader.open(before + 15s)), ErrorCode::kNotRetained);
      EXPECT_EQ(co_await failure_of(reader.open(Duration(2s))), ErrorCode::kNotRetained);
      EXPECT_EQ(co_await failure_of(reader.open(before)), std::nullopt);
      const Begun begun{(co_await reader.source.catalogue())->group.id, before + 15s};
      EXPECT_TRUE(co_await names_begun(reader.source, before + 15s, begun));
      EXPECT_FALSE(co_await names_begun(reader.source, before + 16s, begun));
      EXPECT_EQ(co_await failure_of(reader.open(Resolved{begun.time})), std::nullopt);
      EXPECT_EQ(co_await failure_of(reader.open(Latest{})), std::nullopt);
    }
  });
}

TEST(Point, AWhileAgoIsNotCountedAcrossAStepOfTheClocks) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, kMiB);
    co_await host.protect();
    co_await sleep_for(2min);
    dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(1min);
    co_await sleep_for(30s);
    TestReader reader(estate);
    EXPECT_EQ(co_await failure_of(reader.open(Duration(100s))), ErrorCode::kNotRetained);
    EXPECT_EQ(co_await failure_of(reader.open(Duration(5s))), std::nullopt);
  });
}

TEST(Point, IsParsedAsPeopleWriteIt) {
  EXPECT_EQ(std::get<Duration>(parse_group_point("g@-15m").point), 15min);
  EXPECT_EQ(std::get<std::string>(parse_group_point("g@2020-01-01").point), "2020-01-01");
  EXPECT_EQ(std::get<Timestamp>(parse_group_point("g@1970-01-01T01:00:00.000000001+01:00").point),
            Timestamp(1ns));
  for (const char* bad : {"g", "g@", "@latest", "g@-", "g@-15", "g@../x", "g@25:00", "g@a@b"})
    EXPECT_THROW(parse_group_point(bad), Error) << bad;
}

}  // namespace
}  // namespace varve
