// A disk is written only if it is as a fill left it, and is served only once it has been judged.
#include "node/admin/messages.h"
#include "node/collect/jobs.h"
#include "node/history/origins.h"
#include "origin_rig.h"
#include "rollback_rig.h"
#include "world/known_issue.h"

namespace varve::splitter {
namespace {

// A held fill has not begun there.
constexpr uint64_t kUnfilled = kSize - (100 * kKiB);

class HeldDevice : public HeldDisk {
 public:
  using HeldDisk::HeldDisk;
  bool can_shrink() const override { return false; }
};

// The volume c/v, which is filled from g/v.
class CloneHost : public NewHost {
 public:
  explicit CloneHost(Estate& estate) : NewHost(estate), estate_(estate) {
    group_name = "c";
    options.claims = {{"c", "g/v@then"}};
  }

  Task<> create_group() {
    group_ = {{estate_.world.random()}, "c", {}};
    co_await estate_.admin.call_any(CreateGroupRequest{group_}, 30s);
  }

  // Returns once the splitter serves on without protection.
  Task<> delete_group() {
    DeleteGroupRequest request{group_};
    request.hosts["v"] = "host";
    co_await estate_.admin.call_any(request, 30s);
    co_await sleep_for(1min);
  }

 private:
  Estate& estate_;
  GroupInfo group_;
};

Task<> until_marked(TestHost& host) {
  while (host.primary->size() == 0 || is_all_zero(host.primary->peek(mark_places(kSize).back())))
    co_await sleep_for(100us);
}

TEST(HalfFilled, AFillThatNeverServedOverwritesNoLaterData) {
  for (const bool is_asked_again : {false, true}) {
    for (const Range mine : {Range{0, kSize}, Range{kFar, 9}, Range{9, 9}}) {
      const auto body = [&](Estate& estate) -> Task<> {
        co_await make_history(estate);
        NewHost host(estate);
        co_await race(host.start(), until_marked(host));
        host.kill();
        host.is_held = false;
        host.primary->tamper(make_write(mine.offset, estate.noise(mine.length)));
        if (!is_asked_again) host.options = {.supersedes_until = Timestamp::max()};
        if (is_asked_again || mine.length < kSize) co_return co_await expect_refused(host);
        const Bytes content = host.primary->content();
        co_await host.protect();
        co_await sleep_for(10s);
        EXPECT_TRUE(host.primary->content() == content);
        EXPECT_EQ(co_await count_pins(estate), 0);
        co_await host.expect_mirrored();
      };
      simulate(body, {}, 1);
    }
  }
}

TEST(HalfFilled, AFillThatNeverServedGoesOnIfItIsAskedForAgain) {
  simulate([](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate, 2);
    NewHost host(estate);
    host.is_held = false;
    for (Duration life = 1ms; life < 1s; life = life * 5 / 4) {
      co_await race(host.start(), sleep_for(life));
      host.power_cut();
    }
    co_await host.start();
    co_await wait_until_whole(estate);
    EXPECT_TRUE(host.primary->content() == then);
    co_await host.expect_mirrored();
  });
}

TEST(HalfFilled, AFileThatWasWrittenJustAfterAKillIsRefused) {
  const auto body = [](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate);
    uint64_t offset = kUnfilled;
    while (!is_all_zero(then.slice(offset, 9))) offset += 9;  // The fill may begin where the point has data.
    NewHost host(estate);
    co_await host.start();
    host.kill();
    host.primary->tamper(make_write(offset, estate.noise(9)));
    co_await expect_refused(host);
  };
  simulate(body, {}, 1);
}

// The entry is of that write, or of the read before it.
TEST(HalfFilled, AMapWhoseLastEntryHasRottedUndoesNoAcknowledgedWrite) {
  for (const int way : {0, 1, 2, 3}) {
    const bool loses_power = way % 2 == 0;
    const auto body = [&](Estate& estate) -> Task<> {
      co_await make_history(estate);
      NewHost host(estate);
      co_await host.start();
      co_await sleep_for(1s);
      if (way >= 2) co_await host.volume().read(kUnfilled, 9);
      co_await host.volume().write(kUnfilled, estate.noise(9));
      loses_power ? host.power_cut() : host.kill();
      std::string map((co_await host.state.load("g@v.pending")).value().text());
      map[map.rfind("varve")] = '?';
      co_await host.state.save("g@v.pending", Bytes(std::move(map)));
      host.is_held = false;
      co_await expect_refused(host);
    };
    simulate(body);
  }
}

