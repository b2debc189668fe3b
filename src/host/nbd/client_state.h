#pragma once

#include <string>

#include "base/util/bytes.h"

namespace varve::nbd {

// All that a server knows of a client that has no request in progress. A later release may get it, so fields
// are only ever added.
struct ClientState {
  std::string name;  // Of its export.
  bool structured_replies = false;
  bool block_status = false;
  Bytes input;                // Read from its socket, and not begun. It starts with a request.
  uint32_t dropped = 0;       // Of that request's payload, which was being refused.
  Bytes output;               // Replies that have not been sent. It may start inside one.
  uint8_t sent_early = 0;     // So many bytes of the reply to that first request are sent, or in `output`.
  bool is_doubted = false;    // Another client has come or written since this one was last known to be there.
  bool is_overtaken = false;  // Another client has changed the export since this one's handshake.
};

}  // namespace varve::nbd
