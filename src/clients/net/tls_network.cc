#include "clients/net/tls_network.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "base/runtime/event_loop.h"
#include "base/runtime/scope.h"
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

}  // namespace

TlsNetwork::TlsNetwork(const TlsCredentials& credentials) : context_(std::make_shared<TlsContext>()) {
  renew(credentials);
}

void TlsNetwork::renew(const TlsCredentials& credentials) { context_->load(credentials); }
const Identity& TlsNetwork::identity() const { return context_->identity(); }

void TlsNetwork::refuse_revoked(std::function<bool(const Identity&)> is_revoked) {
  context_->refuse_revoked(std::move(is_revoked));
}

Task<std::unique_ptr<Connection>> TlsNetwork::connect(Address address, Promise<> reached) {
  const auto context = context_;
  std::string problem = "no such host";
  for (const asio::ip::address& number : co_await look_up(host_of(address))) {
    const tcp::endpoint endpoint(number, std::stoi(port_of(address)));
    TcpSocket socket(EventLoop::current().context());
    const Promise<error_code> connected;
    socket.async_connect(endpoint, [connected](error_code error) { connected.set(error); });
    if (const error_code error = co_await connected.get()) {
      problem = error.message();
      continue;
    }
    reached.set();
    const std::string what = "the handshake with " + address;
    co_return co_await with_timeout(kHandshakeLimit, what,
                                    secure(std::move(socket), context, false, address));
  }
  throw Error(ErrorCode::kUnavailable, "cannot reach {}: {}", address, problem);
}

std::unique_ptr<Listener> TlsNetwork::listen(Address address) {
  return std::make_unique<TlsListener>(context_, address);
}

}  // namespace varve
