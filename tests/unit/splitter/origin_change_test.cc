// `protect --from` is one step of all its volumes, and each new request gets a point of its own.
#include "base/util/units.h"
#include "origin_rig.h"
#include "rollback_rig.h"

namespace varve::splitter {
namespace {

std::unique_ptr<sim::SimPrimary> disk_with(Estate& estate, const Bytes& content) {
  auto disk = std::make_unique<sim::SimPrimary>(estate.world, content.size());
  if (!content.empty()) disk->tamper(make_write(0, content));
  return disk;
}

Task<> retire(Estate& estate, std::string volume) {
  const ReassignVolumeRequest request{.volume = std::move(volume)};
  co_await estate.admin.call_leader("g", request, 30s);
}

// Returns what the bookmark `then` holds. Both volumes are written after it.
Task<Images> work_past_a_bookmark(Estate& estate, TwoHosts& hosts) {
  co_await hosts.scribble();
  const Images then = hosts.primaries();
  co_await bookmark(estate, "then");
  co_await hosts.scribble();
  co_return then;
}

void go_back(Estate& estate, TestHost& host, const Bytes& content, const std::string& option = "g") {
  host.primary = disk_with(estate, content);
  host.options = {.claims = {{option, "then"}}, .fills = content.empty()};
}

TEST(OriginChange, NoPointHasOneHostsVolumeFromBeforeItAndAnothersFromAfter) {
  for (const bool fills : {true, false}) {
    with_two_hosts([&](Estate& estate, TwoHosts& hosts) -> Task<> {
      const Images then = co_await work_past_a_bookmark(estate, hosts);
      for (TestHost* host : {&hosts.one, &hosts.other}) {
        co_await host->stop();
        go_back(estate, *host, fills ? Bytes() : then.at(host->volume_name));
      }
      co_await hosts.one.start();
      co_await sleep_for(10s);
      const Timestamp between = co_await Estate::moment();
      EXPECT_FALSE((co_await estate.state()).is_protected());
      co_await hosts.one.stop();
      co_await hosts.other.protect();
      EXPECT_FALSE(co_await hosts.history_at(between));
      EXPECT_TRUE(co_await hosts.history_at(co_await Estate::moment()) == then);
    });
  }
}

TEST(OriginChange, ItIsRefusedWhileAnotherHostsOldSplitterRunsAndNamesTheWayOn) {
  for (const bool fills : {true, false}) {
    with_two_hosts([&](Estate& estate, TwoHosts& hosts) -> Task<> {
      const Images then = co_await work_past_a_bookmark(estate, hosts);
      const Images present = hosts.primaries();
      co_await hosts.one.stop();
      go_back(estate, hosts.one, fills ? Bytes(std::string(then.at("v").size(), '\0')) : then.at("v"));
      hosts.one.options.fills = fills;
      std::string refusal;
      hosts.one.options.on_failure = [&](auto&, std::string_view reason) { refusal = reason; };
      co_await expect_refused(hosts.one);
      EXPECT_EQ(co_await count_pins(estate), 0);
      EXPECT_TRUE(co_await hosts.history_at(co_await Estate::moment()) == present);
      const size_t at = refusal.find("g/v@position:");
      if (at == std::string::npos) throw Error(ErrorCode::kFailed, "no way on in {:?}", refusal);
      hosts.one.options.claims = {{"g/v", refusal.substr(at + 4, refusal.find('`', at) - at - 4)}};
      co_await hosts.one.protect();
      EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == then.at("v"));
    });
  }
}

// Only that bookmark lets a host read a volume that it no longer has.
Task<std::string> give_point(Estate& estate) {
  const std::string name = bookmark_for_host("host");
  co_await bookmark(estate, name);
  co_return name;
}

TEST(OriginChange, ARetiredVolumeThatWasWrittenSinceTakesTheOtherHostsBackToo) {
  with_two_hosts([&](Estate& estate, TwoHosts& hosts) -> Task<> {
    co_await hosts.scribble();
    const Images then = hosts.primaries();
    const std::string point = co_await give_point(estate);
    co_await hosts.scribble();
    co_await hosts.one.stop();
    co_await retire(estate, "v");
    go_back(estate, hosts.one, Bytes(std::string(then.at("v").size(), '\0')));
    hosts.one.options = {.claims = {{"g", point}}, .fills = true};
    std::string refusal;
    hosts.one.options.on_failure = [&](auto&, std::string_view reason) { refusal = reason; };
    co_await expect_refused(hosts.one);
    EXPECT_THAT(refusal, testing::HasSubstr("Stop that splitter first"));
    co_await hosts.other.stop();
    co_await hosts.one.start();
    co_await sleep_for(1min);
    EXPECT_FALSE(co_await hosts.history_at(co_await Estate::moment()));
    co_await expect_refused(hosts.other);
    go_back(estate, hosts.other, {});
    hosts.other.options.claims["g"] = point;
    co_await hosts.other.protect();
    EXPECT_TRUE(co_await hosts.history_at(co_await Estate::moment()) == then);
  });
}

TEST(OriginChange, ARetiredVolumeReturnsBesideARunningSplitterIfItLosesNoWriteOrIsNamedAlone) {
  for (const bool is_named_alone : {false, true}) {
    with_two_hosts([&](Estate& estate, TwoHosts& hosts) -> Task<> {
      co_await hosts.scribble();
      const Bytes then = hosts.one.primary->content();
      const std::string point = co_await give_point(estate);
      if (is_named_alone) co_await hosts.one.scribble(5);
      co_await hosts.other.scribble(5);
      co_await hosts.one.stop();
      co_await retire(estate, "v");
      go_back(estate, hosts.one, {});
      hosts.one.options.claims = {{is_named_alone ? "g/v" : "g", point}};
      co_await hosts.one.protect();
      const Images chosen{{"v", then}, {"w", hosts.other.primary->content()}};
      EXPECT_TRUE(co_await hosts.history_at(co_await Estate::moment()) == chosen);
    });
  }
}

TEST(OriginChange, AVolumeThatWentBackToThePointBeforeAndWasWrittenAgainMustGoBackAgain) {
  with_two_hosts([&](Estate& estate, TwoHosts& hosts) -> Task<> {
    const Images then = co_await work_past_a_bookmark(estate, hosts);
    for (TestHost* host : {&hosts.one, &hosts.other}) {
      co_await host->stop();
      go_back(estate, *host, {});
    }
    co_await hosts.protect();
    co_await sleep_for(10s);
    co_await hosts.scribble();
    co_await hosts.one.stop();
    TestHost again(estate, kMiB / 4);
    go_back(estate, again, Bytes(std::string(then.at("v").size(), '\0')));
    again.options.fills = true;
    std::string refusal;
    again.options.on_failure = [&](auto&, std::string_view reason) { refusal = reason; };
    co_await expect_refused(again);
    EXPECT_THAT(refusal, testing::HasSubstr("Stop that splitter first"));
  });
}

TEST(OriginChange, AHostThatWritesAloneMustFollowToo) {
  const auto story = [&](Estate& estate, TwoHosts& hosts) -> Task<> {
    co_await hosts.scribble();
    co_await bookmark(estate, "then");
    co_await hosts.one.scribble(5);
    hosts.other.cut_off();
    co_await hosts.other.scribble(1);
    co_await hosts.one.stop();
    co_await sleep_for(4s);
    go_back(estate, hosts.one, {});
    co_await hosts.one.start();
    estate.network.heal();
    co_await sleep_for(1min);
    EXPECT_FALSE(co_await hosts.history_at((co_await estate.state()).time - 5s));
  };
  with_two_hosts(story, {.on_overload = OverloadPolicy::kGap, .max_stall = 2s});
}

TEST(OriginChange, AnOldDiskEndsNoWaitUntilAnOperatorChoosesIt) {
  with_two_hosts([&](Estate& estate, TwoHosts& hosts) -> Task<> {
    const Images then = co_await work_past_a_bookmark(estate, hosts);
    co_await hosts.one.stop();
    hosts.other.cut_off();
    co_await sleep_for(1s);
    go_back(estate, hosts.one, {});
    co_await hosts.one.start();
    estate.network.heal();
    co_await sleep_for(20s);
    co_await hosts.other.scribble(1);
    EXPECT_FALSE(co_await hosts.history_at(co_await Estate::moment()));
    co_await hosts.other.stop();
    const std::vector<Outage> suspect = (co_await estate.state()).suspect;
    co_await expect_refused(hosts.other);
    hosts.other.options.supersedes_until = co_await Estate::moment();
    co_await hosts.other.protect();
    const Images chosen{{"v", then.at("v")}, {"w", hosts.other.primary->content()}};
    EXPECT_TRUE(co_await hosts.history_at(co_await Estate::moment()) == chosen);
    EXPECT_EQ((co_await estate.state()).suspect, suspect);
  });
}

TEST(OriginChange, OneThatTakesNothingBackGoesOnBesideARunningSplitter) {
  with_two_hosts([&](Estate& estate, TwoHosts& hosts) -> Task<> {
    co_await hosts.scribble();
    hosts.one.kill();
    co_await bookmark(estate, "then");
    co_await hosts.other.scribble(5);
    const Images present = hosts.primaries();
    go_back(estate, hosts.one, {});
    co_await hosts.one.protect();
    EXPECT_TRUE(co_await hosts.history_at(co_await Estate::moment()) == present);
  });
}

TEST(OriginChange, TheOldSplitterOfAVolumeThatWasNamedEndsNoWait) {
  const auto body = [](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    TestHost forgotten(estate, kMiB / 4);
    forgotten.volume_name = "w";
    co_await hosts.one.protect();
    co_await forgotten.protect();
    const Images then{{"v", hosts.one.primary->content()}, {"w", forgotten.primary->content()}};
    co_await bookmark(estate, "then");
    for (TestHost* host : {&hosts.one, &forgotten}) co_await host->scribble(5);
    co_await hosts.one.stop();
    go_back(estate, hosts.one, {});
    hosts.one.second_primary = disk_with(estate, {});
    co_await hosts.one.start();
    co_await sleep_for(10s);
    EXPECT_FALSE((co_await estate.state()).is_protected());
    EXPECT_FALSE(co_await hosts.history_at(co_await Estate::moment()));
    for (TestHost* host : {&hosts.one, &forgotten}) co_await host->stop();
    co_await hosts.one.protect();
    EXPECT_TRUE(co_await hosts.history_at(co_await Estate::moment()) == then);
  };
  simulate(body, {}, 1);
}

TEST(OriginChange, OneVolumeGoesBackAloneIfItIsNamedAloneOrTheOtherIsRetired) {
  for (const int way : {0, 1, 2}) {
    with_two_hosts([&](Estate& estate, TwoHosts& hosts) -> Task<> {
      const Images then = co_await work_past_a_bookmark(estate, hosts);
      co_await hosts.one.stop();
      if (way != 1) co_await hosts.other.stop();
      go_back(estate, hosts.one, {}, way == 2 ? "g" : "g/v");
      co_await hosts.one.start();
      if (way == 2) co_await retire(estate, "w");
      EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == then.at("v"));
    });
  }
}