TEST(HalfFilled, WhatLiesWhereAWriteWasCutShortIsKeptInTheStateDirectory) {
  for (const int way : {0, 1, 2}) {
    const bool is_device = way == 0;
    const bool is_a_clients = way < 2;
    const auto body = [&](Estate& estate) -> Task<> {
      const Bytes then = co_await make_history(estate);
      NewHost host(estate);
      if (is_device) host.primary = std::make_unique<HeldDevice>(estate.world, kSize, host.is_held);
      co_await host.start();
      co_await sleep_for(5s);
      // A held disk fails so long a write, as it does the fill's.
      if (is_a_clients) co_await failure_of(host.volume().write(kFar, estate.noise(400 * kKiB)));
      host.kill();
      const uint64_t offset = kFar + (70 * kKiB);
      std::string foreign(then.slice(offset, 9).text());
      for (char& byte : foreign) byte = byte == 'x' ? 'y' : 'x';
      host.primary->tamper(make_write(offset, Bytes(foreign)), sim::SimPrimary::Trace::kNone);
      host.is_held = false;
      co_await host.start();
      co_await wait_until_whole(estate);
      EXPECT_TRUE(host.primary->content() == then);
      const auto name = fmt::format("g@v.pending-kept-{}-{:016x}", offset, checksum(Bytes(foreign)));
      EXPECT_EQ(co_await host.state.load(name), Bytes(foreign));
    };
    simulate(body, {}, 1);
  }
}

TEST(HalfFilled, ADeviceIsFilledAroundWhatAnotherProgramWrote) {
  const auto body = [](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate);
    NewHost host(estate);
    host.primary = std::make_unique<HeldDevice>(estate.world, kSize, host.is_held);
    co_await host.start();
    host.kill();
    const Bytes foreign = estate.noise(9);
    host.primary->tamper(make_write(kUnfilled, foreign), sim::SimPrimary::Trace::kNone);
    host.is_held = false;
    co_await host.start();
    co_await sleep_for(1min);
    EXPECT_EQ(host.primary->peek({kUnfilled, 9}), foreign);
    EXPECT_EQ(co_await failure_of(host.volume().read(kUnfilled, 9)), ErrorCode::kDamaged);
    co_await host.volume().write(kUnfilled, then.slice(kUnfilled, 9));
    co_await wait_until_whole(estate);
    EXPECT_TRUE(host.primary->content() == then);
  };
  simulate(body, {}, 1);
}

// The held fill has begun at that offset.
void expect_kept_where_the_fill_was_cut(char byte) {
  const auto body = [&](Estate& estate) -> Task<> {
    co_await make_history(estate);
    NewHost host(estate);
    host.primary = std::make_unique<HeldDevice>(estate.world, kSize, host.is_held);
    co_await host.start();
    co_await sleep_for(5s);
    host.kill();
    const Bytes foreign(std::string(9, byte));
    host.primary->tamper(make_write(kFar, foreign), sim::SimPrimary::Trace::kNone);
    host.is_held = false;
    co_await host.start();
    co_await sleep_for(1min);
    EXPECT_TRUE(host.primary->peek({kFar, 9}) == foreign) << "its bytes are overwritten";
  };
  simulate(body, {}, 1);
}

TEST(HalfFilled, AnotherProgramsDataStaysWhereADevicesFillWasCutShort) {
  expect_kept_where_the_fill_was_cut('x');
}

TEST(KnownIssue, AFillOverwritesWhatItCannotTell) {
  expect_known_issue("its bytes are overwritten",
                     [](bool are_zeros) { expect_kept_where_the_fill_was_cut(are_zeros ? '\0' : 'x'); });
}

TEST(HalfFilled, ADeviceTakesWhatItsFillWroteBeforeAPowerCutForItsOwn) {
  simulate([](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate);
    NewHost host(estate);
    host.primary = std::make_unique<HeldDevice>(estate.world, kSize, host.is_held);
    co_await host.start();
    host.power_cut();
    host.primary->tamper(make_write(kFar, then.slice(kFar, 5000)), sim::SimPrimary::Trace::kNone);
    host.is_held = false;
    co_await host.start();
    co_await with_timeout(1min, "the fill", wait_until_whole(estate));
    EXPECT_TRUE(host.primary->content() == then);
  });
}

TEST(HalfFilled, ADeviceThatHasGrownGoesOnAfterACleanStop) {
  const auto body = [](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate);
    NewHost host(estate);
    host.primary = std::make_unique<HeldDevice>(estate.world, kSize + 4 * kKiB, host.is_held);
    co_await host.start();
    co_await host.stop();
    host.primary->tamper(make_resize(kSize + kMiB), sim::SimPrimary::Trace::kNone);
    host.is_held = false;
    co_await host.start();
    co_await wait_until_whole(estate);
    EXPECT_TRUE(host.primary->peek({0, kSize}) == then);
    co_await host.expect_mirrored();
  };
  simulate(body, {}, 1);
}

TEST(HalfFilled, ADeletedClonesDiskIsNotFilledOnceItHasOtherData) {
  for (const bool has_new_group : {false, true}) {
    const auto body = [&](Estate& estate) -> Task<> {
      co_await make_history(estate);
      CloneHost host(estate);
      co_await host.create_group();
      co_await host.start();
      co_await host.delete_group();
      co_await host.stop();
      host.is_held = false;
      host.primary->tamper(make_write(0, estate.noise(kSize)));
      if (has_new_group) co_await host.create_group();
      host.options = {};
      co_await expect_refused(host);
    };
    simulate(body, {}, 1);
  }
}

