// etcd has a host's vouch, and the open epoch goes on without knowing of it.
#include "node/catalogue/records.h"
#include "node/log/log_notes.h"
#include "protocol/new_vouches.h"
#include "unit/splitter/estate.h"

namespace varve::splitter {
namespace {

struct UnknownVouch {
  explicit UnknownVouch(Estate& in) : estate(in) {}

  // Afterwards no node reaches etcd.
  Task<> save() {
    log = co_await estate.admin.call_leader("g", LogStatusRequest{.to_read = true}, 5s);
    for (const auto& [name, machine] : estate.machines) estate.etcd.cut(name);
    co_await sleep_for(100ms);
    const std::string key = placement_key(log.group.id);
    Placement placement = (co_await load<Placement>(*kv, key)).value;
    until = (co_await load_note(*kv, log.group.id, placement)).value.time;
    const auto& [id, volume] = *log.state.volumes.begin();
    placement.vouches.push_back({id, volume.session, until});
    co_await kv->commit({.changes = {{key, encode(placement)}}});
  }

  Estate& estate;
  std::unique_ptr<Kv> kv = estate.etcd.attach("admin");
  LogStatus log;
  Timestamp until;
};

// The old epoch's last records take several batches.
TEST(NotedVouches, ACatalogueThatEndsInTheOldEpochSettlesNothingAfterTheVouch) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await estate.ship();
    UnknownVouch vouch(estate);
    co_await vouch.save();
    for (int count = 0; count < 16; ++count) co_await host.make(make_write(0, estate.noise(kMiB)));
    const Timestamp last_write = runtime().wall_time();
    host.kill();
    estate.store.faults().bytes_per_second = 5e6;
    estate.etcd.heal();
    bool has_ended_between = false;
    for (const Instant end = now() + 1min; now() < end; co_await sleep_for(10ms)) {
      const GroupState state =
          (co_await load<CatalogueRecord>(*vouch.kv, catalogue_key("g"))).value.catalogue.state;
      has_ended_between |= vouch.until < state.time && state.time < last_write;
      if (state.settled_until() <= vouch.until) continue;
      ADD_FAILURE() << "the store alone calls a moment after the vouch exact";
      break;
    }
    EXPECT_TRUE(has_ended_between);
  });
}

TEST(NotedVouches, AReaderHearsOfOneFromAnotherNodeIfTheLeaderHasNoEtcd) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await estate.ship();
    UnknownVouch vouch(estate);
    co_await vouch.save();
    estate.etcd.heal();
    for (const NodeName& copy : vouch.log.copies) {
      estate.etcd.cut(copy);
      for (const auto& [other, machine] : estate.machines) {
        if (std::ranges::count(vouch.log.copies, other) > 0) continue;
        estate.network.cut(copy, other);
        estate.network.cut(other, copy);
      }
    }
    co_await sleep_for(3s);
    const Timestamp later = co_await Estate::moment();
    EXPECT_EQ(co_await failure_of(estate.restore(later)), ErrorCode::kInGap);
  });
}

// The next epoch may open between a leader's answer and the reader's question.
TEST(NotedVouches, AReaderOfTheOldEpochHearsOfOneThatHasBeenTakenUp) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    UnknownVouch vouch(estate);
    co_await vouch.save();
    estate.etcd.heal();
    co_await sleep_for(15s);
    const GroupId group = vouch.log.group.id;
    const NewVouchesRequest of_old_epoch{group, vouch.log.state.position};
    const NewVouchesRequest of_new_epoch{group, (co_await estate.state()).position};
    const NewVouchesRequest::Reply expected{{vouch.log.state.volumes.begin()->first, vouch.until}};
    EXPECT_EQ(co_await estate.admin.call_any(of_old_epoch, 5s), expected);
    EXPECT_TRUE((co_await estate.admin.call_any(of_new_epoch, 5s)).empty());
  });
}

// Its note lets it start alone, though the epoch that took its clean stop does not think so.
TEST(NotedVouches, ASplitterThatStopsInTheOldEpochIsStillAwaited) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    UnknownVouch vouch(estate);
    co_await vouch.save();
    co_await host.stop();
    const Timestamp stopped = co_await Estate::moment();
    estate.etcd.heal();
    co_await sleep_for(15s);
    EXPECT_FALSE((co_await estate.state()).volumes.begin()->second.attached);
    EXPECT_EQ(co_await failure_of(estate.restore(stopped)), ErrorCode::kInGap);
    co_await host.protect();
    co_await host.expect_mirrored();
    const std::vector<Outage> unproven = (co_await estate.state()).unproven_stretches();
    EXPECT_NE(find_outage(unproven, stopped), nullptr);
  });
}

}  // namespace
}  // namespace varve::splitter
