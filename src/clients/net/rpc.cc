#include "clients/net/rpc.h"

#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "clients/net/delegation.h"
#include "clients/net/protocol_version.h"
#include "clients/net/role.h"
#include "clients/net/wire_link.h"

namespace varve {
namespace {

// As a connection's first call, it makes a link of the connection.
constexpr std::string_view kLinkMethod = "link.open";

// As a node's first message, it names the user whose calls follow. It gets no answer.
constexpr std::string_view kDelegationMethod = "act.for";

// A connection goes after between one and two of these without a call.
constexpr Duration kIdleFor = 30s;

// Past these, a server stops reading from that caller.
constexpr size_t kMaxCallsInProgress = 4096;
constexpr size_t kMaxUnsentBytes = 128 * kMiB;

constexpr Duration kSuspiciousSilence = 400ms;
constexpr Duration kTimeToSettleIn = 5s;

// A handshake holds up the loops at both ends for a millisecond or two.
constexpr Duration kBetweenHintsHandshakes = 250ms;
constexpr int kHintsHandshakesAtOnce = 16;

// A message is the size of its header in one byte, the header, and the body.
struct Header {
  uint8_t version = kProtocolVersion;
  uint64_t call = 0;
  std::string method;              // Of a request.
  std::optional<ErrorCode> error;  // Of a reply, whose body is then the error's text.
};

// Leaves out nodes, unless nobody else may.
std::string name_roles(const Roles& roles) {
  std::vector<std::string_view> names;
  for (const Role role : roles) {
    if (role != Role::kNode || roles.size() == 1) names.push_back(role_name(role));
  }
  return fmt::format("{}", fmt::join(names, " or "));
}

Chain frame(const Header& header, Chain body) {
  const Bytes encoded = encode(header);
  std::string head(1, static_cast<char>(codec::narrow<uint8_t>(encoded.size())));
  head += encoded.text();
  body.insert(body.begin(), Bytes(std::move(head)));
  return body;
}

std::pair<Header, Bytes> unframe(const Bytes& message) {
  if (message.empty() || message.data()[0] >= message.size())
    throw Error(ErrorCode::kFailed, "malformed message");
  const size_t header_size = message.data()[0];
  return {peek<Header>(message.slice(1, header_size)), message.slice(1 + header_size)};
}

// Such a node counts as down: it says nothing about the others.
Error other_version(std::string_view peer, int version) {
  return {ErrorCode::kUnavailable,
          "{} speaks version {} of the protocol, and this program {}: see `varve upgrade`", peer, version,
          kProtocolVersion};
}

bool asks_for(std::string_view method, const Bytes& message) {
  const Header header = unframe(message).first;
  return header.version == kProtocolVersion && header.method == method;
}

}  // namespace

std::optional<Error> Callee::objection_to(const Identity& peer) const {
  if (name.empty() || peer.name == name) return std::nullopt;
  return Error(ErrorCode::kUnavailable, "{} answers at {}, where {} is listed", peer.name, address, name);
}

Task<std::shared_ptr<WireLink>> open_link(Network& network, Callee to, Promise<> reached) {
  const auto connection = co_await network.connect(to.address, reached);
  if (const auto objection = to.objection_to(connection->peer())) throw Error(*objection);
  connection->send(frame({.method = std::string(kLinkMethod)}, {}));
  const auto [header, body] = unframe(co_await connection->receive());
  if (header.version != kProtocolVersion) throw other_version(to.address, header.version);
  if (header.error) throw Error(*header.error, "{}", body.text());
  co_return connection->into_link();
}

void act_for(Connection& connection, const Identity& who) {
  connection.send(frame({.method = std::string(kDelegationMethod)}, encode_chain(who)));
}

Task<std::optional<uint8_t>> ask_protocol(Network& network, Address node, Duration patience) {
  const auto ask = [&]() -> Task<uint8_t> {
    const auto connection = co_await network.connect(node);
    connection->send(frame({}, {}));
    co_return unframe(co_await connection->receive()).first.version;
  };
  try {
    co_return co_await with_timeout(patience, "", ask());
  } catch (const Error&) {
    co_return std::nullopt;
  }
}

// One connection and the calls that wait on it. Once broken it stays so, and the client makes another.
class RpcClient::Channel {
 public:
  Channel(Network& network, Address to, Lane lane, const bool& waits_out_refusals)
      : to_(std::move(to)), lane_(lane), waits_out_refusals_(waits_out_refusals) {
    tasks_.spawn(run(network));
  }

