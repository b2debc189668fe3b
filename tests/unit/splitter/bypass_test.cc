#include "history/point.h"
#include "protocol/access_messages.h"
#include "unit/splitter/estate.h"
#include "unit/splitter/unproven.h"

namespace varve::splitter {
namespace {

using Outcome = BypassOutcome::Kind;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Task<Outcome> bypass(TestHost& host) { co_return (co_await host.bypass()).at("g").kind; }

Task<std::optional<ErrorCode>> refusal_of_now(Estate& estate) {
  co_return co_await failure_of(estate.restore(co_await Estate::moment()));
}

Task<std::vector<std::string>> warnings_at(Estate& estate, Timestamp time, bool from_store = false) {
  Archive archive({*estate.admin_store, {}}, 8 * kMiB);
  Source source(archive, "g", from_store ? nullptr : &estate.admin);
  const Timestamp resolved = co_await resolve_point(source, Resolved{time});
  co_return caveats_of(source, Resolved{time}, resolved).warnings;
}

Task<> cut_off_and_bypass(TestHost& host) {
  host.cut_off();
  EXPECT_EQ(co_await bypass(host), Outcome::kBypassed);
  co_await host.scribble(3);
}

// So that v is the first volume, which is the one that is restored.
Task<> protect_two_volumes(Estate& estate, TestHost& host) {
  co_await host.protect();
  co_await host.stop();
  host.second_primary = std::make_unique<sim::SimPrimary>(estate.world, kMiB);
  co_await host.protect();
}

TEST(Bypass, FreesAWaitingWriteAndEndsByItselfWithAGapAndAnAuditEntry) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Bytes content = host.primary->content();
    host.cut_off();
    const Promise<> written;
    Scope writing;
    writing.spawn(deliver(host.scribble(1), written));
    co_await sleep_for(20s);
    EXPECT_FALSE(written.settled());
    const Timestamp before = co_await Estate::moment();
    const Instant ordered = now();
    EXPECT_EQ(co_await bypass(host), Outcome::kBypassed);
    co_await written.get();
    EXPECT_LT(now() - ordered, 3s);
    const Timestamp inside = co_await Estate::moment();
    co_await estate.ship();

    estate.network.heal();
    co_await sleep_for(20s);
    co_await host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(estate.restore(inside)), ErrorCode::kInGap);
    EXPECT_TRUE(co_await estate.restore(before) == content);
    const auto entries = co_await estate.admin.call_any(ReadAuditRequest{}, 5s);
    EXPECT_EQ(std::ranges::count(entries, "bypass", &AuditEntry::action), 1);
    host.cut_off();
    EXPECT_EQ(co_await failure_of(with_timeout(1min, "a write", host.scribble(1))), ErrorCode::kUnavailable);
  });
}

TEST(Bypass, ChangesNothingWhileTheLogAnswers) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    EXPECT_EQ(co_await bypass(host), Outcome::kNotNeeded);
    co_await host.scribble(3);
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

// They have one name, as two splitters with one config have.
TEST(Bypass, IsRefusedAcrossSplittersWhereADeadOneCostsNoMoment) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    TestHost second(estate);
    second.volume_name = "w";
    co_await first.protect();
    co_await second.protect();
    first.cut_off();
    EXPECT_EQ(co_await bypass(first), Outcome::kRefused);
    EXPECT_EQ(co_await bypass(second), Outcome::kRefused);
    first.kill();
    estate.network.heal();
    co_await second.scribble(3);
    EXPECT_EQ(co_await refusal_of_now(estate), std::nullopt);
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());

    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "v"}, 5s);
    co_await sleep_for(2s);
    co_await cut_off_and_bypass(second);
  });
}

TEST(Bypass, IsAllowedAcrossHostsThatHaveConsented) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost first(estate);
    TestHost second(estate, kSize, "other");
    second.volume_name = "w";
    co_await first.protect();
    co_await second.protect();
    co_await cut_off_and_bypass(first);
    co_await second.scribble(3);
    EXPECT_EQ(co_await refusal_of_now(estate), ErrorCode::kInGap);
    estate.network.heal();
    co_await first.expect_mirrored();
  };
  simulate(body, {.on_overload = OverloadPolicy::kGap, .max_stall = 24h});
}

