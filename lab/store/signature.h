#pragma once

#include <string>

#include "lab/store/exchange.h"

namespace varve::lab {

struct AccessKey {
  std::string id;
  std::string secret;
};

// Checks the request's AWS Signature Version 4, and throws S3Error if it is missing, wrong or stale.
// The signature covers the hash claimed for the body, which Exchange checks as the body arrives.
Signer check_signature(const Exchange& request, const AccessKey& key);

}  // namespace varve::lab
