#include "clients/net/tls_context.h"

#include <openssl/err.h>

#include <array>

#include "base/util/error.h"
#include "clients/net/certificate_holder.h"
#include "clients/net/role.h"

namespace varve {
namespace {

using namespace openssl;

bool is_valid_at(const X509& certificate, Timestamp time) {
  return time_of(X509_get0_notBefore(&certificate)) <= time &&
         time < time_of(X509_get0_notAfter(&certificate));
}

// Whether this complaint is of a certificate's dates, which are right at `time`.
bool has_only_wrong_date(X509_STORE_CTX& store, Timestamp time) {
  const int error = X509_STORE_CTX_get_error(&store);
  if (error != X509_V_ERR_CERT_HAS_EXPIRED && error != X509_V_ERR_CERT_NOT_YET_VALID) return false;
  return is_valid_at(*X509_STORE_CTX_get_current_cert(&store), time);
}

void require(bool holds, std::string_view problem) {
  ERR_clear_error();
  if (!holds) throw Error(ErrorCode::kUsage, "bad credentials: {}", problem);
}

}  // namespace

void TlsContext::load(const TlsCredentials& credentials) {
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* tls = context.get();
  SSL_CTX_set_min_proto_version(tls, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(tls, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_verify(tls, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, verify);
  SSL_CTX_set_app_data(tls, this);
  SSL_CTX_set_cert_verify_callback(tls, verify_chain, this);
  // The peer has the authority's certificate, and sending it costs both ends a second check of each.
  SSL_CTX_set_mode(tls, SSL_MODE_NO_AUTO_CHAIN);
  // No resumption, so that every connection shows a certificate.
  SSL_CTX_set_num_tickets(tls, 0);
  SSL_CTX_set_session_cache_mode(tls, SSL_SESS_CACHE_OFF);

  const auto authorities = reader_of(credentials.authority);
  size_t trusted = 0;
  while (const auto authority = next_certificate(*authorities)) {
    trusted += X509_STORE_add_cert(SSL_CTX_get_cert_store(tls), authority.get());
  }
  PrivateKey pin = trusted > 0 ? nullptr : read_public_key(credentials.authority);
  require(trusted > 0 || pin, "the authority is not a certificate in PEM");

  const auto chain = reader_of(credentials.certificate);
  const auto certificate = next_certificate(*chain);
  require(certificate && SSL_CTX_use_certificate(tls, certificate.get()) == 1,
          "the certificate is not in PEM");
  const auto signer = is_signed_by_node(*certificate) ? next_certificate(*chain) : nullptr;
  if (signer) require(SSL_CTX_add1_chain_cert(tls, signer.get()) == 1, "its signer's certificate is unfit");
  const auto holder = holder_of(*certificate, signer.get());
  if (!holder)
    throw Error(ErrorCode::kUsage, "bad credentials: the certificate lacks a name (CN) or a role (OU)");

  const PrivateKey key = read_private_key(credentials.key);
  require(key != nullptr, "the key is not an unencrypted key in PEM");
  require(SSL_CTX_use_PrivateKey(tls, key.get()) == 1 && SSL_CTX_check_private_key(tls) == 1,
          "the key does not belong to the certificate");
  context_ = context;
  pin_ = std::move(pin);
  identity_ = *holder;
}

int TlsContext::verify_chain(X509_STORE_CTX* store, void* self) {
  const auto& context = *static_cast<const TlsContext*>(self);
  const auto* session =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  X509& certificate = *X509_STORE_CTX_get0_cert(store);
  int fault = X509_V_OK;
  if (SSL_is_server(session) == 0) {
    if (!context.pin_) return X509_verify_cert(store);
    fault = context.fault_by_pin(certificate);
  } else if (subject_field(certificate, NID_organizationalUnitName) == role_name(Role::kInvited)) {
    fault = context.fault_of_guest(certificate);
  } else if (is_signed_by_node(certificate)) {
    fault = context.fault_of_joined(certificate, *store);
  } else {
    return X509_verify_cert(store);
  }
  ERR_clear_error();
  X509_STORE_CTX_set_error(store, fault);
  return fault == X509_V_OK ? 1 : 0;
}

// The handshake shows that it has the key, and only the list of invitations says whose that is.
int TlsContext::fault_of_guest(X509& certificate) const {
  const auto peer = holder_of(certificate);
  return peer && is_revoked_ && !is_revoked_(*peer) ? X509_V_OK : X509_V_ERR_CERT_REVOKED;
}

int TlsContext::fault_of_joined(X509& certificate, X509_STORE_CTX& store) const {
  const auto* shown = X509_STORE_CTX_get0_untrusted(&store);
  X509* signer = sk_X509_num(shown) == 2 ? sk_X509_value(shown, 1) : nullptr;
  if (signer == nullptr || !is_rightly_signed(certificate, *signer, *X509_STORE_CTX_get0_store(&store)))
    return X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY;
  if (!is_valid_now(certificate)) return X509_V_ERR_CERT_HAS_EXPIRED;
  const auto peer = holder_of(certificate, signer);
  if (!peer) return X509_V_ERR_INVALID_PURPOSE;
  return is_revoked(*peer) ? X509_V_ERR_CERT_REVOKED : X509_V_OK;
}

int TlsContext::fault_by_pin(X509& certificate) const {
  if (X509_verify(&certificate, pin_.get()) != 1) return X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY;
  if (!is_valid_now(certificate)) return X509_V_ERR_CERT_HAS_EXPIRED;
  const auto peer = holder_of(certificate);
  return peer && peer->role == Role::kNode ? X509_V_OK : X509_V_ERR_INVALID_PURPOSE;
}

bool TlsContext::is_valid_now(const X509& certificate) const {
  return is_valid_at(certificate, std::chrono::system_clock::now()) ||
         (clock_ && is_valid_at(certificate, clock_()));
}

int TlsContext::verify(int chain_is_sound, X509_STORE_CTX* store) {
  const auto* session =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  const auto* self = static_cast<TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(session)));
  // Either clock will do. The other may be wrong, and only a handshake can correct the cluster's.
  if (chain_is_sound == 0 && self->clock_ && has_only_wrong_date(*store, self->clock_())) {
    X509_STORE_CTX_set_error(store, X509_V_OK);
    return 1;
  }
  if (chain_is_sound == 0 || X509_STORE_CTX_get_error_depth(store) > 0) return chain_is_sound;
  const auto peer = holder_of(*X509_STORE_CTX_get_current_cert(store));
  if (!peer || (SSL_is_server(session) == 0 && peer->role != Role::kNode)) {
    X509_STORE_CTX_set_error(store, X509_V_ERR_INVALID_PURPOSE);
    return 0;
  }
  if (self->is_revoked(*peer)) {
    X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REVOKED);
    return 0;
  }
  return 1;
}

SslPtr TlsContext::new_session(bool as_server) const {
  SslPtr session(SSL_new(context_.get()));
  invariant(session != nullptr, "there is memory for a TLS session");
  as_server ? SSL_set_accept_state(session.get()) : SSL_set_connect_state(session.get());
  return session;
}

Identity TlsContext::peer_of(const SSL& session) {
  const auto* rest = SSL_get_peer_cert_chain(&session);  // For a server, without the peer's own.
  const auto peer = holder_of(*SSL_get0_peer_certificate(&session),
                              sk_X509_num(rest) > 0 ? sk_X509_value(rest, 0) : nullptr);
  if (!peer) panic("a handshake ended without a verified peer");
  return *peer;
}

}  // namespace varve