TEST(Bypass, AHostThatJoinsMeanwhileMakesNoTornPoint) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    TestHost second(estate, kSize, "other");
    second.volume_name = "w";
    co_await first.protect();
    co_await cut_off_and_bypass(first);
    co_await second.start();
    co_await sleep_for(5s);
    co_await second.scribble(3);
    EXPECT_EQ(co_await refusal_of_now(estate), ErrorCode::kInGap);
    EXPECT_FALSE((co_await estate.state()).is_protected());
    estate.network.heal();
    co_await first.expect_mirrored();
  });
}

TEST(Bypass, ACopyOfTheStateDirectoryIsAnotherSplitter) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    TestHost clone(estate);
    clone.volume_name = "w";
    co_await first.protect();
    clone.state.put_back(first.state.take_copy());
    co_await clone.protect();
    first.cut_off();
    EXPECT_EQ(co_await bypass(first), Outcome::kRefused);
    const GroupState state = co_await estate.state();
    EXPECT_FALSE(state.one_splitter_since);
  });
}

TEST(Bypass, IsAGapEvenIfItsFileIsDamaged) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await cut_off_and_bypass(host);
    const Timestamp inside = co_await Estate::moment();
    co_await host.stop();
    host.state.flip_bit("bypass", 30);
    estate.network.heal();
    co_await host.start();
    co_await host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(estate.restore(inside)), ErrorCode::kInGap);
  });
}

TEST(Bypass, AVolumeThatReturnsWithoutItsSiblingMakesNoTornPoint) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await protect_two_volumes(estate, host);
    host.cut_off();
    EXPECT_EQ(co_await bypass(host), Outcome::kBypassed);
    co_await host.volume("g/w").write(0, estate.noise(10));
    const Timestamp inside = co_await Estate::moment();
    host.kill();
    estate.network.heal();
    auto sibling = std::move(host.second_primary);
    co_await host.start();
    co_await sleep_for(20s);
    co_await host.scribble(3);
    EXPECT_EQ(co_await refusal_of_now(estate), ErrorCode::kInGap);

    co_await host.stop();
    host.second_primary = std::move(sibling);
    co_await host.start();
    co_await host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(estate.restore(inside)), ErrorCode::kInGap);
  });
}

TEST(Bypass, AHeldVolumeWhoseNoteWentBackTakesNoEarlierMomentBack) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.second_primary = std::make_unique<sim::SimPrimary>(estate.world, kMiB);
    host.options.supersedes_until = Timestamp::max();
    co_await host.protect();
    auto snapshot = host.state.take_copy();
    co_await host.volume("g/w").write(0, estate.noise(10));
    co_await sleep_for(2s);
    host.kill();
    co_await sleep_for(2s);
    const Timestamp down = co_await Estate::moment();
    host.state.put_back(snapshot);
    auto sibling = std::move(host.second_primary);
    co_await host.start();
    co_await sleep_for(5s);
    co_await host.stop();
    host.second_primary = std::move(sibling);
    co_await host.protect();
    EXPECT_EQ(co_await failure_of(estate.restore(down)), std::nullopt);
  });
}

TEST(Bypass, EndsWithItsSplitterWhoseSuccessorWaitsAndReportsIt) {
  for (const auto crash : {&TestHost::power_cut, &TestHost::kill}) {
    simulate([=](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      co_await host.scribble(3);
      const Bytes content = host.primary->content();
      host.cut_off();
      co_await sleep_for(5s);
      const Timestamp before = co_await Estate::moment();
      co_await cut_off_and_bypass(host);
      const Timestamp inside = co_await Estate::moment();
      (host.*crash)();
      const Promise<> started;
      Scope starting;
      starting.spawn(deliver(host.start(), started));
      EXPECT_EQ(co_await bypass(host), Outcome::kRefused);
      co_await sleep_for(40s);
      EXPECT_FALSE(started.settled());

      estate.network.heal();
      co_await started.get();
      co_await sleep_for(20s);
      co_await host.expect_mirrored();
      EXPECT_EQ(co_await failure_of(estate.restore(inside)), ErrorCode::kInGap);
      EXPECT_TRUE((co_await ask_for(estate, before)).content == content);
    });
  }
}

