// A silent copy returns to a volume that is in an open gap. No process can go back with its memory here, so
// the dead leader's journal is given writes that its follower has never seen.
#include "../splitter/estate.h"
#include "base/util/units.h"
#include "history/moment.h"
#include "history/point.h"
#include "node/journal/journal.h"
#include "node/log/placement.h"
#include "protocol/attachment.h"
#include "world/known_issue.h"

namespace varve::splitter {
namespace {

struct Story {
  Task<> begin() {
    co_await host.protect();
    co_await host.scribble(50);
    if (other) co_await other->protect();
    co_await estate.ship();
    co_await host.scribble(10);
    co_await sleep_for(1s);
    host.kill();
    if (host.second_primary) co_await write_in_gap("w");
    co_await sleep_for(1s);
    before = host.primary->content();
    saved.assign(before.view().begin(), before.view().end());
    log = co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s);
    const StreamId stream{log.group.id, (co_await placement()).open.epoch};
    const std::vector<NodeName> silent(log.copies.begin(), log.copies.end() - 1);
    for (const NodeName& node : silent) estate.machines.at(node).node.reset();

    std::vector<Record> unseen;
    for (GroupState lost = log.state; unseen.size() < 20;) {
      Record& record = unseen.emplace_back(make_write(unseen.size() * 3000, estate.noise(4 * kKiB)));
      std::ranges::copy(record.payload.view(), saved.data() + record.offset);
      record.volume = lost.find_volume("v").value();
      record.write = lost.volumes.at(record.volume).last_write + 1;
      record.position = lost.position + 1;
      record.time = lost.time + 1us;
      record.hash = record.hash_after(lost.hash);
      lost.apply(record);
    }
    for (size_t copy = 0; copy < silent.size(); ++copy) {
      const auto journal = co_await Journal::open(estate.machines.at(silent[copy]).journal, 64 * kMiB);
      for (size_t index = 0; index < unseen.size(); ++index) {
        const bool is_damaged = silent.size() > 1 && index % 5 == 1 + copy;
        if (!is_damaged) co_await journal->append(stream, {unseen[index]});
      }
    }
    co_await sleep_for(5s);
  }

  Task<Placement> placement() const {
    co_return (co_await load<Placement>(*kv, placement_key(log.group.id))).value;
  }

  Task<VolumeView> describe(std::string volume = "v") {
    return client.call_leader("g", DescribeVolumeRequest{.volume = std::move(volume)}, 30s);
  }

  Task<> report_loss() {
    VolumeView view = co_await describe();
    view.state.last_write = view.state.last_write + 20;
    Attachment ahead(client, view);
    EXPECT_EQ(co_await failure_of(ahead.wait_until_saved(ahead.append(make_zero(0, 512)))),
              ErrorCode::kInGap);
  }

  // Over some of the lost writes and beside them, with a new size.
  Task<> write_in_gap(std::string volume = "v") {
    const VolumeState last = (co_await describe(volume)).state;
    const AttachRequest request{.volume = volume,
                                .session = {estate.world.random()},
                                .replaces = last.session,
                                .lineage = last.lineage};
    Attachment feed(client, co_await client.call_leader("g", request, 30s));
    if (last.phase == VolumePhase::kProtected) feed.append(make_record(RecordKind::kLapse));
    feed.append(make_write(30 * kKiB, estate.noise(300 * kKiB)));
    feed.append(make_zero(512 * kKiB, 200 * kKiB));
    co_await feed.wait_until_saved(feed.append(make_resize(estate.world.chance(0.5) ? kMiB : 3 * kMiB)));
  }

  Task<> expect_latest(Bytes content, bool is_unproven, std::string volume = "v") {
    const GroupState state = co_await estate.state();
    const VolumeId id = state.find_volume(volume).value();
    while ((co_await estate.admin.call_leader("g", LogStatusRequest{}, 30s)).released < state.last_news)
      co_await sleep_for(1s);
    Archive archive({*estate.admin_store, {}}, 8 * kMiB);
    for (ClusterClient* cluster : {&estate.admin, static_cast<ClusterClient*>(nullptr)}) {
      Source source(archive, "g", cluster);
      Timestamp time = co_await resolve_point(source, Latest{});
      if (is_unproven) {  // `latest` stays before it, and names it.
        const std::string warning = caveats_of(source, Latest{}, time).warnings.at(0);
        time = parse_time(warning.substr(warning.rfind(' ') + 1));
        source.accept_unproven();
        co_await resolve_point(source, time);
      }
      const auto moment = co_await Moment::open(source, {time});
      EXPECT_TRUE(co_await moment->read(id, 0, moment->volumes().at(id).size) == content)
          << volume << " is wrong";
      EXPECT_EQ(caveats_of(source, time, time).is_unproven, is_unproven);
    }
  }

