// AWS Signature Version 4, and the digests that S3 asks for.
#pragma once

#include <string>

#include "net/http.h"

namespace varve {

struct SigningKey {
  std::string access_key;
  std::string secret_key;
  std::string region;
};

// Percent-encodes all but the unreserved characters, and those in `keep`.
std::string uri_encode(std::string_view text, std::string_view keep = {});

// In hexadecimal. Large content is hashed off the event loop.
Task<std::string> sha256_of(const Chain& content);
std::string md5_base64(std::string_view content);

// Adds x-amz-date and authorization to `headers`, which must hold host and x-amz-content-sha256. `path` and
// `query` are as they are sent: encoded, and the query sorted.
void sign(HttpHeaders& headers, std::string_view method, std::string_view path, std::string_view query,
          const SigningKey& key, Timestamp time);

}  // namespace varve