TEST(HalfFilled, ADeletedCloneThatIsAsItWasLeftIsStillServed) {
  const auto body = [](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate);
    CloneHost host(estate);
    co_await host.create_group();
    co_await host.start();
    co_await host.delete_group();
    co_await host.stop();
    host.is_held = false;
    co_await host.start();
    EXPECT_EQ(co_await host.volume().read(kFar, 9), then.slice(kFar, 9));
  };
  simulate(body, {}, 1);
}

TEST(HalfFilled, ACloneThatIsMadeAnewWaitsOutAnOutageAndIsNeverServedEmpty) {
  const auto body = [](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate);
    CloneHost host(estate);
    host.is_held = false;
    co_await host.create_group();
    co_await host.start();
    co_await sleep_for(10s);
    co_await host.delete_group();
    co_await host.stop();
    co_await host.create_group();
    host.primary->tamper(make_zero(0, kSize));
    host.cut_off();
    const Promise<> started;
    Scope starting;
    starting.spawn(deliver(host.start(), started));
    co_await sleep_for(1min);
    EXPECT_FALSE(started.settled());
    estate.network.heal();
    co_await started.get();
    EXPECT_TRUE(co_await host.volume().read(0, kSize) == then);
  };
  simulate(body, {}, 1);
}

TEST(HalfFilled, AGapOverItsPointIsReportedAfterAMove) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost source(estate);
    co_await source.protect();
    co_await source.stop();
    co_await sleep_for(1s);
    source.primary->tamper(make_write(0, estate.noise(9)));
    co_await sleep_for(1s);
    co_await bookmark(estate, "then");
    CloneHost clone(estate);
    co_await clone.create_group();
    co_await clone.start();
    co_await clone.stop();
    const ReassignVolumeRequest move{.volume = "v", .host = "other"};
    co_await estate.admin.call_leader("c", move, 30s);
    const JudgeFillsRequest judge{"c"};
    co_await estate.admin.call_any(judge, 30s);
    co_await source.protect();
    EXPECT_EQ(co_await failure_of(estate.admin.call_any(judge, 30s)), ErrorCode::kInGap);
  };
  simulate(body, {}, 1);
}

TEST(HalfFilled, AnEndedFillsPinGoesThoughItsSplitterNeverRunsAgain) {
  for (const bool is_deleted : {false, true}) {
    const auto body = [&](Estate& estate) -> Task<> {
      TestHost source(estate);
      co_await source.protect();
      co_await source.stop();
      co_await sleep_for(1s);
      co_await bookmark(estate, "then");
      CloneHost clone(estate);
      clone.is_held = false;
      co_await clone.create_group();
      co_await clone.start();
      co_await sleep_for(1min);
      co_await clone.stop();
      co_await await_job(estate.admin, CollectRequest{}, 30s);
      EXPECT_EQ(co_await count_pins(estate), 1) << "the source may yet report a gap";
      if (is_deleted) {
        co_await clone.delete_group();
      } else {
        co_await source.protect();
        co_await sleep_for(2min);
        co_await await_job(estate.admin, CollectRequest{}, 30s);
      }
      EXPECT_EQ(co_await count_pins(estate), 0);
    };
    simulate(body, {}, 1);
  }
}

TEST(HalfFilled, ARefusedFillLeavesThePinOfTheOneThatIsUnderWay) {
  const auto body = [](Estate& estate) -> Task<> {
    co_await make_history(estate);
    NewHost host(estate);
    co_await host.start();
    co_await host.stop();
    const auto pins = co_await estate.admin.call_leader("g", ListBookmarksRequest{}, 30s);
    NewHost other(estate);
    other.primary = std::make_unique<HeldDevice>(estate.world, kMiB, other.is_held);
    co_await expect_refused(other);
    EXPECT_TRUE(co_await estate.admin.call_leader("g", ListBookmarksRequest{}, 30s) == pins);
  };
  simulate(body, {}, 1);
}

TEST(HalfFilled, DamageUnderASampledPageFailsOnlyItsOwnReads) {
  const auto body = [](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate);
    const auto packs = co_await take_packs_away(estate);
    NewHost host(estate);
    host.is_held = false;
    co_await host.start();
    EXPECT_EQ(co_await failure_of(host.volume().read(0, 4 * kKiB)), ErrorCode::kDamaged);
    estate.store.objects().insert(packs.begin(), packs.end());
    co_await wait_until_whole(estate);
    EXPECT_TRUE(host.primary->content() == then);
  };
  simulate(body, {}, 1);
}

}  // namespace
}  // namespace varve::splitter
