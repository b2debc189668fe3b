// A doubtful moment is given only on request, and ordinary faults leave every saved write an exact point.
#include "node/admin/messages.h"
#include "unit/splitter/unproven.h"

namespace varve::splitter {
namespace {

using testing::IsEmpty;

// The long reads of a check never end.
class NeverChecked : public sim::SimPrimary {
 public:
  using SimPrimary::SimPrimary;

  Task<Bytes> scan(uint64_t offset, size_t length) override {
    if (length > 16 * kKiB) co_await sleep_for(24h);
    co_return co_await read(offset, length);
  }
};

Task<> bypass_and_write(TestHost& host) {
  host.cut_off();
  EXPECT_EQ((co_await host.bypass()).at("g").kind, BypassOutcome::Kind::kBypassed);
  co_await host.scribble(3);
}

Task<> expect_exact(Estate& estate, Point point, Bytes content, bool from_store = false) {
  const Given given = co_await ask_for(estate, point, {from_store});
  EXPECT_TRUE(given.content == content);
  EXPECT_THAT(given.caveats.warnings, IsEmpty());
}

Task<> take_over(Estate& estate, TestHost& host, std::string name, Bytes content) {
  const ReassignVolumeRequest move{.volume = "v", .host = std::move(name)};
  co_await estate.admin.call_leader("g", move, 5s);
  host.primary = std::make_unique<sim::SimPrimary>(estate.world, kSize);
  host.primary->tamper(make_write(0, content));
  co_await host.protect();
}

TEST(ExactOrRefused, ABypassThatIsNeverReportedLeavesLatestAndNoLaterMoment) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(3);
    const Bytes saved = host.primary->content();
    const Timestamp cut = co_await Estate::moment();
    co_await bypass_and_write(host);
    const Timestamp inside = co_await Estate::moment();
    host.power_cut();
    host.state.wipe();
    co_await estate.ship();
    for (const bool from_store : {false, true}) {
      EXPECT_TRUE(co_await restore_unproven(estate, inside, from_store) == saved);
      co_await expect_exact(estate, Latest{}, saved, from_store);
      EXPECT_LT((co_await ask_for(estate, Latest{}, {from_store})).time, cut + 100ms);
    }
    EXPECT_EQ(co_await failure_of(ask_for(estate, Latest{}, {.accepts_unproven = true})), ErrorCode::kUsage);

    estate.network.heal();
    co_await take_over(estate, host, "host", saved);
    EXPECT_TRUE(co_await restore_unproven(estate, inside) == saved);
    co_await host.expect_mirrored();
  });
}

TEST(ExactOrRefused, LatestKeepsItsWarningThoughWhatHeldItBackEndsWhileItIsRead) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        host.cut_off();
        co_await sleep_for(20s);
        Archive archive({*estate.admin_store, {}}, 8 * kMiB);
        Source source(archive, "g", &estate.admin);
        const Timestamp time = co_await resolve_point(source, Latest{});
        const Caveats at_first = caveats_of(source, Latest{}, time);
        EXPECT_TRUE(at_first.is_held_back);
        estate.network.heal();
        co_await sleep_for(20s);
        co_await source.status();
        EXPECT_EQ(caveats_of(source, Latest{}, time).warnings, at_first.warnings);
        EXPECT_FALSE(caveats_of(source, Latest{}, co_await resolve_point(source, Latest{})).is_held_back);
      },
      kGapPolicy);
}

TEST(ExactOrRefused, AnOldBypassTakesNothingFromTheHostThatWentOn) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    TestHost second(estate, kSize, "other");
    co_await first.protect();
    const Bytes saved = first.primary->content();
    co_await bypass_and_write(first);
    first.kill();
    estate.network.heal();
    co_await take_over(estate, second, "other", saved);
    co_await second.scribble(3);
    const Bytes wanted = second.primary->content();
    const Timestamp point = co_await Estate::moment();
    co_await sleep_for(3s);
    second.kill();
    co_await take_over(estate, first, "host", wanted);
    co_await expect_exact(estate, point, wanted);
  });
}

TEST(ExactOrRefused, APowerCutOfEverythingLeavesEverySavedWriteAnExactPoint) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(5);
    const Given before = co_await ask_for(estate, Latest{});
    host.power_cut();
    for (auto& [name, machine] : estate.machines) {
      machine.node.reset();
      machine.journal.power_cut();
    }
    co_await sleep_for(5s);
    for (const auto& [name, machine] : estate.machines) co_await estate.start_node(name);
    co_await host.start();
    co_await host.scribble(5);
    const Timestamp after = co_await Estate::moment();
    co_await sleep_for(30s);
    co_await expect_exact(estate, before.position, before.content);
    co_await expect_exact(estate, after, host.primary->content());
  });
}

TEST(ExactOrRefused, MomentsDuringACheckAreExact) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary->tamper(make_write(0, estate.noise(kSize)));
    co_await host.protect();
    const Given origin = co_await ask_for(estate, Latest{});
    co_await host.stop();
    host.primary = std::make_unique<NeverChecked>(estate.world, kSize);
    host.primary->tamper(make_write(0, origin.content));
    host.options.claims["g"] = fmt::format("position:{}", origin.position);
    host.options.checked_first = 4 * kKiB;
    co_await host.start();
    co_await host.volume().write(0, estate.noise(4 * kKiB));
    co_await host.volume().read(0, 4 * kKiB);
    co_await host.volume().read(kSize / 2, 4 * kKiB);
    co_await host.volume().write(0, estate.noise(4 * kKiB));
    host.kill();
    EXPECT_TRUE((co_await estate.state()).volumes.begin()->second.unchecked_since);
    const Given latest = co_await ask_for(estate, Latest{});
    EXPECT_TRUE(latest.content == host.primary->content());
    EXPECT_FALSE(latest.caveats.is_held_back);
  });
}

TEST(ExactOrRefused, AGroupThatIsMadeAgainUsesNoPositionOfTheLast) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    co_await first.protect();
    co_await first.scribble(50);
    co_await estate.ship();
    const Position old = (co_await ask_for(estate, Latest{})).position;
    co_await first.stop();
    GroupInfo group = (co_await estate.admin.locate("g", 5s)).group;
    co_await estate.admin.call_any(DeleteGroupRequest{group}, 5s);
    group.id = GroupId{group.id.value + 2};
    co_await estate.admin.call_any(CreateGroupRequest{group}, 15s);

    TestHost second(estate);
    co_await second.protect();
    co_await second.scribble(200);
    co_await estate.ship();
    for (const bool from_store : {false, true}) {
      EXPECT_EQ(co_await failure_of(ask_for(estate, old, {from_store})), ErrorCode::kNotRetained);
      const Position newest = (co_await ask_for(estate, Latest{}, {from_store})).position;
      co_await expect_exact(estate, newest, second.primary->content(), from_store);
    }
  });
}

}  // namespace
}  // namespace varve::splitter
