// Our credentials, and the rules by which a peer's are judged.
#pragma once

#include <openssl/ssl.h>

#include "clients/net/tls_network.h"

namespace varve {

struct FreeSsl {
  void operator()(SSL* ssl) const { SSL_free(ssl); }
};
using SslPtr = std::unique_ptr<SSL, FreeSsl>;

class TlsContext {
 public:
  void load(const TlsCredentials& credentials);
  void refuse_revoked(std::function<bool(const Identity&)> is_revoked) {
    is_revoked_ = std::move(is_revoked);
  }

  void judge_dates_by(std::function<Timestamp()> clock) { clock_ = std::move(clock); }

  const Identity& identity() const { return identity_; }
  bool is_revoked(const Identity& peer) const { return is_revoked_ && is_revoked_(peer); }

  // A session that has not shaken hands yet. This context must outlive the handshake.
  SslPtr new_session(bool as_server) const;

  // After the handshake.
  static Identity peer_of(const SSL& session);

 private:
  static int verify_chain(X509_STORE_CTX* store, void* self);
  int fault_of_guest(X509& certificate) const;
  int fault_of_joined(X509& certificate, X509_STORE_CTX& store) const;
  int fault_by_pin(X509& certificate) const;
  bool is_valid_now(const X509& certificate) const;
  static int verify(int chain_is_sound, X509_STORE_CTX* store);

  std::shared_ptr<SSL_CTX> context_;
  std::shared_ptr<EVP_PKEY> pin_;  // The authority's key, where that is all we have of it.
  Identity identity_;
  std::function<bool(const Identity&)> is_revoked_;
  std::function<Timestamp()> clock_;
};

}  // namespace varve
