// Whom a certificate names, and when one counts that the authority has not signed.
//
// A node may sign a certificate for a host, which then shows the node's after its own. Whoever holds an
// invitation signs one for itself, and is known by its key alone.
#pragma once

#include <optional>

#include "clients/net/network.h"
#include "clients/net/openssl.h"

namespace varve {

// The subject has one such field for each grant.
constexpr int kGrantField = NID_description;

// No certificate that a node signs is valid for longer, or outlives the node's own by more.
constexpr Duration kLongestSignedByNode = std::chrono::days(2 * 365);

std::vector<std::string> grants_of(const X509& certificate);
bool is_signed_by_node(const X509& certificate);

// 32 digits of upper-case hex.
std::string digest_of(const EVP_PKEY& key);

// The serial that a node must give it. It follows from the key, the subject and the expiry, so a node that
// has been revoked cannot pass another certificate off for one that is listed.
std::string bound_serial(const X509& certificate);

// Nothing unless it has a name and a role. `signer` is the node's certificate, if a node has signed it.
std::optional<Identity> holder_of(const X509& certificate, const X509* signer = nullptr);

// Whether `signer` is a node's, from one of the `authorities`, and has signed this for a host as a node may.
// It does not look at today's date.
bool is_rightly_signed(X509& certificate, X509& signer, X509_STORE& authorities);

}  // namespace varve