  Task<> expect_salvaged() {
    co_await expect_latest(Bytes::copy_of(saved), true);
    EXPECT_TRUE((co_await placement()).unheard.empty());
    EXPECT_EQ(co_await failure_of(estate.restore(co_await Estate::moment())), ErrorCode::kInGap);
  }

  Estate& estate;
  TestHost host{estate};
  std::optional<TestHost> other;
  std::unique_ptr<Kv> kv = estate.etcd.attach("admin");
  std::unique_ptr<Network> network = estate.network.attach({Role::kHost, "host"});
  RpcClient rpc{*network};
  ClusterClient client{rpc, Estate::seeds()};
  LogStatus log;
  Bytes before;
  std::vector<uint8_t> saved;
};

void tell(const std::function<Task<>(Story&, Estate&)>& body, const GroupPolicy& policy = {}) {
  simulate(
      [&](Estate& estate) -> Task<> {
        Story story{estate};
        co_await body(story, estate);
      },
      policy);
}

TEST(Salvage, ASilentCopysWritesBecomeLatestThoughTheirHostWasLostInsideTheGap) {
  for (const Duration away : {Duration(0s), Duration(3min)}) {
    tell(
        [&](Story& story, Estate& estate) -> Task<> {
          co_await story.begin();
          co_await story.report_loss();
          co_await story.write_in_gap();
          co_await story.expect_latest(story.before, false);
          co_await sleep_for(away);
          co_await estate.start_node(story.log.leader);
          co_await sleep_for(80s);
          co_await story.expect_salvaged();
          co_await story.host.start();
          co_await story.host.expect_mirrored();
        },
        {.keep_all = 30s});
  }
}

TEST(Salvage, ASplitterThatStillCopiesIsLeftAloneAndTheWritesAreKept) {
  tell([](Story& story, Estate& estate) -> Task<> {
    co_await story.begin();
    co_await story.report_loss();
    co_await estate.start_node(story.log.leader);
    for (int round = 0; round < 4; ++round) {
      co_await story.write_in_gap();
      co_await sleep_for(20s);
      co_await story.expect_latest(story.before, false);
    }
    co_await sleep_for(1min);
    co_await story.expect_salvaged();
  });
}

TEST(Salvage, ACopyWithNothingToGiveIsStruckOffWhileTheGapIsOpen) {
  tell([](Story& story, Estate& estate) -> Task<> {
    co_await story.host.protect();
    story.host.kill();
    co_await sleep_for(1s);
    co_await story.write_in_gap();
    story.log = co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s);
    estate.machines.at(story.log.leader).node.reset();
    co_await sleep_for(5s);
    co_await story.write_in_gap();
    EXPECT_EQ((co_await story.placement()).unheard.size(), 1U);
    co_await estate.start_node(story.log.leader);
    co_await sleep_for(15s);
    EXPECT_FALSE((co_await estate.state()).gaps.back().to);
    EXPECT_TRUE((co_await story.placement()).unheard.empty());
  });
}

TEST(Salvage, TwoSilentCopiesMakeUpForEachOthersDamage) {
  const auto body = [](Story& story, Estate& estate) -> Task<> {
    co_await estate.start_node("n4");
    co_await story.begin();
    co_await story.report_loss();
    for (const size_t copy : {0, 1}) co_await estate.start_node(story.log.copies.at(copy));
    co_await sleep_for(80s);
    co_await story.expect_salvaged();
  };
  tell(body, {.copies = 3});
}

TEST(KnownIssue, ADamagedCopyThatReturnsAfterTheSalvageAddsNothing) {
  expect_known_issue("v is wrong", [](bool returns_late) {
    const auto body = [=](Story& story, Estate& estate) -> Task<> {
      co_await estate.start_node("n4");
      co_await story.begin();
      co_await story.report_loss();
      co_await estate.start_node(story.log.copies.at(0));
      if (returns_late) co_await sleep_for(80s);
      co_await estate.start_node(story.log.copies.at(1));
      co_await sleep_for(80s);
      co_await story.expect_salvaged();
    };
    tell(body, {.copies = 3});
  });
}

TEST(Salvage, ALeaderThatIsLostHalfwayLeavesNoMixAndItsSuccessorFinishes) {
  tell([](Story& story, Estate& estate) -> Task<> {
    co_await story.begin();
    co_await story.report_loss();
    co_await story.write_in_gap();
    co_await sleep_for(1min);
    const WriteId last = (co_await story.describe()).state.last_write;
    co_await estate.start_node(story.log.leader);
    for (const auto& [name, machine] : estate.machines) estate.network.limit_rate(name, 2e6);
    LogStatus status;
    while (status.state.volumes.empty() || status.state.volumes.begin()->second.last_write == last)
      status = co_await estate.admin.call_leader("g", LogStatusRequest{.quick = true}, 5s);
    estate.machines.at(status.leader).node.reset();
    co_await story.expect_latest(story.before, false);
    co_await estate.start_node(status.leader);
    co_await sleep_for(80s);
    co_await story.expect_salvaged();
  });
}

