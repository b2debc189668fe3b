#include "protocol/access_messages.h"
#include "unit/splitter/estate.h"
#include "world/known_issue.h"

namespace varve::splitter {
namespace {

using Outcome = BypassOutcome::Kind;
using testing::IsEmpty;

Task<Outcome> bypass(TestHost& host) { co_return (co_await host.bypass()).at("g").kind; }

Task<std::optional<ErrorCode>> refusal_of_now(Estate& estate) {
  co_return co_await failure_of(estate.restore(co_await Estate::moment()));
}

Task<> cut_off_and_bypass(TestHost& host) {
  host.cut_off();
  EXPECT_EQ(co_await bypass(host), Outcome::kBypassed);
  co_await host.scribble(3);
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
    co_await host.protect();  // So v is the first volume, which is the one that is restored.
    co_await host.stop();
    host.second_primary = std::make_unique<sim::SimPrimary>(estate.world, kMiB);
    co_await host.protect();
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

TEST(Bypass, StartsACrashedHostAndOutlastsItsNextCrash) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(3);
    const Bytes content = host.primary->content();
    host.power_cut();
    co_await sleep_for(2s);
    const Timestamp before = co_await Estate::moment();
    host.cut_off();
    const Promise<> started;
    Scope starting;
    starting.spawn(deliver(host.start(), started));
    co_await sleep_for(40s);
    EXPECT_FALSE(started.settled());
    const Instant ordered = now();
    EXPECT_EQ(co_await bypass(host), Outcome::kBypassed);
    co_await started.get();
    EXPECT_LT(now() - ordered, 3s);
    co_await host.scribble(3);
    const Timestamp inside = co_await Estate::moment();
    host.power_cut();
    co_await host.start();
    co_await host.scribble(3);

    estate.network.heal();
    co_await sleep_for(20s);
    co_await host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(estate.restore(inside)), ErrorCode::kInGap);
    EXPECT_TRUE(co_await estate.restore(before) == content);
  });
}

TEST(KnownIssue, AHostThatWentBackIsBypassedBesideANewcomer) {
  expect_known_issue("the group tears", [](bool goes_back) {
    const auto body = [=](Estate& estate) -> Task<> {
      TestHost first(estate);
      TestHost second(estate, kSize, "other");
      second.volume_name = "w";
      co_await first.protect();
      co_await sleep_for(2s);
      auto snapshot = first.state.take_copy();
      co_await second.protect();
      co_await sleep_for(2s);
      first.power_cut();
      if (goes_back) first.state.put_back(snapshot);
      first.cut_off();
      const Promise<> started;
      Scope starting;
      starting.spawn(deliver(first.start(), started));
      co_await sleep_for(5s);
      if (co_await bypass(first) == Outcome::kRefused) co_return;
      co_await started.get();
      co_await first.scribble(3);
      co_await second.scribble(3);
      EXPECT_EQ(co_await refusal_of_now(estate), ErrorCode::kInGap) << "the group tears";
    };
    simulate(body, {}, 1);
  });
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
