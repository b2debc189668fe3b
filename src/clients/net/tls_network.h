// The real Network: TCP with mutual TLS 1.3. A certificate's CN is its holder's name, and its OU the role.
#pragma once

#include <functional>

#include "clients/net/network.h"

namespace varve {

// All in PEM.
struct TlsCredentials {
  std::string authority;  // One or more certificates.
  std::string certificate;
  std::string key;
};

class TlsContext;

// Needs this thread's EventLoop. Its connections and listeners may outlive it.
class TlsNetwork : public Network {
 public:
  // Throws kUsage if the credentials are malformed, or the key is not the certificate's.
  explicit TlsNetwork(const TlsCredentials& credentials);

  // For connections made from now on. Throws as the constructor does, and then changes nothing.
  void renew(const TlsCredentials& credentials);

  // `is_revoked` gets a peer at the handshake and for every message,
  // so it must be quick. A revoked peer is refused, and its open connections break.
  void refuse_revoked(std::function<bool(const Identity&)> is_revoked);

  // Handshakes also take a certificate whose dates are right by `clock`, unless that is empty.
  void judge_dates_by(std::function<Timestamp()> clock);

  // What our own certificate says.
  const Identity& identity() const;

  Task<std::unique_ptr<Connection>> connect(Address address, Promise<> reached = {}) override;

  // Throws kUsage if the address is malformed, and kFailed if it cannot be bound.
  std::unique_ptr<Listener> listen(Address address) override;

 private:
  std::shared_ptr<TlsContext> context_;
};

}  // namespace varve
