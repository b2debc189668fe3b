// A write reaches the log after its host's promise not to bypass has run out. See bypass_rule.h.
#include "stored/format/doubts.h"
#include "stored/timeline/retention.h"
#include "unit/splitter/unproven.h"

namespace varve::splitter {
namespace {

TEST(LateWrite, ThatHasWaitedThroughABypassDatesNoExactMoment) {
  size_t late = 0;
  simulate(
      [&](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        co_await sleep_for(1s);
        const Bytes before = host.primary->content();
        host.cut_off();
        Scope writing;
        writing.spawn(host.scribble(1));
        EXPECT_EQ((co_await host.bypass()).at("g").kind, BypassOutcome::Kind::kBypassed);
        const Timestamp bypassed = co_await Estate::moment();
        co_await writing.join();
        const Bytes sent = host.primary->content();
        co_await host.scribble(3);
        host.power_cut();
        estate.network.heal();
        co_await sleep_for(5s);
        co_await estate.ship();

        for (const bool from_store : {false, true}) {
          const Given latest = co_await ask_for(estate, Latest{}, {from_store});
          EXPECT_LT(latest.time, bypassed);
          EXPECT_TRUE(latest.content == before);
          EXPECT_TRUE((co_await ask_for(estate, latest.time, {from_store})).content == before);
        }
        const Timestamp label = (co_await estate.state()).volumes.begin()->second.written_at;
        if (label < bypassed) co_return;  // The network has dropped that write.
        ++late;
        EXPECT_TRUE(co_await restore_unproven(estate, label) == sent);
      },
      {}, 6);
  EXPECT_GT(late, 0);
}

TEST(LateWrite, ThatWasAcknowledgedIsInLatestThoughItsHostDiesAtOnce) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        co_await sleep_for(1s);
        host.cut_off();
        co_await sleep_for(3s);
        Scope healing;
        healing.spawn([&]() -> Task<> {
          co_await sleep_for(1s);
          estate.network.heal();
        });
        co_await host.scribble(1);
        const Bytes acknowledged = host.primary->content();
        host.cut_off();
        host.power_cut();
        co_await sleep_for(5s);
        const Given latest = co_await ask_for(estate, Latest{});
        EXPECT_TRUE(latest.content == acknowledged);
        EXPECT_TRUE((co_await ask_for(estate, latest.time)).content == acknowledged);
      },
      {}, 10);
}

// Such a splitter acknowledged it at once.
TEST(LateWrite, OfASplitterUpTo050StaysInLatestThoughItsLabelIsNoTime) {
  const Timestamp promised{100s};
  const Timestamp label = promised + 5s;
  GroupState state{.time = label + 5s, .first_point = Timestamp{1s}};
  VolumeState& volume = state.volumes[VolumeId{1}];
  volume = {.host = "host", .phase = VolumePhase::kProtected, .clean_at = label, .written_at = label};
  volume.may_bypass = true;
  volume.no_bypass_until = promised;
  const auto newest = [&](Naming naming) {
    return point_at_or_before(date_of_latest(state.time, state), exact_view(state), {}, naming);
  };
  EXPECT_EQ(newest(Naming::kAny), label);
  EXPECT_EQ(newest(Naming::kByTime), promised);
  volume.awaits_promises = true;
  EXPECT_EQ(newest(Naming::kAny), promised);
}

}  // namespace
}  // namespace varve::splitter
