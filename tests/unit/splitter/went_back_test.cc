// A primary, a state directory or a whole host that has gone back to a snapshot.
#include "story.h"

namespace varve::splitter {
namespace {

// A state directory that lacks the last writes cannot judge its pages, so only the comparison finds it then.
TEST(Proof, APrimaryThatAloneWentBackIsKeptThoughItsLastPagesWereWrittenAgain) {
  for (const bool is_noted : {true, false}) {
    tell([&](Story& story) -> Task<> {
      const auto snapshot = story.host.primary->take_copy();
      co_await story.write(kCold);
      for (int i = 0; i < 300; ++i) {
        co_await story.write(kHot + (i % 20 * 4 * kKiB));
        co_await sleep_for(80ms);
      }
      co_await story.remember();
      for (int i = 0; i < 20; ++i) co_await story.host.volume().zero(kHot + (i * 4 * kKiB), 4 * kKiB, false);
      if (is_noted) co_await sleep_for(1200ms);
      story.host.power_cut();
      story.host.primary->put_back(snapshot);
      co_await sleep_for(1s);
      co_await story.expect_start_inside_a_gap(false, is_noted ? 0s : 30s);
    });
  }
}

TEST(Proof, APrimaryThatLacksTheLastWriteIsKept) {
  for (const bool loses_power : {false, true}) {
    tell([&](Story& story) -> Task<> {
      const auto snapshot = story.host.primary->take_copy();
      co_await story.remember();
      co_await story.write(kHot);
      if (loses_power) co_await sleep_for(1200ms);
      loses_power ? story.host.power_cut() : story.host.kill();
      story.host.primary->put_back(snapshot);
      co_await story.expect_start_inside_a_gap();
    });
  }
}

// The snapshot is taken at each step of a start, and then while it serves.
TEST(Proof, AHostThatWentBackStaysBack) {
  for (const Duration delay : {0ms, 2ms, 4ms, 6ms, 9ms, 15ms, 11'000ms}) {
    tell(
        [&](Story& story) -> Task<> {
          TestHost& host = story.host;
          sim::World& world = story.estate.world;
          co_await host.stop();
          sim::SimDisk::Image state;
          sim::SimPrimary::Content primary;
          co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
            if (part == 0) co_return co_await host.start();
            co_await sleep_for(delay);
            state = host.state.take_copy();
            primary = host.primary->take_copy();
          });
          co_await story.write(kHot);
          co_await story.remember();
          if (world.chance(0.5)) {
            co_await host.stop();
          } else {
            co_await sleep_for(300ms);  // A snapshot that lacks less passes for a power cut.
            host.power_cut();
          }
          host.state.put_back(state);
          if (world.chance(0.7)) host.primary->put_back(primary);
          host.options.supersedes_until = co_await Estate::moment();
          co_await story.expect_start_inside_a_gap();
        },
        {Kind::kDevice});
  }
}

TEST(Proof, AHostThatWentBackToJustBeforeItsStopIsSuspectFromTheStop) {
  const auto body = [](Story& story) -> Task<> {
    TestHost& host = story.host;
    co_await story.remember();
    co_await host.stop();
    co_await host.start();
    const auto state = host.state.take_copy();
    const auto primary = host.primary->take_copy();
    co_await story.write(kHot);
    co_await host.stop();
    host.state.put_back(state);
    host.primary->put_back(primary);
    const Timestamp changed = co_await Estate::moment();
    co_await sleep_for(1s);
    host.primary->change_metadata();
    host.options.supersedes_until = co_await Estate::moment();
    co_await story.expect_start_inside_a_gap();
    EXPECT_NE(find_outage((co_await story.estate.state()).suspect, changed), nullptr);
  };
  tell(body, {Kind::kFile});
}

TEST(Proof, AHostThatHadNoLeaveToGoOnAloneTakesBackNoPointWhateverThePolicyIsNow) {
  tell([](Story& story) -> Task<> {
    TestHost& host = story.host;
    const auto state = host.state.take_copy();
    const auto primary = host.primary->take_copy();
    co_await story.write(kHot);
    co_await story.remember();
    co_await sleep_for(2s);
    host.power_cut();
    co_await story.estate.set_policy(kGapPolicy);
    host.state.put_back(state);
    host.primary->put_back(primary);
    host.options.supersedes_until = co_await Estate::moment();
    co_await story.expect_start_inside_a_gap();
  });
}

TEST(Proof, AHostThatWentBackIntoAGapAndStartsAloneOpensItsGapAtTheStop) {
  const auto body = [](Story& story) -> Task<> {
    TestHost& host = story.host;
    host.cut_off();
    co_await story.write(kHot);
    const auto state = host.state.take_copy();
    const auto primary = host.primary->take_copy();
    story.estate.network.heal();
    co_await story.estate.wait_until_protected();
    co_await story.write(kHot);
    co_await story.remember();
    co_await host.stop();
    host.state.put_back(state);
    host.primary->put_back(primary);
    host.options.supersedes_until = co_await Estate::moment();
    host.cut_off();
    co_await host.start();
    co_await story.write(kElsewhere);
    const Timestamp alone = co_await Estate::moment();
    story.estate.network.heal();
    co_await sleep_for(20s);
    co_await story.expect_gap_at(alone);
  };
  tell(body, {Kind::kFile}, kGapPolicy);
}

TEST(Proof, ALaterOutsideWriteDoesNotHideWhatAHostWroteAlone) {
  for (const bool is_away : {false, true}) {
    const auto body = [&](Story& story) -> Task<> {
      TestHost& host = story.host;
      co_await story.remember();
      co_await host.stop();
      host.cut_off();
      co_await host.start();
      co_await story.write(kElsewhere);
      const Timestamp alone = co_await Estate::moment();
      co_await sleep_for(2min);
      if (is_away) host.kill();
      story.tamper(Trace::kQuiet);
      if (is_away) co_await host.start();
      co_await sleep_for(1min);
      story.estate.network.heal();
      co_await sleep_for(20s);
      co_await story.expect_gap_at(alone);
    };
    tell(body, {Kind::kFile}, kGapPolicy);
  }
}

TEST(Proof, MomentsBeforeAStoppedHostIsRestoredStayPoints) {
  enum class Mend : uint8_t { kWritten, kReplaced, kReverted, kStateReverted };
  for (const Mend mend : {Mend::kWritten, Mend::kReplaced, Mend::kReverted, Mend::kStateReverted}) {
    tell([&](Story& story) -> Task<> {
      TestHost& host = story.host;
      const auto state = host.state.take_copy();
      const auto snapshot = host.primary->take_copy();
      co_await story.write(kHot);
      co_await sleep_for(2s);
      if (story.estate.world.chance(0.5)) co_await host.stop();
      host.kill();
      co_await sleep_for(1min);
      co_await story.remember();
      co_await sleep_for(1min);
      if (mend == Mend::kWritten) story.tamper(Trace::kQuiet);
      if (mend == Mend::kReplaced) {
        host.primary = std::make_unique<sim::SimPrimary>(story.estate.world, kSize, story.kind);
        host.primary->tamper(make_write(0, story.content));
      }
      if (mend == Mend::kReverted) host.primary->put_back(snapshot);
      if (mend == Mend::kStateReverted) host.state.put_back(state);
      co_await story.expect_start_inside_a_gap(mend == Mend::kWritten);
      EXPECT_NE(find_outage((co_await story.estate.state()).suspect, story.point), nullptr);
    });
  }
}

TEST(Proof, WritesMadeAloneAreRefusedThoughTheNoteHasForgottenThem) {
  const auto body = [](Story& story) -> Task<> {
    TestHost& host = story.host;
    co_await story.remember();
    co_await host.stop();
    const auto state = host.state.take_copy();
    host.cut_off();
    co_await host.start();
    co_await story.write(kHot);
    const Timestamp alone = co_await Estate::moment();
    co_await sleep_for(10s);
    co_await story.write(kElsewhere);
    host.kill();
    host.state.put_back(state);
    story.estate.network.heal();
    co_await host.start();
    co_await story.expect_gap_at(alone);
  };
  tell(body, {Kind::kFile, Kind::kDevice}, kGapPolicy);
}

}  // namespace
}  // namespace varve::splitter