TEST(Bypass, BeginsItsGapThoughEveryNodeWasKilledEarlier) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await protect_two_volumes(estate, host);
    co_await host.scribble(3);
    const Bytes content = host.primary->content();
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    co_await sleep_for(10s);
    const Timestamp before = co_await Estate::moment();
    EXPECT_EQ(co_await bypass(host), Outcome::kBypassed);
    co_await host.scribble(3);
    const Timestamp inside = co_await Estate::moment();
    for (const auto& [name, machine] : estate.machines) co_await estate.start_node(name);
    co_await sleep_for(20s);
    co_await host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(estate.restore(inside)), ErrorCode::kInGap);
    EXPECT_TRUE((co_await ask_for(estate, before)).content == content);
  });
}

TEST(Bypass, ASplitterThatOnlyCrashedHoldsNothingBackForAVolumeThatIsLateOrMissing) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await protect_two_volumes(estate, host);
    co_await sleep_for(2s);
    host.kill();
    auto sibling = std::move(host.second_primary);
    co_await host.start();
    co_await sleep_for(5s);
    co_await host.scribble(3);
    const Timestamp without = co_await Estate::moment();
    EXPECT_TRUE((co_await ask_for(estate, without)).content == host.primary->content());
    host.kill();
    host.second_primary = std::move(sibling);
    co_await host.protect();
    co_await sleep_for(5s);
    EXPECT_THAT((co_await estate.state()).unproven_stretches(), IsEmpty());
  });
}

TEST(Bypass, ThatAStateDirectoryHasForgottenStillHoldsAMissingVolume) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await protect_two_volumes(estate, host);
    co_await sleep_for(2s);
    host.cut_off();
    co_await sleep_for(2s);
    const auto state = host.state.take_copy();
    EXPECT_EQ(co_await bypass(host), Outcome::kBypassed);
    co_await host.volume("g/w").write(0, estate.noise(10));
    host.kill();
    host.state.put_back(state);
    host.second_primary.reset();
    estate.network.heal();
    co_await host.start();
    co_await sleep_for(5s);
    co_await host.scribble(3);
    EXPECT_EQ(co_await refusal_of_now(estate), ErrorCode::kInGap);
  });
}

void expect_gap_from_the_bypass(bool restarts, bool is_given_up) {
  simulate([=](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    host.cut_off();
    co_await sleep_for(1s);
    const NodeName leader = (co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s)).leader;
    estate.machines.at(leader).node.reset();
    co_await sleep_for(5s);
    const Timestamp unproven = co_await Estate::moment();
    const Bytes content = host.primary->content();
    EXPECT_EQ(co_await bypass(host), Outcome::kBypassed);
    co_await host.scribble(1);
    const Timestamp inside = co_await Estate::moment();
    if (restarts) host.kill();
    Scope starting;
    if (restarts) starting.spawn(host.start());
    if (is_given_up) {
      for (auto& [name, machine] : estate.machines) machine.node.reset();
      for (const auto& [name, machine] : estate.machines) co_await estate.start_node(name);
      const GiveUpRequest request{.host = "host"};
      EXPECT_THAT(co_await estate.admin.call_leader("g", request, 30s), ElementsAre(HasSubstr("v")));
    }
    estate.network.heal();
    co_await sleep_for(20s);
    EXPECT_EQ(co_await failure_of(estate.restore(inside)), ErrorCode::kInGap);
    if (is_given_up) co_return;
    EXPECT_TRUE(co_await estate.restore(unproven) == content);
  });
}

TEST(Bypass, TakesNoEarlierUnprovenMomentBack) {
  for (const bool restarts : {false, true}) expect_gap_from_the_bypass(restarts, false);
}

