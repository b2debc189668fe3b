// What one server leaves to the next, which may be in another process.
#pragma once

#include "host/nbd/acceptor.h"
#include "host/nbd/client_state.h"

namespace varve::nbd {

struct Connection {
  ClientState state;
  std::shared_ptr<Descriptor> socket;
};

struct Connections {
  std::unique_ptr<Acceptor> acceptor;
  std::vector<Connection> clients;
  std::unique_ptr<TlsContext> tls;  // Null if clients use none. Its files may have gone since.
};

}  // namespace varve::nbd
