// Remote calls. A request is a struct for base/util/codec.h that also names its method and its reply:
//
//   struct PingRequest {
//     static constexpr std::string_view kMethod = "peer.ping";
//     using Reply = PingReply;
//     ...
//   };
//
// An Error that a handler throws is thrown again to the caller. Calls to one address on one lane reach
// their handlers in the order in which they began, unless the connection broke in between.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>

#include "base/runtime/scope.h"
#include "base/util/codec.h"
#include "clients/net/network.h"

namespace varve {

struct Done {};  // A reply that says nothing more.

// Each lane has its own connection, so that bulk data never queues in front of an urgent call.
// Hints, which go to every node at once, share the first. They fail rather than open many at a time.
enum class Lane : uint8_t { kControl, kEpochs, kBulk, kHints };

// Where to call. An address can pass to another node, whose answers must not count as this one's.
struct Callee {
  Callee(Address at, std::string named = {}) : address(std::move(at)), name(std::move(named)) {}
  Callee(const char* at) : address(at) {}
  auto operator<=>(const Callee&) const = default;

  // Set, as kUnavailable, if `peer` is another.
  std::optional<Error> objection_to(const Identity& peer) const;

  Address address;
  std::string name;  // In its certificate. Empty if any node will do.
};

class RpcClient {
 public:
  explicit RpcClient(Network& network);
  ~RpcClient();

  // Throws kUnavailable if the connection fails or `timeout` passes. The handler may still have run.
  // The time begins anew whenever a large message on that lane makes slow progress.
  template <class Request>
  Task<typename Request::Reply> call(Callee to, Request request, Duration timeout,
                                     Lane lane = Lane::kControl) {
    Chain body = encode_chain(request);
    co_return decode<typename Request::Reply>(
        co_await exchange(std::move(to), lane, Request::kMethod, std::move(body), timeout));
  }

  Network& network() { return network_; }

  // From now on a refused certificate throws kUnavailable, for a caller that can wait for a new one.
  void wait_out_refusals() { waits_out_refusals_ = true; }

  // On the control lane's present connection.
  uint32_t packets_resent(const Address& to) const;

 private:
  class Channel;
  Task<Bytes> exchange(Callee to, Lane lane, std::string_view method, Chain body, Duration timeout);

  Task<> wait_for_turn_to_connect(Duration patience);
  void close_idle_channels();

  Network& network_;
  bool waits_out_refusals_ = false;
  Instant last_turn_ = Instant::min();
  Instant next_tidying_;
  std::map<std::pair<Address, Lane>, std::shared_ptr<Channel>> channels_;
};

// Connects as Network::connect() does. Throws kFailed if the node speaks another version of the protocol.
Task<std::shared_ptr<WireLink>> open_link(Network& network, Callee to, Promise<> reached = {});

using Roles = std::set<Role>;

// Each has the nodes, that role, and the roles with more rights.
inline const Roles kOperatorsAndUp = {Role::kNode, Role::kAdmin, Role::kOperator};
inline const Roles kViewersAndUp = {Role::kNode, Role::kAdmin, Role::kOperator, Role::kViewer};
inline const Roles kEveryone = {Role::kNode, Role::kAdmin, Role::kOperator, Role::kViewer, Role::kHost};

// A handler runs to its end even if its caller has gone.
class RpcServer {
 public:
  template <class Request>
  using Handler = std::function<Task<typename Request::Reply>(Identity, Request)>;

  // Callers whose role is not in `allowed` get kDenied.
  template <class Request>
  void handle(Roles allowed, Handler<Request> handler) {
    methods_[std::string(Request::kMethod)] = {
        std::move(allowed), [handler = std::move(handler)](Identity caller, Bytes body) -> Task<Chain> {
          co_return encode_chain(co_await handler(std::move(caller), decode<Request>(std::move(body))));
        }};
  }

  // Runs `witness` after each call that the registered handler answers without an error, before the reply.
  template <class Request>
  void after(std::function<Task<>(Identity, Request, typename Request::Reply)> witness) {
    auto& run = methods_.at(std::string(Request::kMethod)).run;
    run = [handler = run, witness = std::move(witness)](Identity caller, Bytes body) -> Task<Chain> {
      Chain reply = co_await handler(caller, body);
      co_await witness(caller, decode<Request>(body), decode<typename Request::Reply>(flatten(reply)));
      co_return reply;
    };
  }

  // A caller who is limited to groups gets kDenied from every method that has not been opened to it. A `gate`
  // stands between such callers and the handler. Without one, the handler must judge them itself.
  using Run = std::function<Task<Chain>(Identity, Bytes)>;
  using Gate = std::function<Task<Chain>(Identity, Bytes, const Run& handler)>;
  void open_to_limited(std::string_view method, Gate gate = {}) {
    gates_[std::string(method)] = std::move(gate);
  }

  // `serve` gets each link that a peer of any role opens.
  void handle_links(std::function<void(std::shared_ptr<WireLink>)> serve) { serve_link_ = std::move(serve); }

  void start(std::unique_ptr<Listener> listener);

  // Cancels every handler. Call it before destroying what they use.
  void stop() { tasks_.cancel(); }

 private:
  struct Method {
    Roles allowed;
    Run run;
  };
  struct Caller;

  Task<> accept_all(std::unique_ptr<Listener> listener);
  Task<> serve(std::shared_ptr<Caller> caller);
  Task<> answer(std::shared_ptr<Caller> caller, Bytes message);

  std::map<std::string, Method, std::less<>> methods_;
  std::map<std::string, Gate, std::less<>> gates_;
  std::function<void(std::shared_ptr<WireLink>)> serve_link_;
  Scope tasks_;
};

}  // namespace varve
