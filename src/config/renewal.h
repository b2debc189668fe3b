// When a certificate is due for renewal, and what counts as one.
#pragma once

#include "clients/net/tls_network.h"

namespace varve {

// From this long before its end, a certificate is reported.
constexpr Duration kRenewWithin = std::chrono::days(30);

// Whether `fresh` is another certificate for the same holder. Throws kUsage if it is, but lacks its key.
bool is_renewal(const TlsCredentials& fresh, const TlsCredentials& former);

}  // namespace varve
