// The moment before a primary was found changed stays for seven days, whatever else happens.
#include "rollback_rig.h"

namespace varve::splitter {
namespace {

struct Saved {
  Timestamp moment;
  Bytes content;
};

Task<> age(Estate& estate) {
  co_await sleep_for(1min);
  co_await estate.ship();
  co_await thin(estate);
}

Task<Saved> change_while_stopped(Estate& estate, TestHost& host, bool stays_off = false) {
  co_await host.scribble(3);
  const Bytes content = host.primary->content();
  co_await host.stop();
  co_await sleep_for(5s);
  host.primary->tamper(make_write(0, estate.noise(kKiB)));
  if (stays_off) co_await age(estate);
  co_await host.protect();
  co_return Saved{(co_await estate.state()).volumes.begin()->second.divergences.back().moment_before,
                  content};
}

void with_brief_history(const std::function<Task<>(Estate&, TwoHosts&)>& body) {
  const auto protected_body = [&](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.protect();
    co_await body(estate, hosts);
  };
  simulate(protected_body, kBriefPolicy, 1);
}

TEST(WayBack, LaterChangesEndNoPin) {
  with_brief_history([](Estate& estate, TwoHosts& hosts) -> Task<> {
    std::vector<Saved> all(10);
    for (Saved& saved : all) saved = co_await change_while_stopped(estate, hosts.one);
    co_await age(estate);
    for (const Saved& saved : all) EXPECT_TRUE(co_await estate.restore(saved.moment) == saved.content);
  });
}

TEST(WayBack, ItOutlivesItsVolume) {
  with_brief_history([](Estate& estate, TwoHosts& hosts) -> Task<> {
    const Saved saved = co_await change_while_stopped(estate, hosts.one);
    co_await hosts.one.stop();
    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "v"}, 10s);
    co_await age(estate);
    EXPECT_TRUE(co_await estate.restore(saved.moment) == saved.content);
  });
}

TEST(WayBack, ItIsStillRetainedThoughTheHostWasOffForLong) {
  with_brief_history([](Estate& estate, TwoHosts& hosts) -> Task<> {
    const Saved saved = co_await change_while_stopped(estate, hosts.one, true);
    co_await age(estate);
    EXPECT_TRUE(co_await estate.restore(saved.moment) == saved.content);
  });
}

TEST(WayBack, ItEndsByTheClockThatHistoryAgesBy) {
  with_brief_history([](Estate& estate, TwoHosts& hosts) -> Task<> {
    const Saved saved = co_await change_while_stopped(estate, hosts.one);
    GroupState state = co_await estate.state();
    EXPECT_FALSE(state.expire_alerts(std::exchange(state.time, state.time + std::chrono::days(8))));
    EXPECT_THAT(with_pins_of_log({}, state), testing::Contains(saved.moment));
    EXPECT_TRUE(state.expire_alerts(state.time));
    EXPECT_THAT(with_pins_of_log({}, state), testing::Not(testing::Contains(saved.moment)));
  });
}

}  // namespace
}  // namespace varve::splitter
