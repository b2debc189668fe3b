// Saved writes that are in no point come back through a rescue.
#include "../splitter/estate.h"
#include "history/point.h"
#include "node/admin/report.h"
#include "node/collect/jobs.h"
#include "node/journal/journal.h"
#include "node/log/peer_messages.h"
#include "protocol/attachment.h"
#include "protocol/stray_messages.h"
#include "world/rescued.h"

namespace varve::splitter {
namespace {

size_t count_strays(Estate& estate) {
  return std::ranges::count_if(estate.store.objects(),
                               [](const auto& object) { return object.first.starts_with("strays/"); });
}

Task<bool> warns_of_strays(Estate& estate) {
  co_return (co_await survey(estate.admin, {})).groups.at(0).has(Cause::kStrays);
}

Task<LogStatus> status_of(Estate& estate) { return estate.admin.call_leader("g", LogStatusRequest{}, 30s); }

Task<> restart_each_node(Estate& estate, Duration away = 0s) {
  for (auto& [name, machine] : estate.machines) {
    machine.node.reset();
    co_await sleep_for(away);
    co_await estate.start_node(name);
    co_await sleep_for(3s);
  }
}

// Through the cluster and from the store alone.
Task<> expect_rescued(Estate& estate, Bytes below, std::string wanted, bool only_strays = false) {
  Archive archive({*estate.admin_store, {}}, 8 * kMiB);
  for (ClusterClient* cluster : {&estate.admin, static_cast<ClusterClient*>(nullptr)}) {
    Source source(archive, "g", cluster);
    const auto rescued =
        co_await sim::lay_rescued_over(std::string(below.text()), source, "v", {}, only_strays);
    EXPECT_TRUE(rescued.image == wanted)
        << "a saved write is lost" << (cluster == nullptr ? " in the store" : "");
  }
}

// No process can go back with its memory here. So the dead leader's journal is given writes that its follower
// has never seen.
struct SilentCopy {
  Task<> begin() {
    co_await host.protect();
    co_await host.scribble(50);
    co_await estate.ship();
    co_await host.scribble(10);
    co_await sleep_for(1s);
    host.kill();
    if (is_in_copy) co_await write_in_gap(false);
    co_await sleep_for(1s);
    before = host.primary->content();
    saved = before.text();
    log = co_await status_of(estate);
    stream = {log.group.id, (co_await placement()).open.epoch};
    const std::vector<NodeName> silent(log.copies.begin(), log.copies.end() - 1);
    for (const NodeName& node : silent) estate.machines.at(node).node.reset();

    std::vector<Record> unseen;
    for (GroupState lost = log.state; unseen.size() < 20;) {
      Record& record = unseen.emplace_back(make_write(unseen.size() * 3000, estate.noise(4 * kKiB)));
      saved.replace(record.offset, record.length, record.payload.text());
      record.volume = lost.find_volume("v").value();
      record.write = lost.volumes.at(record.volume).last_write + 1;
      record.position = lost.position + 1;
      record.time = std::max(lost.time, log.state.time + clock_lead) + 1us;
      record.hash = record.hash_after(lost.hash);
      lost.apply(record);
    }
    for (size_t copy = 0; copy < silent.size(); ++copy) {
      const auto journal = co_await Journal::open(estate.machines.at(silent[copy]).journal, 64 * kMiB);
      for (size_t index = 0; index < unseen.size(); ++index) {
        const bool is_damaged = (silent.size() > 1 && index % 5 == 1 + copy) || index == lost_everywhere;
        if (!is_damaged) co_await journal->append(stream, {unseen[index]});
      }
    }
    co_await sleep_for(5s);
  }

  Task<Placement> placement() const {
    co_return (co_await load<Placement>(*kv, placement_key(log.group.id))).value;
  }

  Task<VolumeView> describe() { return client.call_leader("g", DescribeVolumeRequest{.volume = "v"}, 30s); }

  Task<> report_loss() {
    VolumeView view = co_await describe();
    view.state.last_write = view.state.last_write + 20;
    Attachment ahead(client, view);
    EXPECT_EQ(co_await failure_of(ahead.wait_until_saved(ahead.append(make_zero(0, 512)))),
              ErrorCode::kInGap);
  }

