// Reaches a cluster through whichever of its nodes answer, and follows a group's leader as it moves.
#pragma once

#include "base/runtime/beat.h"
#include "protocol/log_messages.h"
#include "protocol/paths.h"

namespace varve {

class ClusterClient {
 public:
  ClusterClient(RpcClient& rpc, std::vector<Address> seeds);

  RpcClient& rpc() { return rpc_; }
  Paths& paths() { return paths_; }
  Beat& beat() { return beat_; }

  // The seeds, and those that it has heard of.
  const std::vector<Address>& nodes() const { return nodes_; }
  void learn(const std::vector<Address>& nodes);

  // Asks several nodes, and returns once one says that it leads the group. Throws kNotFound for an unknown
  // group, and kUnavailable after `patience`. A splitter passes its `testimony`.
  Task<Location> locate(std::string group, Duration patience, std::vector<Testimony> testimony = {});

  // Where the last call found the group's leader, unless that has failed since.
  std::optional<Location> last_location(const std::string& group) const;

  // Returns once another node leads the group. If `current` stays silent, a host asks the others to take
  // over.
  Task<Location> await_successor(Location current);

  // Sends `request` to the group's leader, with its `group` field filled in. It is sent again when the
  // leader moves or goes silent, so it must be safe to repeat. Throws kUnavailable after `patience`.
  template <class Request>
  Task<typename Request::Reply> call_leader(std::string group, Request request, Duration patience,
                                            Lane lane = Lane::kControl) {
    typename Request::Reply reply;
    co_await try_leaders(std::move(group), patience, [&](const Location& at, Duration left) -> Task<> {
      request.group = at.group.id;
      reply = co_await rpc_.call(at.leader, request, left, lane);
    });
    co_return reply;
  }

  // The same for a request that any node can answer.
  template <class Request>
  Task<typename Request::Reply> call_any(Request request, Duration patience, Lane lane = Lane::kControl) {
    typename Request::Reply reply;
    co_await try_nodes(patience, [&](const Address& node, Duration left) -> Task<> {
      reply = co_await rpc_.call(node, request, left, lane);
    });
    co_return reply;
  }

  // The same for one step of work that only one node knows of. `node` is empty at first, and then the one
  // that answered last. It is left only if it fails, whichever node other calls go to meanwhile.
  template <class Request>
  Task<typename Request::Reply> call_same(Address& node, Request request, Duration patience,
                                          Lane lane = Lane::kControl) {
    typename Request::Reply reply;
    const auto attempt = [&](const Address& at, Duration left) -> Task<> {
      reply = co_await rpc_.call(at, request, left, lane);
      node = at;
    };
    co_await try_nodes(patience, attempt, node);
    co_return reply;
  }

  // As call_any(), for one that a node may be unable to answer, though it answers pings: after a
  // failure, or a refusal, the other nodes are preferred.
  template <class Request>
  Task<typename Request::Reply> call_any_able(Request request, Duration patience, Lane lane) {
    typename Request::Reply reply;
    co_await try_able_nodes(patience, [&](const Address& node, Duration left) -> Task<> {
      reply = co_await rpc_.call(node, request, left, lane);
    });
    co_return reply;
  }

  // call_any() asks this node, until it fails or another tells where a leader is.
  void prefer(Address node) { last_live_ = std::move(node); }

  // Throws kUnavailable as soon as the node stops answering pings, and never returns.
  Task<> watch_alive(Address node);

 private:
  Task<> try_leaders(std::string group, Duration patience,
                     std::function<Task<>(const Location&, Duration)> attempt);
  Task<> try_nodes(Duration patience, std::function<Task<>(const Address&, Duration)> attempt,
                   Address first = {});
  Task<> try_able_nodes(Duration patience, std::function<Task<>(const Address&, Duration)> attempt);
  Task<Address> find_live_node();
  std::vector<Address> some_nodes(const std::string& group);
  void move_on();

  class Search;

  RpcClient& rpc_;
  Paths paths_{rpc_.network()};
  Beat beat_;
  std::vector<Address> nodes_;
  size_t first_to_ask_ = 0;  // The same few are asked until they fail, as each takes a connection.
  Instant moved_on_ = Instant::min();
  Address last_live_;
  std::map<Address, Instant> unable_until_;    // Such a node is pinged later than the others.
  std::map<std::string, Location> locations_;  // The last known. `leads` is cleared when it fails.
  std::map<std::string, Semaphore> successor_turns_;
  std::multimap<std::string, Search*> searches_;  // Those under way, by group.
};

}  // namespace varve
