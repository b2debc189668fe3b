// Certificates for mutual TLS. The subject's CN is the holder's name, and its OU the holder's role.
//
// A cluster has two authorities. One signs nodes, hosts and people. The other signs only etcd members and
// nodes, so that no host's or person's certificate reaches etcd.
#pragma once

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
  bool operator==(const Subject&) const = default;
};

struct CertificateFacts {
  Subject subject;
  std::string serial;  // In upper-case hex, as `openssl x509 -serial` prints it.
  Timestamp expires;
  Timestamp issued;  // To the second, by the clock of the machine that had the cluster file.
};

constexpr Duration kAuthorityLifetime = std::chrono::days(30 * 365);
constexpr Duration kCertificateLifetime = std::chrono::days(2 * 365);

KeyPair create_authority(const std::string& name);

KeyPair issue_certificate(const KeyPair& authority, const Subject& subject,
                          Duration lifetime = kCertificateLifetime);

// Whether or not it has expired.
bool is_issued_by(const KeyPair& authority, const std::string& pem);

// A certificate is public, so only its key shows that someone is its holder.
bool is_pair(const KeyPair& pair);

// Throws kUsage if `pem` holds no certificate.
CertificateFacts inspect_certificate(const std::string& pem);

}  // namespace varve
