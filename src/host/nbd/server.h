// An NBD server on the process's event loop: fixed newstyle, structured replies, block status, and many
// requests and connections at once.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/util/time.h"
#include "host/nbd/export.h"

namespace varve::nbd {

class Acceptor;
struct Connections;

using Exports = std::map<std::string, Export*>;  // By name. Each must outlive the server.

struct ServerOptions {
  std::string listen;  // unix:PATH or HOST:PORT

  // Holds ca-cert.pem, server-cert.pem and server-key.pem. Clients must then use TLS, with a certificate
  // from that authority that its ca-crl.pem, if there is one, does not revoke. Without it, only Unix sockets
  // and loopback addresses are allowed.
  // Off, since it needs certificates, and a replacement cannot hand TLS clients over. Set it for clients on
  // other machines. Its cost in speed was not measured: see journal/replacing-a-splitter.md and
  // journal/bugs/nbd-ignores-revoked-certificates.md.
  std::optional<std::string> tls_certificates;

  // For a client's own part of its handshake. Waiting for an export to start does not count.
  Duration handshake_limit = 60s;
};

class Server {
 public:
  // Throws kUsage for what the constructor would refuse, without listening.
  static void check(const ServerOptions& options);

  // Listens at once. A Unix socket opens only to its owner, and replaces one that nobody listens on.
  Server(const ServerOptions& options, Exports exports);

  // Goes on where another left off. It is paused, and destroying it before resume() disturbs no client.
  Server(const ServerOptions& options, Exports exports, Connections inherited);

  // Cancels the calls in progress, closes every connection, and removes the Unix socket.
  ~Server();

  const Acceptor& acceptor() const;
  std::set<std::string> exports_in_use() const;
  size_t client_count() const;
  std::string trouble() const;  // What needs an operator, if anything.

  // One that is removed must have no client. It need not outlive those that wait for its start.
  void add_export(const std::string& name, Export& added);
  void remove_export(const std::string& name);

  // Returns once no request is in progress. Until resume() none begins, and new clients wait. A client that
  // is slow to settle holds up the others only briefly. Call resume() if this is cancelled.
  Task<> pause();
  void resume();

  // Once paused. Clients that use TLS, or are still shaking hands, are disconnected.
  Task<Connections> surrender();

  // Takes no more requests, and returns once those in progress have been answered.
  Task<> drain();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace varve::nbd
