// A copy's machine goes back to a snapshot with its memory. No process can be copied here, so all else is
// moved forward instead: the other copy's journal and etcd get records that this one has never seen.
#include "log_cluster.h"
#include "world/known_issue.h"

namespace varve {
namespace {

constexpr size_t kUnseen = 20;

struct GoneBack {
  explicit GoneBack(LogCluster& in) : cluster(in), host(in) {}

  // Afterwards the other copy is off.
  Task<> happen(bool is_leader, bool is_noted = true) {
    co_await cluster.begin(3);
    co_await host.attach();
    co_await host.write();
    host.attachment.reset();
    co_await sleep_for(1s);
    const LogStatus status = co_await cluster.status();
    const std::string key = placement_key(status.group.id);
    const StreamId stream{status.group.id, (co_await load<Placement>(*cluster.kv, key)).value.open.epoch};
    reverted = status.copies.at(is_leader ? 0 : 1);
    other = status.copies.at(is_leader ? 1 : 0);
    for (const NodeName node : {"n1", "n2", "n3"}) cluster.etcd.cut(node);
    cluster.kill(other);

    const auto& [id, volume] = *status.state.volumes.begin();
    for (size_t count = 1; count <= kUnseen; ++count) {
      Record& record = unseen.emplace_back(make_write(0, Bytes(std::string(512, static_cast<char>(count)))));
      record.position = status.state.position + count;
      record.time = status.state.time + (count * 1us);
      record.volume = id;
      record.write = volume.last_write + count;
    }
    const auto journal = co_await Journal::open(cluster.machine(other).disk, 64 * kMiB);
    co_await journal->append(stream, unseen);
    const Reached reached{{stream.group, unseen.back().position}};
    if (is_noted) co_await cluster.kv->commit({.changes = {{reached_key(status.leader), encode(reached)}}});
    // A leader that has gone back puts other records at those positions.
    co_await failure_of(cluster.admin_rpc.call(reverted + ":1", LogStatusRequest{stream.group}, 50ms));
    cluster.heal();
  }

  Task<> expect_no_loss() {
    std::vector<Record> log = co_await cluster.read_all();
    for (const Record& record : unseen) {
      const auto found = std::ranges::find(log, record.position, &Record::position);
      EXPECT_TRUE(found != log.end() && found->payload == record.payload) << "a saved write is lost";
    }
    EXPECT_TRUE((co_await cluster.status()).state.gaps.empty());
  }

  LogCluster& cluster;
  TestHost host;
  NodeName reverted;
  NodeName other;
  std::vector<Record> unseen;
};

void after_going_back(const std::function<Task<>(GoneBack&)>& body) {
  for (const bool is_leader : {false, true}) {
    SCOPED_TRACE(is_leader ? "the leader" : "the follower");
    simulate([&](LogCluster& cluster) -> Task<> {
      GoneBack test(cluster);
      co_await test.happen(is_leader);
      co_await body(test);
    });
  }
}

TEST(GoneBack, ItWaitsForTheOtherCopyWhoseRecordsThenGetASecondOne) {
  after_going_back([](GoneBack& test) -> Task<> {
    co_await sleep_for(20s);
    EXPECT_EQ(co_await failure_of(test.cluster.status()), ErrorCode::kUnavailable);
    co_await test.cluster.start(test.other);
    co_await test.expect_no_loss();
    co_await sleep_for(10s);
    EXPECT_FALSE((co_await test.cluster.status()).degraded);
    test.cluster.kill(test.other);
    co_await test.expect_no_loss();
  });
}

TEST(GoneBack, RemovingTheOtherCopyAcceptsAGap) {
  after_going_back([](GoneBack& test) -> Task<> {
    co_await test.cluster.unlist(test.other);
    const GroupState state = (co_await test.cluster.status()).state;
    EXPECT_TRUE(!state.gaps.empty() && state.gaps.front().contains(test.unseen.front().time));
  });
}

TEST(GoneBack, NoReleasedPositionIsUsedAgain) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    const LogStatus before = co_await cluster.status();
    GroupState released = before.state;
    released.position = released.position + kUnseen;
    co_await cluster.kv->commit({.changes = {{released_key(before.group.id), encode(released)}}});
    const NodeName other = before.copies.at(cluster.world.below(2));
    cluster.kill(other);
    co_await cluster.start(other);
    EXPECT_GT((co_await cluster.status()).state.position, released.position);
  });
}

TEST(GoneBack, ALossThatOnlyTheSplitterKnowsOfIsAGapFromItsLastRecord) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    co_await host.write();
    host.attachment.reset();
    const LogStatus before = co_await cluster.status();
    const auto& [id, volume] = *before.state.volumes.begin();
    co_await sleep_for(1s);
    const WritesFrame ahead{before.group.id, id, volume.session, volume.session_began, volume.last_write + 1};
    EXPECT_EQ(co_await failure_of(exchange_frame(host.client.paths(), before.leader + ":1", ahead, {}, 1s)),
              ErrorCode::kInGap);
    EXPECT_EQ((co_await cluster.status()).state.gaps, std::vector<Outage>({{.from = volume.clean_at}}));
  });
}

TEST(KnownIssue, NodeRevertedWithItsMemoryCutsTheLogShort) {
  expect_known_issue("a saved write is lost", [](bool has_trigger) {
    simulate([&](LogCluster& cluster) -> Task<> {
      GoneBack test(cluster);
      co_await test.happen(false, !has_trigger);
      co_await cluster.start(test.other);
      co_await test.expect_no_loss();
    });
  });
}

}  // namespace
}  // namespace varve