TEST(OriginChange, EachHostFillsItsVolumeFromAPositionInsideTheOthersFirstCopy) {
  const auto body = [](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    hosts.other.primary->tamper(make_write(0, estate.noise(kKiB)));
    co_await hosts.one.protect();
    co_await hosts.other.protect();
    const Images then = hosts.primaries();
    const std::string point = fmt::format("position:{}", (co_await estate.state()).position.value);
    for (TestHost* host : {&hosts.one, &hosts.other}) {
      co_await host->stop();
      go_back(estate, *host, {});
      host->options.claims["g"] = point;
    }
    co_await with_timeout(1min, "the fills", hosts.protect());
    EXPECT_TRUE(co_await hosts.history_at(co_await Estate::moment()) == then);
  };
  simulate(body, {}, 1);
}

TEST(OriginChange, ALatestThatLacksSavedWritesIsRefusedAndNamesItsPosition) {
  for (const bool fills : {true, false}) {
    const auto body = [&](Estate& estate, TwoHosts& hosts) -> Task<> {
      co_await hosts.other.stop();
      const Bytes held_back = hosts.one.primary->content();
      co_await hosts.one.scribble(5);
      co_await hosts.one.stop();
      go_back(estate, hosts.one, fills ? Bytes() : held_back);
      hosts.one.options.claims["g"] = "latest";
      std::string refusal;
      hosts.one.options.on_failure = [&](auto&, std::string_view reason) { refusal = reason; };
      co_await expect_refused(hosts.one);
      EXPECT_EQ(co_await count_pins(estate), 0);
      const size_t at = refusal.find("position:");
      if (at == std::string::npos) throw Error(ErrorCode::kFailed, "no position in {:?}", refusal);
      hosts.one.options.claims["g"] = refusal.substr(at, refusal.find('`', at) - at);
      co_await hosts.one.start();
      EXPECT_TRUE(co_await hosts.one.volume().read(0, held_back.size()) == held_back);
    };
    with_two_hosts(body, kGapPolicy);
  }
}

