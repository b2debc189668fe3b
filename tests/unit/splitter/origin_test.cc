// `protect --from`, with and without `--fill`.
#include "history/moment.h"
#include "history/point.h"
#include "node/admin/messages.h"
#include "node/collect/jobs.h"
#include "origin_rig.h"

namespace varve::splitter {
namespace {

Task<> collect(Estate& estate) { co_await await_job(estate.admin, CollectRequest{}, 30s); }

TEST(Origin, OnlyWhatHasChangedSinceIsCopiedAndTheFirstWriteIsInAPoint) {
  for (const bool fills : {false, true}) {
    for (const size_t later : {0, 3}) {
      simulate(
          [&](Estate& estate) -> Task<> {
            const Bytes then = co_await make_history(estate, later);
            const uint64_t logged = (co_await estate.state()).bytes;
            NewHost host(estate, fills ? Bytes() : then);
            co_await host.start();
            co_await host.volume().write(kFar - 9, Bytes(std::string("first")));
            const Timestamp first = co_await Estate::moment();
            EXPECT_TRUE((co_await estate.restore(first)).text() ==
                        std::string(then.text()).replace(kFar - 9, 5, "first"));
            EXPECT_FALSE(co_await is_unproven(estate, first));
            EXPECT_EQ(co_await count_pins(estate), 1);
            host.is_held = false;
            co_await wait_until_whole(estate);
            EXPECT_FALSE(co_await is_unproven(estate, first));
            EXPECT_EQ((co_await estate.state()).bytes - logged, 5 + (later * 4 * kKiB));
            EXPECT_TRUE((co_await estate.state()).suspect.empty());
            co_await host.expect_mirrored();
            co_await sleep_for(10s);
            EXPECT_EQ(co_await count_pins(estate), 0);
          },
          {}, 1);
    }
  }
}

TEST(Origin, AWrongByteCostsNoMomentWhetherOrNotItIsOverwritten) {
  for (const int way : {0, 1, 2, 3}) {
    const bool overwrites = way % 2 == 0;
    const bool loses_power = way < 2;
    simulate([&](Estate& estate) -> Task<> {
      const Bytes then = co_await make_history(estate);
      const Timestamp before = co_await Estate::moment();
      NewHost host(estate, then);
      host.flip(kFar + 1);
      co_await host.start();
      const Timestamp first = co_await Estate::moment();
      const Bytes written = estate.noise(overwrites ? 200 : 101);
      co_await host.volume().write(kFar - 100, written);
      if (loses_power) host.power_cut();
      host.is_held = false;
      if (loses_power) co_await host.start();
      co_await sleep_for(1min);
      EXPECT_EQ(co_await reports_difference(estate), !overwrites);
      EXPECT_EQ((co_await volume_of(estate)).unchecked_since.has_value(), !overwrites);
      const Bytes right(std::string(then.text()).replace(kFar - 100, written.size(), written.text()));
      EXPECT_TRUE(co_await host.volume().read(0, right.size()) == right);
      EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == right);
      EXPECT_TRUE(co_await estate.restore(first) == then);
      EXPECT_TRUE(co_await estate.restore(before) == then);
      EXPECT_FALSE(co_await is_unproven(estate, first));
      EXPECT_TRUE((co_await estate.state()).suspect.empty());
    });
  }
}

TEST(Origin, WritesWaitForNoStoreAndACheckOutlastsCrashes) {
  simulate([](Estate& estate) -> Task<> {
    NewHost host(estate, co_await make_history(estate));
    co_await host.start();
    estate.store.faults().down = true;
    co_await host.scribble(50);
    estate.store.faults().down = false;
    const Bytes content = host.primary->content();
    const Timestamp early = co_await Estate::moment();
    co_await race(host.scribble(1000), sleep_for(20ms));
    host.power_cut();
    co_await host.start();
    host.is_held = false;
    co_await host.scribble(300);
    co_await wait_until_whole(estate);
    EXPECT_FALSE(co_await is_unproven(estate, early));
    EXPECT_TRUE(co_await estate.restore(early) == content);
    co_await host.expect_mirrored();
  });
}

TEST(Origin, ACheckThatHasLostItsMapGoesByAllOfTheDisk) {
  for (const int way : {0, 1, 2, 3}) {
    const bool loses_all = way % 2 == 0;
    const bool is_wrong = way < 2;
    simulate(
        [&](Estate& estate) -> Task<> {
          const Bytes then = co_await make_history(estate, 1);  // So that something is copied.
          NewHost host(estate, then);
          if (is_wrong) host.flip(kFar + 9);
          co_await host.start();
          const Timestamp first = co_await Estate::moment();
          co_await host.volume().write(kFar, estate.noise(1));
          co_await host.stop();
          co_await host.state.remove("g@v.pending");
          if (loses_all) host.state.wipe();
          host.options.claims.clear();
          host.is_held = false;
          if (is_wrong) {
            co_await expect_refused(host);
            host.options.supersedes_until = co_await Estate::moment();
          }
          co_await host.start();
          co_await wait_until_whole(estate);
          EXPECT_FALSE(co_await is_unproven(estate, first));
          EXPECT_TRUE(co_await estate.restore(first) == then);
          co_await host.expect_mirrored();
        },
        {}, 1);
  }
}

TEST(Fill, ZerosBesideDataStayHoles) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost source(estate);
    source.primary->tamper(make_write(kFar, estate.noise(4 * kKiB)));
    co_await source.protect();
    co_await bookmark(estate, "then");
    co_await source.stop();
    NewHost host(estate);
    host.is_held = false;
    co_await host.start();
    co_await wait_until_whole(estate);
    EXPECT_TRUE(host.primary->content() == source.primary->content());
    EXPECT_TRUE((co_await host.primary->extents({kFar + (4 * kKiB), 4 * kKiB}, 1)).at(0).is_hole);
  };
  simulate(body, {}, 1);
}

