// Connections that carry whole messages, in order, between authenticated peers.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/runtime/sync.h"
#include "base/runtime/task.h"
#include "base/util/bytes.h"
#include "base/util/time.h"
#include "clients/net/address.h"

namespace varve {

// Whoever holds an invitation is kInvited, and may only join.
enum class Role : uint8_t { kNode, kAdmin, kOperator, kViewer, kHost, kInvited };

// What the peer's certificate says.
struct Identity {
  Role role = Role::kViewer;
  std::string name;
  std::string serial;  // In upper-case hex.
  Timestamp expires;
  std::vector<std::string> groups;  // The grants that limit it, if any: see node/access/rights.h.
  std::string signer;               // The node that signed it, unless the authority did,
  std::string signer_serial;        // and that node's certificate.

  bool is_limited() const { return !groups.empty(); }
  bool operator==(const Identity&) const = default;
};

constexpr size_t kMaxMessageSize = 96 * kMiB;

class WireLink;

// Destroying it closes it, and may drop what is unsent. No task may be inside receive() then.
class Connection {
 public:
  virtual ~Connection() = default;

  virtual const Identity& peer() const = 0;

  // Queues the message, and never throws: a broken connection shows in receive().
  virtual void send(Chain message) = 0;
  virtual size_t unsent_bytes() const = 0;

  // These tell a bad link from a peer whose process is slow to answer.
  struct Resending {
    bool now = false;
    uint32_t so_far = 0;  // Packets.
  };
  virtual Resending resending() const = 0;

  // When a large message last made slow progress, either way. See crawl.h.
  virtual Instant crawled_at() const { return Instant::min(); }

  // One task at a time. Throws kUnavailable once the connection is broken.
  virtual Task<Bytes> receive() = 0;

  // Once all that was sent has been answered. After this the connection may only be destroyed.
  virtual std::shared_ptr<WireLink> into_link() = 0;
};

class Listener {
 public:
  virtual ~Listener() = default;

  // The next peer that has proved who it is.
  virtual Task<std::unique_ptr<Connection>> accept() = 0;
};

class Network {
 public:
  virtual ~Network() = default;

  // Only a node is accepted as the server. Throws kUnavailable, or kDenied if either side rejects the
  // other's certificate. May wait for ever on a silent peer. `reached` is set once the peer's machine has
  // answered, which is before its process has.
  virtual Task<std::unique_ptr<Connection>> connect(Address address, Promise<> reached = {}) = 0;
  virtual std::unique_ptr<Listener> listen(Address address) = 0;
};

}  // namespace varve
