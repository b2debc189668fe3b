// The handshake, up to the client's choice of an export.
#pragma once

#include "host/nbd/server.h"
#include "host/nbd/stream.h"

namespace varve::nbd {

struct Disconnect {
  void operator()(Export* chosen) const { chosen->on_disconnect(); }
};

struct Terms {
  std::string name;
  std::unique_ptr<Export, Disconnect> chosen;  // Its on_connect() has been called.
  bool structured_replies = false;
  bool block_status = false;
  Instant agreed_at;  // Just before the last reply. Zero if an earlier server sent that.
};

// Returns once that export has started.
using StartWaiter = std::function<Task<>(Export&)>;

// With `tls` the client must use it. Throws if the client gives up, or breaks the protocol beyond repair.
Task<Terms> negotiate(Stream& stream, const Exports& exports, TlsContext* tls, StartWaiter wait_for_start);

}  // namespace varve::nbd