  Task<Bytes> call(const Callee& callee, std::string_view method, Chain body, Duration timeout) {
    if (failure_) std::rethrow_exception(failure_);
    const uint64_t id = ++calls_;
    Call& call = waiting_[id];
    // TCP can take minutes to notice that a silent link has healed, and a new connection notices at once. So
    // a call that timed out, or was given up, with nothing heard meanwhile may be the channel's last.
    const Defer forget([&, &clock = runtime(), began = now(), heard = replies_] {
      if (heard == replies_ && clock.now() - began >= std::min(timeout, kSuspiciousSilence)) {
        silent_since_ = silent_since_.value_or(began);
        retired_ = retired_ || !seems_only_slow();
      }
      waiting_.erase(id);
    });
    call.unsent = frame({.call = id, .method = std::string(method)}, std::move(body));
    call.callee = &callee;
    if (connection_) send(call);
    time_out(call, now(), timeout);
    co_return co_await call.reply.get();
  }

  // If not, new calls should use another channel. Those that wait here go on waiting.
  bool usable() const {
    return !failure_ && !retired_ && (!silent_since_ || now() - *silent_since_ < kTimeToSettleIn);
  }

  // Whether it has had no call since this was last asked.
  bool was_idle() { return std::exchange(calls_when_asked_, calls_) == calls_ && waiting_.empty(); }

  uint32_t packets_resent() const { return connection_ ? connection_->resending().so_far : 0; }

 private:
  struct Call {
    Chain unsent;
    const Callee* callee = nullptr;
    Promise<Bytes> reply;
    std::unique_ptr<Runtime::Timer> timer;
  };

  void time_out(Call& call, Instant from, Duration timeout) {
    call.timer = runtime().at(from + timeout, [this, &call, from, timeout] {
      if (connection_ && connection_->crawled_at() > from)
        return time_out(call, connection_->crawled_at(), timeout);
      call.reply.fail(
          std::make_exception_ptr(Error(ErrorCode::kUnavailable, "{} did not answer in time", to_)));
    });
  }

  void send(Call& call) {
    if (const auto objection = call.callee->objection_to(connection_->peer()))
      return call.reply.fail(std::make_exception_ptr(*objection));
    connection_->send(std::exchange(call.unsent, {}));
  }

  // Then it is given time, as another handshake would make the peer slower still. Only calls as small and as
  // frequent as those of the control lane are sure to meet a broken link while it is broken.
  bool seems_only_slow() const {
    if (!connection_) return reached_.settled();
    return !connection_->resending().now && (lane_ == Lane::kControl || replies_ == 0);
  }

  Task<> run(Network& network) {
    try {
      connection_ = co_await network.connect(to_, reached_);
      for (auto& [id, call] : waiting_) send(call);
      while (true) settle(co_await connection_->receive());
    } catch (const Error& error) {
      failure_ = error.code() == ErrorCode::kDenied && waits_out_refusals_
                     ? std::make_exception_ptr(Error(ErrorCode::kUnavailable, "{}", error.what()))
                     : std::current_exception();
    }
    connection_.reset();
    for (auto& [id, call] : waiting_) call.reply.fail(failure_);
  }

  void settle(const Bytes& message) {
    const auto [header, body] = unframe(message);
    if (header.version != kProtocolVersion) throw other_version(to_, header.version);
    ++replies_;
    retired_ = false;
    silent_since_.reset();
    const auto call = waiting_.find(header.call);
    if (call == waiting_.end()) return;
    if (header.error) {
      call->second.reply.fail(std::make_exception_ptr(Error(*header.error, "{}", body.text())));
    } else {
      call->second.reply.set(body);
    }
  }