TEST(Bypass, IsAGapThoughItsHostWasGivenUp) {
  for (const bool restarts : {false, true}) expect_gap_from_the_bypass(restarts, true);
}

TEST(Bypass, IsAGapThoughThePowerFailsRightAfterItsFirstWrite) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    host.cut_off();
    EXPECT_EQ(co_await bypass(host), Outcome::kBypassed);
    co_await host.scribble(1);
    host.power_cut();
    const Timestamp inside = co_await Estate::moment();
    estate.network.heal();
    co_await host.start();
    co_await sleep_for(20s);
    co_await host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(estate.restore(inside)), ErrorCode::kInGap);
  });
}

enum class Past : uint8_t { kPlain, kInBypass, kOnAnotherMachine };

void expect_refusal_after_going_back(Past past, void (TestHost::*crash)()) {
  simulate([=](Estate& estate) -> Task<> {
    TestHost first(estate);
    TestHost second(estate, kSize, "other");
    second.volume_name = "w";
    co_await first.protect();
    if (past == Past::kInBypass) co_await cut_off_and_bypass(first);
    co_await sleep_for(2s);
    auto snapshot = first.state.take_copy();
    const auto marks = first.options.boot_marks;
    if (past == Past::kOnAnotherMachine) {
      first.kill();
      first.options.boot_marks = marks_in_memory();
      co_await first.start();
    }
    estate.network.heal();
    co_await sleep_for(20s);
    co_await second.protect();
    co_await sleep_for(2s);
    std::invoke(crash, first);
    first.state.put_back(snapshot);
    first.options.boot_marks = marks;
    first.cut_off();
    const Promise<> started;
    Scope starting;
    starting.spawn(deliver(first.start(), started));
    co_await sleep_for(5s);
    EXPECT_EQ(co_await bypass(first), Outcome::kRefused) << "the group tears";
    co_await sleep_for(20s);
    EXPECT_FALSE(started.settled());
  });
}

TEST(Bypass, IsRefusedOnceAStateDirectoryIsBackBeforeANewcomer) {
  for (const Past past : {Past::kPlain, Past::kInBypass, Past::kOnAnotherMachine}) {
    for (const auto crash : {&TestHost::power_cut, &TestHost::kill})
      expect_refusal_after_going_back(past, crash);
  }
}

TEST(Bypass, IsNotServedOnceItsHostHasGoneBackToBeforeIt) {
  for (const auto crash : {&TestHost::power_cut, &TestHost::kill}) {
    simulate([=](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      co_await host.scribble(1);
      const Timestamp before = co_await Estate::moment();
      co_await sleep_for(2s);
      const auto state = host.state.take_copy();
      const auto primary = host.primary->take_copy();
      co_await cut_off_and_bypass(host);
      co_await sleep_for(3s);
      const Timestamp inside = co_await Estate::moment();
      (host.*crash)();
      host.state.put_back(state);
      host.primary->put_back(primary);
      estate.network.heal();
      co_await host.protect();
      co_await sleep_for(20s);
      EXPECT_EQ(co_await failure_of(ask_for(estate, inside)), ErrorCode::kInGap);
      EXPECT_TRUE((co_await ask_for(estate, before)).content == host.primary->content());
      EXPECT_TRUE((co_await ask_for(estate, co_await Estate::moment())).content == host.primary->content());
    });
  }
}

TEST(Bypass, NorIsItIfThatHostComesBackWithANewVolume) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        co_await sleep_for(2s);
        const auto state = host.state.take_copy();
        const auto primary = host.primary->take_copy();
        co_await cut_off_and_bypass(host);
        co_await sleep_for(3s);
        const Timestamp inside = co_await Estate::moment();
        host.power_cut();
        host.state.put_back(state);
        host.primary->put_back(primary);
        host.second_primary = std::make_unique<sim::SimPrimary>(estate.world, kMiB);
        estate.network.heal();
        co_await host.protect();
        co_await sleep_for(20s);
        EXPECT_EQ(co_await failure_of(ask_for(estate, inside)), ErrorCode::kInGap);
      },
      {}, 8);
}