TEST(Fill, HistoryFollowsNoUnfilledRangeAfterAPowerCut) {
  simulate([](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate);
    NewHost host(estate);
    co_await host.start();
    const size_t gaps = (co_await estate.state()).gaps.size();
    std::string saved(then.text());
    std::string sent = saved;
    for (uint64_t life = 0; life < 6; ++life) {
      const auto write = [&](size_t index) -> Task<> {
        const uint64_t offset = (index * 20'000) + (life * 3000);
        const Bytes content = estate.noise(2000);
        sent.replace(offset, 2000, content.text());
        co_await host.volume().write(offset, content);
        saved.replace(offset, 2000, content.text());
      };
      co_await race(parallel_for(100, 8, write), sleep_for(estate.world.between(1ms, 20ms)));
      host.power_cut();
      host.is_held = life < 4;
      co_await host.start();
    }
    co_await wait_until_whole(estate);
    const std::string found(host.primary->content().text());
    size_t wrong = 0;
    for (size_t at = 0; at < found.size(); ++at)
      wrong += found[at] != saved[at] && found[at] != sent[at] ? 1 : 0;
    EXPECT_EQ(wrong, 0);
    EXPECT_EQ((co_await estate.state()).gaps.size(), gaps);
    co_await host.expect_mirrored();
  });
}

TEST(Fill, AStartThatHasLostItsMapRefusesWhateverItIsTold) {
  simulate(
      [](Estate& estate) -> Task<> {
        co_await make_history(estate);
        NewHost host(estate);
        co_await host.start();
        const Bytes old_map = (co_await host.state.load("g@v.pending")).value();
        for (const uint64_t offset : {kFar, kFar + 100})
          co_await host.volume().write(offset, estate.noise(5));
        const Bytes latest = co_await estate.restore(co_await Estate::moment());
        co_await host.stop();
        const Bytes map = (co_await host.state.load("g@v.pending")).value();
        const Bytes damaged(std::string(map.text()).replace(map.text().find("varve", 20), 1, "?"));
        for (const Bytes& bad : {old_map, damaged, map.slice(0, map.size() / 2), Bytes()}) {
          co_await host.state.save("g@v.pending", bad);
          co_await expect_refused(host);
        }
        host.state.wipe();
        host.is_held = false;
        co_await expect_refused(host);
        host.options.fills = false;
        co_await expect_refused(host);
        host.options = {.supersedes_until = Timestamp::max()};
        co_await expect_refused(host);

        NewHost next(estate);
        next.is_held = false;
        next.options.claims["g"] = "latest";
        co_await next.start();
        co_await wait_until_whole(estate);
        EXPECT_TRUE(next.primary->content() == latest);
        co_await sleep_for(10s);
        EXPECT_EQ(co_await count_pins(estate), 0);
      },
      {}, 1);
}

