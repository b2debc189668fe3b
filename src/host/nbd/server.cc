#include "host/nbd/server.h"

#include <spdlog/spdlog.h>

#include "host/nbd/certificate_watch.h"
#include "host/nbd/client.h"

namespace varve::nbd {
namespace {

// The limit is the higher of the two. `varve attach` has a second connection now and then.
constexpr size_t kMaxClients = 512;
constexpr size_t kMaxClientsForEachExport = 2;

// A pause waits this long for handshakes, while it holds up no request.
constexpr Duration kHandshakeGrace = 1s;

// Clients that have settled are held for no longer than this while others have not.
constexpr Duration kSettleLimit = 400ms;

}  // namespace

class Server::Impl {
 public:
  Impl(const ServerOptions& options, Exports exports, Connections inherited)
      : house_{std::move(exports), std::move(inherited.tls), options.handshake_limit},
        acceptor_(std::move(inherited.acceptor)) {
    for (Connection& connection : inherited.clients) serve(std::move(connection));
    if (house_.tls && options.tls_certificates) certificates_.emplace(options, *house_.tls);
  }

  std::string trouble() const { return certificates_ ? certificates_->trouble() : ""; }

  const Acceptor& acceptor() const { return *acceptor_; }

  size_t client_count() const { return clients_.size(); }

  Exports& exports() { return house_.exports; }

  std::set<std::string> exports_in_use() const {
    std::set<std::string> names;
    for (const Client& client : clients_) {
      if (!client.is_shaking_hands()) names.insert(client.export_name());
    }
    return names;
  }

  Task<> pause() {
    while (true) {
      accepting_.cancel();
      co_await wait_for_all(kHandshakeGrace, [](const Client& client) { return !client.is_shaking_hands(); });
      is_paused_ = true;
      for (Client& client : clients_) client.hold(true);
      if (co_await wait_for_all(kSettleLimit, &Client::is_settled)) co_return;
      start_accepting();
      for (Client& client : clients_) client.hold(!client.is_settled());
      const auto is_ready = [](const Client& client) { return !client.is_held() || client.is_settled(); };
      while (!std::ranges::all_of(clients_, is_ready)) co_await sleep_for(10ms);
    }
  }

  void resume() {
    acceptor_->own();
    start_accepting();
    for (Client& client : clients_) client.hold(false);
  }

  Task<Connections> surrender() {
    invariant(is_paused_, "a server is paused before it gives its clients away");
    serving_.cancel();
    Connections connections{std::move(acceptor_)};
    for (Client& client : clients_) {
      try {
        if (auto connection = co_await client.surrender())
          connections.clients.push_back(std::move(*connection));
      } catch (const Error& error) {
        spdlog::warn("{}: dropped a client: {}", client.export_name(), error.what());
      }
    }
    clients_.clear();
    certificates_.reset();
    connections.tls = std::move(house_.tls);
    co_return connections;
  }

  Task<> drain() {
    accepting_.cancel();
    acceptor_.reset();
    for (Client& client : clients_) client.close();
    co_await serving_.join();
  }

 private:
  void start_accepting() {
    is_paused_ = false;
    if (accepting_.size() == 0)
      accepting_.spawn(repeat("accepting an NBD client", 100ms, [this] { return accept_clients(); }));
  }

  Task<> accept_clients() {
    while (true) {
      Socket socket = co_await acceptor_->accept();
      if (clients_.size() >= std::max(kMaxClients, kMaxClientsForEachExport * house_.exports.size())) {
        // Anyone who can reach the port may connect and say nothing, so the oldest of those makes room.
        const auto oldest = std::ranges::find_if(clients_, &Client::is_shaking_hands);
        if (oldest == clients_.end())
          throw Error(ErrorCode::kFailed, "{} clients are connected already", clients_.size());
        oldest->close();
      }
      serve(std::move(socket));
    }
  }

  template <class SocketOrConnection>
  void serve(SocketOrConnection from) {
    const auto client = clients_.emplace(clients_.end(), house_, std::move(from));
    client->hold(is_paused_);
    serving_.spawn([this, client]() -> Task<> {
      co_await client->serve();
      clients_.erase(client);
    });
  }

  Task<bool> wait_for_all(Duration limit, std::function<bool(const Client&)> is_so) {
    for (const Instant deadline = now() + limit; !std::ranges::all_of(clients_, is_so);
         co_await sleep_for(1ms)) {
      if (now() > deadline) co_return false;
    }
    co_return true;
  }

  Client::House house_;
  std::unique_ptr<Acceptor> acceptor_;  // Gone once draining.
  std::optional<CertificateWatch> certificates_;
  bool is_paused_ = true;
  std::list<Client> clients_;
  Scope serving_;
  Scope accepting_;
};

void Server::check(const ServerOptions& options) {
  Acceptor::resolve(options);
  load_tls(options);
}

Server::Server(const ServerOptions& options, Exports exports)
    : Server(options, std::move(exports), {std::make_unique<Acceptor>(options), {}, load_tls(options)}) {
  resume();
}

Server::Server(const ServerOptions& options, Exports exports, Connections inherited)
    : impl_(std::make_unique<Impl>(options, std::move(exports), std::move(inherited))) {}

Server::~Server() = default;

const Acceptor& Server::acceptor() const { return impl_->acceptor(); }
std::set<std::string> Server::exports_in_use() const { return impl_->exports_in_use(); }
std::string Server::trouble() const { return impl_->trouble(); }
size_t Server::client_count() const { return impl_->client_count(); }
void Server::add_export(const std::string& name, Export& added) { impl_->exports()[name] = &added; }
void Server::remove_export(const std::string& name) { impl_->exports().erase(name); }
Task<> Server::pause() { return impl_->pause(); }
void Server::resume() { impl_->resume(); }
Task<Connections> Server::surrender() { return impl_->surrender(); }
Task<> Server::drain() { return impl_->drain(); }

}  // namespace varve::nbd
