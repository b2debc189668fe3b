// What the tests of rollbacks share.
#pragma once

#include "estate.h"
#include "history/point.h"
#include "history/rollback.h"
#include "protocol/rollback.h"
#include "protocol/ship_messages.h"

namespace varve::splitter {

using Images = std::map<std::string, Bytes>;

inline bool admits_clients(nbd::Export& volume) {
  try {
    volume.on_connect();
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), ErrorCode::kDenied);
    return false;
  }
  volume.on_disconnect();
  return true;
}

// What has not been shipped is gone.
inline Task<> lose_every_journal(Estate& estate) {
  estate.machines.clear();
  estate.store.faults().down = false;
  for (const char* name : {"n1", "n2", "n3"}) co_await estate.start_node(name);
}

inline const GroupPolicy kBriefPolicy{.keep_all = 5s, .keep = {}};

inline Task<> thin(Estate& estate) {
  const auto network = estate.network.attach({Role::kNode, "collector"});
  RpcClient rpc(*network);
  ClusterClient collector(rpc, Estate::seeds());
  co_await collector.call_leader("g", ThinRequest{}, 1min);
}

// The nodes then no longer have what they have uploaded.
inline Task<> restart_every_node(Estate& estate) {
  for (auto& [name, machine] : estate.machines) machine.node.reset();
  for (auto& [name, machine] : estate.machines) co_await estate.start_node(name);
  co_await estate.wait_until_protected();
}

// What `varve rollback` does once it has checked that it can be undone.
inline Task<RolledBack> roll_back_to(
    Estate& estate, Timestamp time, std::function<Task<>()> once_opened = {},
    std::function<void(const Bookmark&)> on_marked = [](const Bookmark&) {}) {
  Archive archive({*estate.admin_store, {}}, 8 * kMiB);
  Source source(archive, "g", &estate.admin);
  const auto moment = co_await Moment::open(source, {co_await resolve_point(source, time)});
  const RollbackScope scope = co_await scope_of_rollback(*moment);
  if (once_opened) co_await once_opened();
  co_return co_await roll_group_back(estate.admin, *moment, scope, nullptr, {.on_marked = on_marked});
}

// The volumes g/v and g/w, each on a host of its own.
struct TwoHosts {
  explicit TwoHosts(Estate& in) : estate(in) { other.volume_name = "w"; }

  Task<> protect() {
    co_await one.start();
    co_await other.protect();
  }

  Task<> scribble() {
    co_await one.scribble(30);
    co_await other.scribble(30);
  }

  Images primaries() const { return {{"v", one.primary->content()}, {"w", other.primary->content()}}; }

  Task<> until_served() {
    while (!admits_clients(one.volume()) || !admits_clients(other.volume())) co_await sleep_for(100ms);
  }

  Task<RolledBack> roll_back(Timestamp time, std::function<Task<>()> once_opened = {}) {
    return roll_back_to(estate, time, std::move(once_opened), [this](const Bookmark&) { marked.notify(); });
  }

  // Returns once the log has decided it, and the command then dies. The other host's primary is slow.
  Task<> begin_rollback(Timestamp time) {
    other.primary->slowest = 1s;
    Scope command;
    command.spawn(deliver(roll_back(time), Promise<RolledBack>()));
    while (!(co_await estate.state()).is_rolling_back()) co_await sleep_for(1ms);
  }

  // Nothing is served or restored until the operator rolls back again.
  Task<> expect_torn_until_repeated(Timestamp time, Images target) {
    co_await sleep_for(3min);
    EXPECT_FALSE((co_await estate.state()).is_protected());
    EXPECT_FALSE(admits_clients(one.volume()));
    EXPECT_FALSE(admits_clients(other.volume()));
    EXPECT_FALSE(co_await history_at(co_await Estate::moment()));
    co_await roll_back(time);
    co_await until_served();
    EXPECT_TRUE(primaries() == target);
    EXPECT_TRUE(co_await history_at(co_await Estate::moment()) == target);
  }

  // Nothing if that moment is refused.
  Task<std::optional<Images>> history_at(Timestamp time) {
    Archive archive({*estate.admin_store, {}}, 8 * kMiB);
    Source source(archive, "g", &estate.admin);
    const auto refusal = co_await failure_of(resolve_point(source, time));
    if (refusal == ErrorCode::kNotRetained || refusal == ErrorCode::kInGap) co_return std::nullopt;
    const auto moment = co_await Moment::open(source, {time});
    Images images;
    for (const auto& [id, shape] : moment->volumes())
      images[shape.name] = co_await moment->read(id, 0, shape.size);
    co_return images;
  }

  Estate& estate;
  TestHost one{estate, kMiB / 4};
  TestHost other{estate, kMiB / 4, "other"};
  Signal marked;  // Just before a rollback is decided.
};

// Each begins with its volumes protected.
inline void with_one_host(const std::function<Task<>(Estate&, TestHost&)>& body) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await body(estate, host);
  });
}

inline void with_two_hosts(const std::function<Task<>(Estate&, TwoHosts&)>& body,
                           const GroupPolicy& policy = {}) {
  const auto protected_body = [&](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.protect();
    co_await body(estate, hosts);
  };
  simulate(protected_body, policy);
}

}  // namespace varve::splitter
