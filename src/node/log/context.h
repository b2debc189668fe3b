// The parts of a node that all of its logs share.
#pragma once

#include "node/log/cluster_clock.h"
#include "node/log/copies.h"
#include "node/log/peers.h"
#include "node/log/recent_records.h"
#include "node/log/store_access.h"
#include "protocol/paths.h"
#include "protocol/timeouts.h"
#include "stored/format/bucket.h"

namespace varve {

class LogNotes;

struct LogContext {
  NodeName self;
  Kv& kv;
  Directory& directory;
  Journal& journal;
  RpcClient& rpc;
  RecentRecords recent;
  std::optional<Bucket> bucket;
  MachineMemory memory;
  Copies copies{journal};
  Echoes echoes;
  Paths paths{rpc.network()};
  Peers peers{directory, rpc, echoes, copies.life()};
  ClusterClock clock{self, copies.life(), directory, rpc, bucket ? &bucket->store : nullptr, echoes, memory};
  Semaphore repair_turn{1};
  uint64_t unreserved_bytes = 0;  // Uncommitted in the logs that this node leads: see room_keeper.h.
  StoreAccess* store = nullptr;
  LogNotes* notes = nullptr;

  // Sends a request of peer_messages.h to a node, which may be this one.
  template <class Request>
  Task<typename Request::Reply> ask(NodeName node, Request request, Duration timeout, Lane lane) {
    if (node == self) co_return co_await copies.handle(std::move(request));
    co_return co_await call(node, std::move(request), timeout, lane);
  }

  // A machine that dies while it owes an answer sends no reset, so this ends as soon as pings find it down.
  template <class Request>
  Task<typename Request::Reply> call(NodeName node, Request request, Duration timeout, Lane lane) {
    typename Request::Reply reply;
    const auto exchange = [&]() -> Task<> {
      reply = co_await rpc.call(directory.callee(node), std::move(request), timeout, lane);
    };
    co_await race(exchange(), peers.watch_alive(node));
    co_return reply;
  }

  Pressure pressure(const NodeName& node) { return node == self ? copies.pressure() : peers.pressure(node); }

  double journal_laps(const NodeName& node) const {
    if (node == self) return copies.laps();
    const NodeHealth* health = peers.health(node);
    return health == nullptr ? 0 : health->journal_laps;
  }

  std::optional<Duration> last_release_age(const NodeName& node) const {
    if (node == self) return copies.last_release_age();
    const NodeHealth* health = peers.health(node);
    return health == nullptr ? std::nullopt : health->last_release_age;
  }

  bool lacks_disk_space(const NodeName& node) const {
    if (node == self) return journal.lacks_disk_space();
    const NodeHealth* health = peers.health(node);
    return health != nullptr && health->disk_full;
  }

  Contact store_contact() const { return store == nullptr ? Contact::kUnknown : store->contact(); }

  Contact etcd_contact() const {
    const Mirror<NodeInfo>& mirror = directory.nodes();
    if (mirror.state_age() < kContactIsKnown) return Contact::kUnknown;
    return mirror.is_following() ? Contact::kWorks : Contact::kFails;
  }

  bool are_most_nodes(size_t count) const { return count * 2 > directory.nodes().all().size(); }

  bool is_draining(const NodeName& node) const {
    const NodeInfo* info = directory.nodes().find(node);
    return info == nullptr || info->draining;
  }

  // A node without one is a zone of its own.
  std::string zone_of(const NodeName& node) const {
    const NodeInfo* info = directory.nodes().find(node);
    return info == nullptr || info->zone.empty() ? "/" + node : info->zone;
  }

  std::set<std::string> zones_of(const std::vector<NodeName>& nodes) const {
    std::set<std::string> zones;
    for (const NodeName& node : nodes) zones.insert(zone_of(node));
    return zones;
  }

  // Asks etcd: giving up on a node's records must not rest on a stale mirror.
  Task<bool> was_removed(NodeName node) const {
    co_return directory.nodes().find(node) == nullptr && !co_await kv.get(node_key(node));
  }
};

}  // namespace varve