  Address to_;
  Lane lane_;
  const bool& waits_out_refusals_;
  std::unique_ptr<Connection> connection_;
  std::exception_ptr failure_;
  std::optional<Instant> silent_since_;
  Promise<> reached_;
  bool retired_ = false;
  uint64_t calls_ = 0;
  uint64_t calls_when_asked_ = 0;
  uint64_t replies_ = 0;
  std::map<uint64_t, Call> waiting_;
  Scope tasks_;
};

RpcClient::RpcClient(Network& network) : network_(network) {}
RpcClient::~RpcClient() = default;

Task<Bytes> RpcClient::exchange(Callee to, Lane lane, std::string_view method, Chain body, Duration timeout) {
  const bool is_hint = lane == Lane::kHints;
  if (is_hint) lane = Lane::kControl;
  close_idle_channels();
  auto& current = channels_[{to.address, lane}];
  if (is_hint && (!current || !current->usable())) co_await wait_for_turn_to_connect(timeout);
  if (!current || !current->usable())
    current = std::make_shared<Channel>(network_, to.address, lane, waits_out_refusals_);
  const std::shared_ptr<Channel> channel = current;
  co_return co_await channel->call(to, method, std::move(body), timeout);
}

// Otherwise every two nodes would in time keep a connection on each lane.
void RpcClient::close_idle_channels() {
  if (now() < next_tidying_) return;
  next_tidying_ = now() + kIdleFor;
  for (auto& [key, channel] : channels_) {
    if (channel && channel->was_idle()) channel.reset();
  }
}

uint32_t RpcClient::packets_resent(const Address& to) const {
  const auto found = channels_.find({to, Lane::kControl});
  return found == channels_.end() || !found->second ? 0 : found->second->packets_resent();
}

Task<> RpcClient::wait_for_turn_to_connect(Duration patience) {
  const Instant turn = std::max(last_turn_, now() - (kHintsHandshakesAtOnce * kBetweenHintsHandshakes)) +
                       kBetweenHintsHandshakes;
  if (turn > now() + patience) throw Error(ErrorCode::kUnavailable, "many connections are being made");
  last_turn_ = turn;
  co_await sleep_until(turn);
}

struct RpcServer::Caller {
  std::unique_ptr<Connection> connection;
  size_t calls_in_progress = 0;
  std::optional<Identity> acts_for;
};

void RpcServer::start(std::unique_ptr<Listener> listener) { tasks_.spawn(accept_all(std::move(listener))); }

Task<> RpcServer::accept_all(std::unique_ptr<Listener> listener) {
  co_await repeat("accepting a connection", 0s, [&]() -> Task<> {
    auto connection = co_await listener->accept();
    tasks_.spawn(serve(std::make_shared<Caller>(std::move(connection))));
  });
}

Task<> RpcServer::serve(std::shared_ptr<Caller> caller) {
  try {
    for (bool is_first = true;; is_first = false) {
      while (caller->calls_in_progress > kMaxCallsInProgress ||
             caller->connection->unsent_bytes() > kMaxUnsentBytes) {
        co_await sleep_for(10ms);
      }
      Bytes message = co_await caller->connection->receive();
      if (is_first && serve_link_ && asks_for(kLinkMethod, message)) {
        const std::shared_ptr<WireLink> link = caller->connection->into_link();
        serve_link_(link);
        const Bytes welcome = flatten(frame({}, {}));
        co_return link->send(std::array{welcome.view()});
      }
      if (is_first && asks_for(kDelegationMethod, message)) {
        if (caller->connection->peer().role != Role::kNode)
          throw Error(ErrorCode::kDenied, "only a node may act for someone");
        caller->acts_for = decode<Identity>(unframe(message).second);
        continue;
      }
      tasks_.spawn(answer(caller, std::move(message)));
    }
  } catch (const Error& error) {
    spdlog::debug("{} left: {}", caller->connection->peer().name, error.what());
  }
}

Task<> RpcServer::answer(std::shared_ptr<Caller> caller, Bytes message) {
  ++caller->calls_in_progress;
  const Identity& who = caller->acts_for ? *caller->acts_for : caller->connection->peer();
  Header reply;
  Chain body;
  try {
    auto [request, arguments] = unframe(message);
    message = {};
    reply.call = request.call;
    if (request.version != kProtocolVersion) {
      throw Error(ErrorCode::kFailed,
                  "this node speaks version {} of the protocol, and the caller {}: upgrade the older one",
                  kProtocolVersion, request.version);
    }
    const auto method = methods_.find(request.method);
    if (method == methods_.end())  // It waits for an upgrade.
      throw Error(ErrorCode::kUnavailable, "this node does not answer the call {:?}", request.method);
    if (!method->second.allowed.contains(who.role)) {
      throw Error(ErrorCode::kDenied, "{} has the role {}, and this needs a config with the role {} ({})",
                  who.name, role_name(who.role), name_roles(method->second.allowed), request.method);
    }
    const Gate* gate = nullptr;
    if (who.is_limited()) {
      const auto found = gates_.find(request.method);
      if (found == gates_.end()) {
        throw Error(ErrorCode::kDenied,
                    "{} is limited to some groups, and this is about the whole cluster ({})", who.name,
                    request.method);
      }
      if (found->second) gate = &found->second;
    }
    const Run& run = method->second.run;
    Task<Chain> work =
        gate != nullptr ? (*gate)(who, std::move(arguments), run) : run(who, std::move(arguments));
    body = co_await std::move(work);
    if (size_of(body) > kMaxMessageSize - kKiB) throw Error(ErrorCode::kFailed, "the reply is too large");
  } catch (const Error& error) {
    reply.error = error.code();
    body = {Bytes(std::string(error.what()))};
  } catch (const std::exception& fault) {
    spdlog::error("a call from {} failed unexpectedly: {}", who.name, fault.what());
    reply.error = ErrorCode::kFailed;
    body = {Bytes(fmt::format("the node failed to answer: {}", fault.what()))};
  }
  --caller->calls_in_progress;
  caller->connection->send(frame(reply, std::move(body)));
}

}  // namespace varve