TEST(Salvage, TheyAlsoComeBackAfterALaterEpochHasLostEveryCopy) {
  for (const bool is_shipped : {false, true}) {
    tell([&](Story& story, Estate& estate) -> Task<> {
      co_await story.begin();
      if (is_shipped) co_await estate.ship();
      estate.store.faults().down = true;
      const ReassignVolumeRequest news{.volume = "v", .host = "host"};
      co_await estate.admin.call_leader("g", news, 5s);
      co_await sleep_for(1s);
      for (auto& [name, machine] : estate.machines) machine.node.reset();
      estate.store.faults().down = false;
      for (auto& [name, machine] : estate.machines) {
        if (name != story.log.leader) machine.journal.wipe();
        co_await estate.start_node(name);
      }
      co_await sleep_for(80s);
      co_await story.expect_salvaged();
    });
  }
}

TEST(Salvage, BesideAnotherHostsLaterWritesTheyWaitUntilTheirsIsGivenUp) {
  for (const bool is_doubted_later : {false, true}) {
    tell([&](Story& story, Estate& estate) -> Task<> {
      TestHost& other = story.other.emplace(estate, kSize, "other");
      other.volume_name = "w";
      co_await story.begin();
      co_await story.report_loss();
      co_await story.write_in_gap();
      co_await other.scribble(10);
      co_await estate.start_node(story.log.leader);
      const NodeName leader = (co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s)).leader;
      if (is_doubted_later) {
        other.kill();
        estate.machines.at(leader).node.reset();
      }
      co_await sleep_for(80s);
      co_await story.expect_latest(story.before, false);
      co_await estate.admin.call_leader("g", GiveUpRequest{.host = "host"}, 5s);
      if (is_doubted_later) co_await estate.start_node(leader);
      if (is_doubted_later) co_await sleep_for(80s);
      co_await story.expect_salvaged();
    });
  }
}

TEST(Salvage, AVolumeThatWasHalfCopiedAtTheFailoverGoesBackToItsLastPoint) {
  tell([](Story& story, Estate& estate) -> Task<> {
    story.host.second_primary = std::make_unique<sim::SimPrimary>(estate.world, 2 * kMiB);
    co_await story.begin();
    co_await story.report_loss();
    co_await estate.start_node(story.log.leader);
    co_await sleep_for(80s);
    co_await story.expect_latest(story.host.second_primary->content(), false, "w");
    co_await story.expect_latest(story.before, false);
    co_await estate.admin.call_leader("g", GiveUpRequest{.host = "host"}, 5s);
    co_await story.expect_salvaged();
    co_await story.expect_latest(story.host.second_primary->content(), true, "w");
  });
}

TEST(Salvage, AHostThatWasOnlyCutOffGetsNoErrorAndIsCopiedAgain) {
  for (const GroupPolicy& policy : {GroupPolicy{}, kGapPolicy}) {
    const auto body = [](Story& story, Estate& estate) -> Task<> {
      co_await story.begin();
      co_await story.report_loss();
      story.host.options.copy_rate = 20 * kKiB;
      co_await story.host.start();
      co_await story.host.scribble(5);
      co_await sleep_for(2s);
      story.host.cut_off();
      const Promise<> written;
      Scope writing;
      writing.spawn(deliver(story.host.scribble(5), written));
      co_await estate.start_node(story.log.leader);
      co_await sleep_for(80s);
      EXPECT_EQ((co_await estate.state()).gaps.size(), 2U) << "nothing was salvaged";
      estate.network.heal();
      co_await written.get();
      co_await story.host.scribble(5);
      co_await story.host.expect_mirrored();
    };
    tell(body, policy);
  }
}

// The host's primary lacks the unseen writes, as one that was restored from `latest` does.
TEST(KnownIssue, ARecoveryBeforeTheSalvageDropsTheSilentCopysWrites) {
  expect_known_issue("a saved write is lost", [](bool recovers_first) {
    tell([&](Story& story, Estate& estate) -> Task<> {
      co_await story.begin();
      co_await story.report_loss();
      if (recovers_first) co_await story.host.protect();
      co_await estate.start_node(story.log.leader);
      co_await sleep_for(80s);
      if (!recovers_first) co_await story.host.protect();
      const Bytes content = co_await estate.restore((co_await estate.state()).gaps.back().from);
      EXPECT_TRUE(content == Bytes::copy_of(story.saved)) << "a saved write is lost";
    });
  });
}

}  // namespace
}  // namespace varve::splitter
