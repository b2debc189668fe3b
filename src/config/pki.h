// Certificates for mutual TLS. The subject's CN is the holder's name, its OU the holder's role, and each of
// its descriptions a grant.
//
// A cluster has two authorities. One signs nodes, hosts and people. The other signs only etcd members and
// nodes, so that no host's or person's certificate reaches etcd.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/util/time.h"

namespace varve {

// Both in PEM. Keys are on the curve P-256.
struct KeyPair {
  std::string certificate;
  std::string key;
};

struct Subject {
  std::string name;
  std::string role;
  std::vector<std::string> addresses;  // IP addresses or DNS names. With none, it can only be a client.
  std::vector<std::string> groups;     // As in Identity.
  bool operator==(const Subject&) const = default;
};

struct CertificateFacts {
  Subject subject;
  std::string serial;  // In upper-case hex, as `openssl x509 -serial` prints it.
  Timestamp expires;
  Timestamp issued;                // To the second, by the clock of the machine that had the cluster file.
  bool is_signed_by_node = false;  // Its holder is a host that has joined by invitation.
};

constexpr Duration kAuthorityLifetime = std::chrono::days(30 * 365);
constexpr Duration kCertificateLifetime = std::chrono::days(2 * 365);

KeyPair create_authority(const std::string& name);

KeyPair issue_certificate(const KeyPair& authority, const Subject& subject,
                          Duration lifetime = kCertificateLifetime);

// All keys are in PEM. These throw kUsage for what is not a key, or not on the curve.
std::string create_key();
std::string public_key_of(const std::string& key_or_certificate);
std::string key_digest(const std::string& public_key);

// Gives the host's certificate, and the node's after it.
std::string sign_as_node(const KeyPair& node, const Subject& host, const std::string& public_key,
                         Timestamp time, Duration lifetime);

// What the holder of an invitation shows. Its key follows from the secret.
KeyPair credentials_of_guest(const std::array<uint8_t, 32>& secret);

// Whether or not it has expired.
bool is_issued_by(const KeyPair& authority, const std::string& pem);

// A certificate is public, so only its key shows that someone is its holder.
bool is_pair(const KeyPair& pair);

// Throws kUsage if `pem` holds no certificate.
CertificateFacts inspect_certificate(const std::string& pem);

}  // namespace varve