TEST(Bypass, ThatWasReportedCostsALaterCrashNoMoment) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await cut_off_and_bypass(host);
    estate.network.heal();
    co_await sleep_for(30s);
    host.kill();
    co_await sleep_for(5s);
    const Timestamp silent = co_await Estate::moment();
    co_await host.protect();
    EXPECT_TRUE((co_await ask_for(estate, silent)).content == host.primary->content());
  });
}

TEST(Bypass, ASilentHostsMomentsAreRefusedUntilItHasVouched) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Timestamp before = co_await Estate::moment();
    EXPECT_THAT(co_await warnings_at(estate, before), IsEmpty());
    co_await host.scribble(1);
    host.kill();
    co_await sleep_for(3s);
    const Timestamp silent = co_await Estate::moment();
    EXPECT_TRUE(co_await restore_unproven(estate, silent) == host.primary->content());
    EXPECT_THAT(co_await warnings_at(estate, before), IsEmpty());
    co_await host.protect();
    EXPECT_THAT(co_await warnings_at(estate, silent), IsEmpty());

    co_await host.stop();
    co_await sleep_for(3s);
    EXPECT_THAT(co_await warnings_at(estate, co_await Estate::moment()), IsEmpty());
  });
}

TEST(Bypass, ThatIsNeverReportedStaysUnproven) {
  enum class Sequel : uint8_t { kAnotherDisk, kMoved, kRetired };
  for (const Sequel sequel : {Sequel::kAnotherDisk, Sequel::kMoved, Sequel::kRetired}) {
    simulate([=](Estate& estate) -> Task<> {
      TestHost host(estate);
      TestHost next(estate, kSize, sequel == Sequel::kMoved ? "other" : "host");
      co_await host.protect();
      const Timestamp before = co_await Estate::moment();
      co_await host.scribble(1);
      next.primary->tamper(make_write(0, host.primary->content()), sim::SimPrimary::Trace::kNone);
      co_await cut_off_and_bypass(host);
      const Timestamp inside = co_await Estate::moment();
      co_await restore_unproven(estate, inside);
      host.kill();
      estate.network.reset_connections("host");  // Its last records are lost too.
      estate.network.heal();
      if (sequel != Sequel::kAnotherDisk) {
        ReassignVolumeRequest request{.volume = "v"};
        if (sequel == Sequel::kMoved) request.host = "other";
        co_await estate.admin.call_leader("g", request, 5s);
      }
      if (sequel != Sequel::kRetired) co_await next.protect();
      co_await estate.ship();
      for (const bool from_store : {false, true}) {
        co_await restore_unproven(estate, inside, from_store);
        EXPECT_THAT(co_await warnings_at(estate, before, from_store), IsEmpty());
      }
    });
  }
}

TEST(Bypass, JustAfterAHostsLastWordIsRefusedToo) {
  for (const bool is_one_way : {false, true}) {
    const auto body = [=](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      for (const auto& [node, machine] : estate.machines) estate.network.cut(node, "host");
      if (!is_one_way) host.cut_off();
      co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
        if (part == 0) co_await bypass(host);
        if (part == 1) co_await sleep_for(500ms);
        co_await host.scribble(1);
      });
      co_await restore_unproven(estate, co_await Estate::moment());
    };
    simulate(body, {}, 1);
  }
}

TEST(Bypass, AHostThatStoppedCleanlyHoldsNoMomentAndCannotStartAlone) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    TestHost second(estate, kSize, "other");
    second.volume_name = "w";
    co_await first.protect();
    co_await first.stop();
    co_await second.protect();
    first.cut_off();
    Scope starting;
    starting.spawn(first.start());
    co_await sleep_for(5s);
    EXPECT_EQ(co_await bypass(first), Outcome::kRefused);
    EXPECT_EQ(co_await refusal_of_now(estate), std::nullopt);
  });
}

}  // namespace
}  // namespace varve::splitter