TEST(OriginChange, ALatestThatLacksOnlyAnotherHostsWritesNeedsNoConsent) {
  const auto body = [](Estate& estate, TwoHosts& hosts) -> Task<> {
    co_await hosts.scribble();
    co_await hosts.one.stop();
    co_await hosts.other.scribble(5);
    const Images present = hosts.primaries();
    go_back(estate, hosts.one, {});
    hosts.one.options.claims["g"] = "latest";
    co_await hosts.one.protect();
    EXPECT_TRUE(co_await hosts.history_at(co_await Estate::moment()) == present);
  };
  with_two_hosts(body, kGapPolicy);
}

TEST(OriginChange, AMomentThatWaitsForALostHostIsPinnedIfItIsAccepted) {
  const auto body = [](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.protect();
    hosts.other.kill();
    co_await sleep_for(2s);
    co_await hosts.one.scribble(5);
    const Bytes content = hosts.one.primary->content();
    const Timestamp moment = co_await Estate::moment();
    co_await hosts.one.stop();
    go_back(estate, hosts.one, {});
    hosts.one.options.claims["g"] = format_time(moment);
    co_await expect_refused(hosts.one);
    hosts.one.options.accepts_unproven = true;
    co_await with_timeout(2min, "the fill", hosts.one.start());
    EXPECT_TRUE(co_await hosts.one.volume().read(0, content.size()) == content);
  };
  simulate(body, kGapPolicy, 1);
}

