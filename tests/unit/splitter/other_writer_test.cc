// What must not go ahead while another program may have written the primary, or may yet.
#include "estate.h"
#include "world/known_issue.h"

namespace varve::splitter {
namespace {

class SharedPrimary : public sim::SimPrimary {
 public:
  using SimPrimary::SimPrimary;

  Task<Traces> traces() override {
    Traces read = co_await SimPrimary::traces();
    read.writer = writer;
    read.closes = closes;
    read.open_for = 2 * kBetweenLooks;
    co_return read;
  }

  uint32_t writer = 0;
  uint64_t closes = 0;
};

TEST(OtherWriter, KeepsDoubtFromBeingSettledUntilItHasGoneAndItsWriteIsInHistory) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary = std::make_unique<SharedPrimary>(estate.world, kSize);
    auto& primary = dynamic_cast<SharedPrimary&>(*host.primary);
    co_await host.protect();
    primary.writer = 77;
    co_await sleep_for(30s);
    primary.tamper(make_write(700 * kKiB, estate.noise(10)), sim::SimPrimary::Trace::kNone);
    EXPECT_EQ(co_await failure_of(estate.order({.kind = OrderKind::kSettle})), ErrorCode::kFailed);

    primary.writer = 0;
    ++primary.closes;
    co_await estate.order({.kind = OrderKind::kSettle});
    EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == primary.content());
    EXPECT_THAT((co_await estate.state()).suspect, testing::SizeIs(1));
  });
}

TEST(OtherWriter, ThatWritesBeforeAStopAndClosesAfterItIsFoundOut) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary = std::make_unique<SharedPrimary>(estate.world, kSize);
    auto& primary = dynamic_cast<SharedPrimary&>(*host.primary);
    co_await host.protect();
    primary.writer = 77;
    co_await sleep_for(30s);
    primary.tamper(make_write(700 * kKiB, estate.noise(10)), sim::SimPrimary::Trace::kNone);
    co_await host.stop();

    primary.writer = 0;
    co_await host.protect();
    co_await estate.order({.kind = OrderKind::kSettle});
    EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == primary.content());
  });
}

// Returns whether the moment between another's write and its overwriting has a warning.
Task<bool> warns_of_an_overwritten_write(Estate& estate, bool is_seen) {
  TestHost host(estate);
  host.primary = std::make_unique<SharedPrimary>(estate.world, kSize);
  auto& primary = dynamic_cast<SharedPrimary&>(*host.primary);
  co_await host.protect();
  const Timestamp before = co_await Estate::moment();
  co_await sleep_for(1s);
  if (is_seen) primary.writer = 77;
  co_await sleep_for(30s);
  primary.tamper(make_write(700 * kKiB, estate.noise(10)), sim::SimPrimary::Trace::kNone);
  const Timestamp lacking = co_await Estate::moment();
  co_await host.volume().write(700 * kKiB, estate.noise(4 * kKiB));
  if (std::exchange(primary.writer, 0) != 0) ++primary.closes;
  co_await sleep_for(1s);
  const Timestamp after = co_await Estate::moment();
  co_await estate.order({.kind = OrderKind::kVerify});
  const GroupState state = co_await estate.state();
  EXPECT_THAT(state.gaps, testing::IsEmpty());
  EXPECT_EQ(find_outage(state.suspect, before), nullptr);
  EXPECT_EQ(find_outage(state.suspect, after), nullptr);
  co_return find_outage(state.suspect, lacking) != nullptr;
}

TEST(OtherWriter, LeavesJustItsMomentsSuspectThoughNoComparisonFindsItsWrite) {
  simulate(
      [](Estate& estate) -> Task<> { EXPECT_TRUE(co_await warns_of_an_overwritten_write(estate, true)); });
}

TEST(KnownIssue, RecopyHidesAnOutsideWrite) {
  expect_known_issue("it has no warning", [](bool is_unreported) {
    const auto body = [&](Estate& estate) -> Task<> {
      EXPECT_TRUE(co_await warns_of_an_overwritten_write(estate, !is_unreported)) << "it has no warning";
    };
    simulate(body, {}, 1);
  });
}

}  // namespace
}  // namespace varve::splitter