  // Over some of the lost writes and beside them, with a new size.
  Task<> write_in_gap(bool changes_content = true) {
    const VolumeState last = (co_await describe()).state;
    const AttachRequest request{
        .volume = "v", .session = {estate.world.random()}, .replaces = last.session, .lineage = last.lineage};
    Attachment feed(client, co_await client.call_leader("g", request, 30s));
    if (last.phase == VolumePhase::kProtected)
      co_await feed.wait_until_saved(feed.append(make_record(RecordKind::kLapse)));
    if (!changes_content) co_return;
    const Bytes content = estate.noise(300 * kKiB);
    saved.replace(30 * kKiB, content.size(), content.text());
    saved.replace(512 * kKiB, 200 * kKiB, 200 * kKiB, '\0');
    saved.resize(estate.world.chance(0.5) ? kMiB : 3 * kMiB);
    feed.append(make_write(30 * kKiB, content));
    feed.append(make_zero(512 * kKiB, 200 * kKiB));
    co_await feed.wait_until_saved(feed.append(make_resize(saved.size())));
  }

  Task<> bring_back(size_t copy = 0) {
    co_await estate.start_node(log.copies.at(copy));
    co_await sleep_for(90s);
  }

  Task<> expect_all_back(bool only_strays = false) {
    EXPECT_TRUE((co_await placement()).unheard.empty());
    EXPECT_TRUE(co_await warns_of_strays(estate));
    co_await expect_rescued(estate, before, saved, only_strays);
  }

  Estate& estate;
  bool is_in_copy = false;
  size_t lost_everywhere = SIZE_MAX;
  Duration clock_lead{};  // Of the leader, when it labelled the unseen writes.
  TestHost host{estate};
  std::unique_ptr<Kv> kv = estate.etcd.attach("admin");
  std::unique_ptr<Network> network = estate.network.attach({Role::kHost, "host"});
  RpcClient rpc{*network};
  ClusterClient client{rpc, Estate::seeds()};
  LogStatus log;
  StreamId stream;
  Bytes before;
  std::string saved;
};

void tell(const std::function<Task<>(SilentCopy&, Estate&)>& body, const GroupPolicy& policy = {}) {
  simulate(
      [&](Estate& estate) -> Task<> {
        SilentCopy story{estate};
        co_await body(story, estate);
      },
      policy);
}

TEST(Rescue, GivesASilentCopysWritesAndThoseMadeInsideTheGap) {
  for (const Duration away : {Duration(0s), Duration(3min)}) {
    const auto body = [&](SilentCopy& story, Estate& estate) -> Task<> {
      co_await story.begin();
      co_await story.report_loss();
      co_await story.write_in_gap();
      co_await sleep_for(away);
      co_await story.bring_back();
      co_await await_job(estate.admin, CollectRequest{}, 1min);
      co_await story.expect_all_back();
    };
    tell(body, {.keep_all = 30s});
  }
}

// The host's primary lacks the unseen writes, as one that was restored from `latest` does.
// Their labels are exact moments by the time that the copy returns, or only long after it has.
TEST(Rescue, GivesThemThoughTheirLeadersClockWasAheadByMoreThanTheGap) {
  for (const auto& [lead, epochs] : {std::pair(60s, 0), {60s, 40}, {200s, 0}}) {
    tell([&](SilentCopy& story, Estate& estate) -> Task<> {
      story.clock_lead = lead;
      co_await story.begin();
      co_await story.report_loss();
      co_await story.host.protect();
      for (int epoch = 0; epoch < epochs; ++epoch) {
        std::vector<NodeName> copies = (co_await status_of(estate)).copies;
        std::ranges::reverse(copies);
        co_await estate.admin.call_leader("g", MoveLogRequest{.copies = copies}, 30s);
      }
      co_await sleep_for(70s);
      const std::vector<Outage> gaps = (co_await estate.state()).gaps;
      EXPECT_LT(gaps.at(0).to.value(), story.log.state.time + lead);
      co_await story.bring_back();
      co_await sleep_for(90s);
      co_await await_job(estate.admin, CollectRequest{}, 1min);
      co_await story.expect_all_back(true);
    });
  }
}

TEST(Rescue, GivesThemThoughTheVolumeWasRecoveredFirst) {
  tell([](SilentCopy& story, Estate&) -> Task<> {
    co_await story.begin();
    co_await story.report_loss();
    co_await story.host.protect();
    co_await story.host.scribble(10);
    co_await story.bring_back();
    co_await story.expect_all_back(true);
  });
}

TEST(Rescue, GivesThemThoughTheyEndInsideACopy) {
  tell([](SilentCopy& story, Estate&) -> Task<> {
    story.is_in_copy = true;
    co_await story.begin();
    co_await story.report_loss();
    co_await story.bring_back();
    co_await story.expect_all_back();
  });
}

TEST(Rescue, GivesThemAfterALaterEpochHasLostEveryCopy) {
  tell([](SilentCopy& story, Estate& estate) -> Task<> {
    co_await story.begin();
    co_await estate.ship();
    estate.store.faults().down = true;
    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "v", .host = "host"}, 5s);
    co_await sleep_for(1s);
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    estate.store.faults().down = false;
    for (auto& [name, machine] : estate.machines) {
      if (name != story.log.leader) machine.journal.wipe();
      co_await estate.start_node(name);
    }
    co_await sleep_for(90s);
    co_await story.expect_all_back();
  });
}

