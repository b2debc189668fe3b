// The life of one connection: its handshake, or what the last server knew of it, and then its requests.
#pragma once

#include "host/nbd/connections.h"
#include "host/nbd/transmission.h"

namespace varve::nbd {

class Client {
 public:
  // What all of a server's clients share.
  struct House {
    Exports exports;
    std::unique_ptr<TlsContext> tls;
    Duration handshake_limit{};
    Budget budget;
    std::map<std::string, Roster> rosters;  // By export.
  };

  Client(House& house, Socket socket);

  // It claims its export as soon as that has started, but leaves its socket alone while it is held.
  Client(House& house, Connection inherited);

  // Returns once the client has gone, or close() has been called, and all its requests have been answered.
  Task<> serve();

  bool is_shaking_hands() const { return name_.empty(); }
  const std::string& export_name() const { return name_; }

  // No request begins while it is held.
  void hold(bool is_held);
  bool is_held() const { return is_held_; }
  void close();

  // Whether it is held, and has no request in progress.
  bool is_settled() const;

  // Once it has settled, and serve() has been cancelled. Nothing if it is shaking hands, or uses TLS.
  Task<std::optional<Connection>> surrender();

 private:
  Task<> shake_hands();
  Task<Terms> give_up_on_handshake();
  Task<> wait_for_start(Export& wanted);
  Task<> watch_for_hang_up();
  Task<> take_up();
  Task<> wait_while_held();
  Task<> wait_until_held();

  House& house_;
  std::string name_;
  std::optional<Connection> inherited_;  // Until it has a stream.
  std::optional<Stream> stream_;
  std::optional<Transmission> transmission_;
  std::optional<Instant> handshake_ends_;  // Not while it waits for an export.
  bool is_held_ = false;
  bool is_closing_ = false;
  bool is_receiving_ = false;
  Signal changed_;
};

}  // namespace varve::nbd