TEST(OriginChange, EachNewCloneOfLatestGetsItsOwn) {
  with_one_host([](Estate& estate, TestHost& source) -> Task<> {
    TestHost lab(estate);
    for (const std::string day : {"monday", "friday"}) {
      co_await source.scribble(5);
      lab.volume_name = day;
      lab.primary = disk_with(estate, {});
      lab.options = {.fills = true};
      lab.options.claims["g/" + day] = "g/v@latest";
      co_await lab.protect();
      EXPECT_TRUE(co_await lab.volume().read(0, kSize) == source.primary->content());
      co_await lab.stop();
      co_await retire(estate, day);
    }
  });
}

// The volumes g/u and g/w are both clones of g/v. The disk of the second does not open at first.
Task<> start_half_a_clone(Estate& estate, NewHost& host) {
  host.is_held = false;
  host.volume_name = "u";
  host.options.claims["g"] = "g/v@then";
  for (const char* volume : {"u", "w"}) host.options.named.push_back({"g", volume});
  co_await host.start();
  co_await sleep_for(2min);
  EXPECT_FALSE((co_await estate.state()).is_protected());
  EXPECT_EQ(co_await count_pins(estate), 1);
  co_await host.stop();
}

TEST(OriginChange, AVolumeThatWasNamedServesItsPointOrNothing) {
  const auto body = [](Estate& estate) -> Task<> {
    const Bytes then = co_await make_history(estate);
    NewHost host(estate);
    co_await start_half_a_clone(estate, host);
    host.second_primary = disk_with(estate, estate.noise(kSize));
    const auto claims = std::exchange(host.options.claims, {});
    for (int start = 0; start < 2; ++start) {
      co_await host.start();
      co_await host.volume("g/w").wait_until_started();
      EXPECT_THROW(host.volume("g/w").on_connect(), Error);
      co_await host.stop();
      host.options.claims = claims;
    }
    host.second_primary = disk_with(estate, {});
    co_await host.protect();
    EXPECT_TRUE(co_await host.volume("g/w").read(0, kSize) == then);
    co_await sleep_for(2min);
    EXPECT_EQ(co_await count_pins(estate), 0);
  };
  simulate(body, {}, 1);
}

TEST(OriginChange, AVolumeThatIsTakenOffTheCommandLineIsNoLongerAwaited) {
  const auto body = [](Estate& estate) -> Task<> {
    co_await make_history(estate);
    NewHost host(estate);
    co_await start_half_a_clone(estate, host);
    host.options.named.clear();
    co_await host.protect();
    co_await estate.restore(co_await Estate::moment());
  };
  simulate(body, {}, 1);
}

TEST(OriginChange, AnEarlierOptionIsNotUsedAgainOnceALaterOneIsTakenOff) {
  const auto body = [](Estate& estate) -> Task<> {
    co_await make_history(estate);
    NewHost host(estate);
    for (int disk = 0; disk < 2; ++disk) {
      host.primary = disk_with(estate, {});
      co_await host.start();
      co_await wait_until_whole(estate);
      co_await host.scribble(5);
      co_await host.stop();
      host.options.claims["g/v"] = "latest";
    }
    host.options.claims.erase("g/v");
    co_await host.start();
    co_await host.expect_mirrored();
  };
  simulate(body, {}, 1);
}

}  // namespace
}  // namespace varve::splitter