TEST(Rescue, GivesThoseThatACopyOfAnotherLogsSpanHasDisplaced) {
  tell([](SilentCopy& story, Estate& estate) -> Task<> {
    co_await story.begin();
    co_await story.report_loss();
    estate.store.faults().down = true;
    co_await estate.start_node(story.log.leader);
    StoreRequest copy{story.stream};
    for (LogMark last = story.log.state.mark(); copy.records.size() < 3; last = copy.records.back().mark()) {
      Record& tick = copy.records.emplace_back(make_record(RecordKind::kTick));
      tick.position = last.position + 1;
      tick.hash = tick.hash_after(last.hash);
    }
    const auto network = estate.network.attach({Role::kNode, "other"});
    RpcClient rpc(*network);
    co_await rpc.call(story.log.leader + ":1", copy, 5s);
    estate.store.faults().down = false;
    co_await sleep_for(90s);
    co_await story.expect_all_back();
  });
}

TEST(Rescue, JoinsDamagedCopiesThatReturnFarApart) {
  const auto body = [](SilentCopy& story, Estate& estate) -> Task<> {
    co_await estate.start_node("n4");
    co_await story.begin();
    co_await story.report_loss();
    for (const size_t copy : {0, 1}) co_await story.bring_back(copy);
    co_await story.expect_all_back();
  };
  tell(body, {.copies = 3});
}

// The writes before the hole go back into the log, and the others become strays.
TEST(Rescue, GivesWhatLiesBehindAHoleInTheOnlyCopy) {
  tell([](SilentCopy& story, Estate&) -> Task<> {
    story.lost_everywhere = 5;
    co_await story.begin();
    co_await story.bring_back();
    Archive archive({*story.estate.admin_store, {}}, 8 * kMiB);
    Source source(archive, "g", &story.estate.admin);
    std::string image = (co_await sim::lay_rescued_over(std::string(story.before.text()), source)).image;
    for (std::string* content : {&image, &story.saved})
      content->erase(15'000, 3000);  // Only the lost one wrote these.
    EXPECT_TRUE(image == story.saved) << "a saved write is lost";
  });
}

TEST(Rescue, GivesTheWritesAfterOneThatEveryCopyHasLost) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await estate.ship();
    estate.store.faults().down = true;
    co_await host.scribble(10);
    const Bytes lost = estate.noise(4 * kKiB);
    co_await host.make(make_write(0, lost));
    co_await host.make(make_write(0, estate.noise(4 * kKiB)));
    co_await restart_each_node(estate);
    co_await host.scribble(10);
    host.kill();
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    for (auto& [name, machine] : estate.machines) {
      for (const auto& [file, content] : machine.journal.take_copy()) {
        if (const auto found = std::ranges::search(content.bytes, lost.view().first(64)); !found.empty())
          machine.journal.flip_bit(file, found.begin() - content.bytes.begin());
      }
      co_await estate.start_node(name);
    }
    estate.store.faults().down = false;
    co_await sleep_for(90s);
    const Bytes before = co_await estate.restore((co_await estate.state()).gaps.at(0).from);
    co_await expect_rescued(estate, before, std::string(host.primary->content().text()));
  });
}

