// `varve protect --replace`: what the running splitter and its successor say to each other, in this order.
// They may be of different releases, so fields are only ever added. docs/design/replacement.md has the rules.
#pragma once

#include "host/nbd/connections.h"
#include "host/service/local_link.h"
#include "host/service/station.h"

namespace varve::service {

constexpr uint32_t kHandoverVersion = 1;

// From the running one, with the door, the NBD listener, and the primary of each of `open`.
struct Inventory {
  uint32_t version = kHandoverVersion;
  std::string listening_place;  // As Acceptor::place().
  std::set<std::string> named;  // Whether they could be opened or not.
  std::vector<std::string> open;
  splitter::Splitter::Served served;
  std::set<std::string> opening;  // It may yet claim their primaries, until its process has ended.
  uint8_t protocol = 0;           // That it speaks with the nodes. Zero up to 0.3.0.
  std::set<std::string> in_use;   // They have clients. Empty up to 0.4.0.
};

// From the successor, once it has checked all that it can.
struct Wish {
  std::set<std::string> kept;  // Volumes that keep their name and their primary.
  bool keeps_listener = false;
};

// From the running one, with each client's socket. Unless it refuses, it has stopped its volumes.
struct Bequest {
  std::string refusal;
  std::map<std::string, uint64_t> sizes;
  splitter::Splitter::Served served;
  std::vector<nbd::ClientState> clients;
};

// From the successor, which has not touched a client yet.
struct Ready {};

// From the running one. If that dies instead, the successor takes it for a yes.
struct Verdict {
  bool is_yours = false;
};

// Clients wait for no longer than this for a successor's volumes to start.
inline Duration start_limit(size_t volumes) { return 10s + (static_cast<int64_t>(volumes) * 10ms); }

}  // namespace varve::service