TEST(Fill, ADiskIsWholeBeforeItsLastMarkIsOverwritten) {
  simulate([](Estate& estate) -> Task<> {
    std::string content((co_await make_history(estate)).text());
    NewHost host(estate);
    co_await host.start();
    const std::vector<Range> marks = co_await find_marks(*host.primary);
    EXPECT_EQ(marks, mark_places(kSize));
    const auto overwrite = [&](size_t index) -> Task<> {
      const uint64_t offset = marks[index].offset;
      content.replace(offset + 3, 4, "mine");
      co_await host.volume().write(offset + 3, Bytes(std::string("mine")));
      EXPECT_EQ((co_await host.volume().read(offset - 9, 600)).text(), content.substr(offset - 9, 600));
    };
    co_await parallel_for(marks.size() - 2, 4, overwrite);
    host.is_held = false;
    co_await parallel_for(2, 2, [&](size_t index) { return overwrite(marks.size() - 1 - index); });
    EXPECT_TRUE(host.primary->content().text() == content);
    co_await wait_until_whole(estate);
    co_await host.expect_mirrored();
  });
}

// Until the new session's first check, the log has a page of the old disk, which may still be pending.
TEST(Fill, ItGoesOnThoughTheLogNeverHeardThatItWasServed) {
  simulate([](Estate& estate) -> Task<> {
    TestHost old(estate);
    co_await old.protect();
    co_await old.volume().write(kFar, estate.noise(400 * kKiB));
    co_await sleep_for(2s);
    co_await bookmark(estate, "then");
    old.kill();
    NewHost host(estate);
    const auto until_noted_as_served = [&]() -> Task<> {
      for (Note note; note.origin.map == 0 || note.origin.is_new; co_await sleep_for(100us)) {
        try {
          note = open_note((co_await host.state.load("g@v.note")).value_or(Bytes()));
        } catch (const Error&) {
          note = {};  // It is being saved.
        }
      }
    };
    co_await race(host.start(), until_noted_as_served());
    host.kill();
    host.is_held = false;
    co_await host.start();
    co_await wait_until_whole(estate);
    EXPECT_TRUE(host.primary->content() == old.primary->content());
  });
}

TEST(Fill, AWriteThatTheMapCannotTakeFailsAndLeavesTheVolumeRight) {
  simulate([](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate);
    NewHost host(estate);
    co_await host.start();
    host.state.fail_syncs(true);
    EXPECT_EQ(co_await failure_of(host.volume().write(kFar, estate.noise(5))), ErrorCode::kFailed);
    host.state.fail_syncs(host.is_held = false);
    co_await wait_until_whole(estate);
    EXPECT_TRUE(host.primary->content() == then);
    co_await host.expect_mirrored();
  });
}

TEST(Fill, ItsPointOutlastsRetentionAndItsGroupIsNotDeleted) {
  simulate(
      [](Estate& estate) -> Task<> {
        const Bytes then = co_await make_history(estate);
        NewHost host(estate);
        co_await host.start();
        co_await host.volume().write(kFar, Bytes(std::string("mine")));
        host.kill();
        co_await sleep_for(3min);
        co_await estate.ship();
        co_await collect(estate);
        const DeleteGroupRequest deletion{(co_await estate.admin.locate("g", 30s)).group};
        EXPECT_EQ(co_await failure_of(estate.admin.call_any(deletion, 30s)), ErrorCode::kFailed);
        host.is_held = false;
        co_await host.start();
        co_await wait_until_whole(estate);
        EXPECT_TRUE(host.primary->content().text() == std::string(then.text()).replace(kFar, 4, "mine"));
        co_await sleep_for(10s);
        co_await estate.admin.call_any(deletion, 30s);
      },
      {.keep_all = 1min, .keep = {}}, 1);
}

TEST(Fill, AnotherHostGetsOnlyThePointThatItWasGiven) {
  simulate(
      [](Estate& estate) -> Task<> {
        const Bytes then = co_await make_history(estate);
        NewHost other(estate, {}, "other");
        other.is_held = false;
        other.volume_name = "w";
        other.options.claims["g"] = "g/v@then";
        co_await expect_refused(other);
        co_await bookmark(estate, "for-host-other");

        const auto network = estate.network.attach({Role::kHost, "other"});
        RpcClient rpc(*network);
        ClusterClient cluster(rpc, Estate::seeds());
        const PinOriginRequest pin{"g", "v", "for-host-other", "g/w"};
        const PinnedOrigin pinned = co_await cluster.call_any(pin, 30s);
        ReadOriginRequest read{pinned.origin, std::vector(1, Range{7, 9})};
        EXPECT_EQ((co_await cluster.call_any(read, 30s)).content, then.slice(7, 9));
        read.origin.position = read.origin.position + 1;
        EXPECT_EQ(co_await failure_of(cluster.call_any(read, 30s)), ErrorCode::kUsage);

        other.options.claims["g"] = "g/v@for-host-other";
        co_await other.protect();
        EXPECT_TRUE(other.primary->content() == then);
      },
      {}, 1);
}

}  // namespace
}  // namespace varve::splitter
