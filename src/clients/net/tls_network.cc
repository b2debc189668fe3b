#include "clients/net/tls_network.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "base/runtime/event_loop.h"
#include "base/runtime/scope.h"
#include "base/util/defer.h"
#include "clients/net/address_book.h"
#include "clients/net/tcp_listener.h"
#include "clients/net/tls_connection.h"

namespace varve {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kHandshakeLimit = 10s;
constexpr size_t kMaxHandshakes = 1024;
constexpr Duration kBetweenAddresses = 250ms;  // As RFC 8305 advises.

class TlsListener : public Listener {
 public:
  TlsListener(std::shared_ptr<const TlsContext> context, const Address& address)
      : context_(std::move(context)) {
    try {
      acceptor_ = listen_on_tcp(address);
    } catch (const boost::system::system_error& error) {
      throw Error(ErrorCode::kFailed, "cannot listen on {}: {}", address, error.code().message());
    }
    tasks_.spawn(repeat("accepting on " + address, 0s, [this] { return accept_socket(); }));
  }

  Task<std::unique_ptr<Connection>> accept() override {
    while (proven_.empty()) co_await arrived_.wait();
    auto connection = std::move(proven_.front().first);
    proven_.pop_front();
    co_return connection;
  }

 private:
  Task<> accept_socket() {
    auto permit = co_await handshakes_.acquire();
    const Promise<std::pair<error_code, TcpSocket>> accepted;
    acceptor_.async_accept([accepted](error_code error, TcpSocket socket) {
      accepted.set(std::pair(error, std::move(socket)));
    });
    auto [error, socket] = co_await accepted.get();
    if (error) {
      co_await sleep_for(100ms);
      throw Error(ErrorCode::kFailed, "{}", error.message());
    }
    tasks_.spawn(prove(std::move(socket), std::move(permit)));
  }

  Task<> prove(TcpSocket socket, Semaphore::Permit permit) {
    error_code gone;
    const std::string whom = socket.remote_endpoint(gone).address().to_string();
    try {
      auto connection = co_await with_timeout(kHandshakeLimit, "a handshake",
                                              secure(std::move(socket), context_, true, whom));
      proven_.emplace_back(std::move(connection), std::move(permit));
      arrived_.notify();
    } catch (const Error& error) {
      spdlog::log(error.code() == ErrorCode::kDenied ? spdlog::level::warn : spdlog::level::debug, "{}",
                  error.what());
    }
  }

  std::shared_ptr<const TlsContext> context_;
  tcp::acceptor acceptor_{EventLoop::current().context()};
  Semaphore handshakes_{kMaxHandshakes};
  std::deque<std::pair<std::unique_ptr<Connection>, Semaphore::Permit>> proven_;
  Signal arrived_;
  Scope tasks_;
};

using Reached = std::pair<asio::ip::address, TcpSocket>;

// Tries each of the host's addresses once the one before has failed, or has had its head start.
Task<Reached> reach(Address address) {
  const std::string host = host_of(address);
  const IpAddresses numbers = co_await look_up(host);
  std::optional<Reached> first;
  std::string problem = "no such host";
  Signal ended;
  Scope trying;
  for (const asio::ip::address& number : numbers) {
    const Promise<error_code> connected;
    const tcp::endpoint endpoint(number, std::stoi(port_of(address)));
    trying.spawn([&, connected, endpoint]() -> Task<> {
      TcpSocket socket(EventLoop::current().context());
      socket.async_connect(endpoint, [connected](error_code error) { connected.set(error); });
      if (const error_code error = co_await connected.get()) {
        problem = error.message();
      } else if (!first) {
        first.emplace(endpoint.address(), std::move(socket));
      }
      ended.notify();
    });
    for (const Instant end = now() + kBetweenAddresses; !first && trying.size() > 0 && now() < end;)
      co_await ended.wait_for(end - now());
    if (first) break;
    pass_over(host, number);
  }
  while (!first && trying.size() > 0) co_await ended.wait();
  if (!first) throw Error(ErrorCode::kUnavailable, "cannot reach {}: {}", address, problem);
  co_return *std::move(first);
}

}  // namespace

TlsNetwork::TlsNetwork(const TlsCredentials& credentials) : context_(std::make_shared<TlsContext>()) {
  renew(credentials);
}

void TlsNetwork::renew(const TlsCredentials& credentials) { context_->load(credentials); }
const Identity& TlsNetwork::identity() const { return context_->identity(); }

void TlsNetwork::refuse_revoked(std::function<bool(const Identity&)> is_revoked) {
  context_->refuse_revoked(std::move(is_revoked));
}

void TlsNetwork::judge_dates_by(std::function<Timestamp()> clock) {
  context_->judge_dates_by(std::move(clock));
}

Task<std::unique_ptr<Connection>> TlsNetwork::connect(Address address, Promise<> reached) {
  const auto context = context_;
  auto [number, socket] = co_await reach(address);
  reached.set();
  bool is_secured = false;
  const Defer judge([&is_secured, host = host_of(address), tried = number] {
    if (!is_secured) pass_over(host, tried);
  });
  const std::string what = "the handshake with " + address;
  auto connection =
      co_await with_timeout(kHandshakeLimit, what, secure(std::move(socket), context, false, address));
  is_secured = true;
  co_return connection;
}

std::unique_ptr<Listener> TlsNetwork::listen(Address address) {
  return std::make_unique<TlsListener>(context_, address);
}

}  // namespace varve
