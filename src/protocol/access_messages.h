// Who may use the cluster, and what they have done. Any node answers these.
#pragma once

#include "base/util/ids.h"
#include "clients/net/rpc.h"
#include "protocol/warrant.h"

namespace varve {

// A kName says that its holder's name was revoked, last at `expires`. That shuts out every certificate of the
// name that an administrator has not listed since. A kEtcd is a node's certificate for etcd, and is revoked
// with the one that its holder names. A kInvitation's holder is the host that it invites, with the serial and
// expiry of the inviter's certificate.
enum class CredentialKind : uint8_t { kCertificate, kToken, kName, kEtcd, kInvitation };

// A certificate, or a token for the HTTP API. The list holds no secret.
struct Credential {
  std::string id;  // A certificate's serial number, or a token's hash.
  CredentialKind kind = CredentialKind::kCertificate;
  Identity holder;  // A token's has the serial and expiry of the certificate that made it.
  Timestamp expires;
  bool revoked = false;
  std::optional<Timestamp> self_listed;  // When it was issued, if only its own node has listed it.
  std::string renews;                    // The id of the certificate whose place it takes.
  bool in_service = false;               // Its holder's splitter or node last said that it runs on this one.
  std::string inviter;                   // Of an invitation,
  std::string joined_key;                // and the digest of the key that has used it.
  bool operator==(const Credential&) const = default;
};

// For administrators. Listing one again changes nothing, so it cannot undo a revocation.
struct RecordCertificateRequest {
  static constexpr std::string_view kMethod = "access.record_certificate";
  using Reply = Done;
  std::string certificate;  // PEM.
  std::string renews;       // The same, if it takes the place of one. Throws kDenied if that is revoked.
  std::string for_etcd;     // A node's other one.
};

// Anyone but a host may make a token in their own name, with no more rights than they have.
struct RecordTokenRequest {
  static constexpr std::string_view kMethod = "access.record_token";
  using Reply = Credential;
  std::string id;
  Role role = Role::kViewer;
  Duration lifetime{};
  std::vector<std::string> groups;  // With none, it has the caller's.
};

struct ListCredentialsRequest {
  static constexpr std::string_view kMethod = "access.list";
  using Reply = std::vector<Credential>;
};

// For a node that cannot reach etcd: what another knows of the names that have had a credential revoked.
struct RevocationsRequest {
  static constexpr std::string_view kMethod = "access.revocations";
  using Reply = std::vector<Credential>;
};

struct Revoked {
  std::vector<Credential> credentials;
  std::string not_in_bucket;  // Why the bucket does not have the revocation yet, if it does not.
};

// Revokes the credential with this id, or all of this holder's. Throws kNotFound.
struct RevokeRequest {
  static constexpr std::string_view kMethod = "access.revoke";
  using Reply = Revoked;
  std::string holder_or_id;
  Warrant warrant;
};

// For nodes. Throws kDenied unless the token is good.
struct CheckTokenRequest {
  static constexpr std::string_view kMethod = "access.check_token";
  using Reply = Identity;
  std::string id;
};

struct AuditEntry {
  Timestamp time;
  Identity who;
  NodeName node;  // That served the request.
  std::string action;
  std::string detail;
};

// Release 0.5.0 refuses fields that it does not know, and reads these two while a cluster is upgraded. So
// they are written without the later fields wherever those are empty.
template <>
void codec::put(Encoder& out, const Credential& value);
template <>
void codec::put(Encoder& out, const AuditEntry& value);

// For nodes, about what they did for someone over HTTP.
struct RecordAuditRequest {
  static constexpr std::string_view kMethod = "access.record_audit";
  using Reply = Done;
  Identity who;
  std::string action;
  std::string detail;
};

// Oldest first.
struct ReadAuditRequest {
  static constexpr std::string_view kMethod = "access.read_audit";
  using Reply = std::vector<AuditEntry>;
  uint32_t newest = 0;  // Only this many, unless it is zero.
};

}  // namespace varve