TEST(Rescue, GivesTheWritesOfAFirstCopyAndNothingThatItHasCopied) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary->tamper(make_write(0, estate.noise(kSize)));
    host.options.copy_rate = 20 * kKiB;
    const Bytes before = host.primary->content();
    co_await host.start();
    co_await host.scribble(20);
    co_await sleep_for(2s);
    host.kill();
    co_await sleep_for(30s);
    EXPECT_FALSE((co_await estate.state()).first_point);
    co_await expect_rescued(estate, before, std::string(host.primary->content().text()));
  });
}

TEST(Strays, AreKeptWhileTheStoreIsDown) {
  tell([](SilentCopy& story, Estate& estate) -> Task<> {
    co_await story.begin();
    co_await story.report_loss();
    co_await sleep_for(30s);
    estate.store.faults().down = true;
    co_await story.bring_back();
    estate.store.faults().down = false;
    co_await sleep_for(90s);
    co_await story.expect_all_back();
  });
}

TEST(Strays, StayDroppedThoughARestartBringsTheirRecordsBack) {
  tell([](SilentCopy& story, Estate& estate) -> Task<> {
    co_await story.begin();
    co_await story.report_loss();
    co_await story.bring_back();
    DropStraysRequest drop{story.log.group.id};
    for (const ListedObject& object : co_await estate.admin.call_any(ListStraysRequest{drop.group}, 30s))
      drop.keys.push_back(object.key);
    EXPECT_FALSE(drop.keys.empty());
    co_await estate.admin.call_any(drop, 30s);
    co_await restart_each_node(estate);
    co_await sleep_for(90s);
    EXPECT_EQ(count_strays(estate), 0U);
    EXPECT_FALSE(co_await warns_of_strays(estate));
  });
}

TEST(Strays, GoWithTheirGroup) {
  tell([](SilentCopy& story, Estate& estate) -> Task<> {
    co_await story.begin();
    co_await story.report_loss();
    co_await story.bring_back();
    EXPECT_GT(count_strays(estate), 0U);
    co_await estate.admin.call_any(DeleteGroupRequest{story.log.group}, 30s);
    co_await await_job(estate.admin, CollectRequest{}, 1min);
    EXPECT_EQ(count_strays(estate), 0U);
  });
}

TEST(Strays, ThatAreMissingAreReportedAndTheRestIsGiven) {
  const auto body = [](SilentCopy& story, Estate& estate) -> Task<> {
    co_await estate.start_node("n4");
    co_await story.begin();
    co_await story.report_loss();
    for (const size_t copy : {0, 1}) co_await story.bring_back(copy);
    estate.store.objects().erase(estate.store.objects().lower_bound("strays/"));
    Archive archive({*estate.admin_store, {}}, 8 * kMiB);
    Source source(archive, "g", &estate.admin);
    const Rescued rescued =
        co_await rescue(source, {}, [](size_t, const std::string&, Record) -> Task<> { co_return; });
    EXPECT_EQ(rescued.damage.size(), 1U);
    EXPECT_EQ(std::ranges::count(rescued.layers, true, &RescuedLayer::is_of_strays), 1);
  };
  tell(body, {.copies = 3});
}

// Also during a first copy, whose moments are no points.
TEST(Strays, AreNotLeftByOrdinaryFailovers) {
  for (const bool is_copying : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      host.primary->tamper(make_write(0, estate.noise(kSize)));
      if (is_copying) host.options.copy_rate = 20 * kKiB;
      co_await (is_copying ? host.start() : host.protect());
      Scope writing;
      writing.spawn(repeat("writing", 20ms, [&] { return host.make(host.random_change(512)); }));
      for (int round = 0; round < 2; ++round) co_await restart_each_node(estate, 2s);
      writing.cancel();
      EXPECT_NE((co_await estate.state()).first_point.has_value(), is_copying);
      co_await sleep_for(90s);
      EXPECT_EQ(count_strays(estate), 0U);
      const LogStatus log = co_await status_of(estate);
      for (const auto& [name, machine] : estate.machines) {
        const NodeHealth health = co_await estate.admin_rpc.call(name + ":1", HealthRequest{}, 5s);
        EXPECT_EQ(health.streams_held, std::ranges::count(log.copies, name)) << name;
      }
    });
  }
}

}  // namespace
}  // namespace varve::splitter
