// AWS Signature Version 4, and the digests that S3 asks for.
#pragma once

#include <string>

#include "clients/net/http.h"

namespace varve {

struct SigningKey {
  std::string access_key;
  std::string secret_key;
  std::string region;
};

// Percent-encodes all but the unreserved characters, and those in `keep`.
std::string uri_encode(std::string_view text, std::string_view keep = {});

std::string hmac_in_hex(std::string_view key, std::string_view message);  // With SHA-256.

// Large content is hashed off the event loop.
Task<std::string> sha256_of(const Chain& content);  // In hexadecimal.
Task<std::string> md5_of(const Chain& content);     // In base64.

// All in hexadecimal. The front is all of the content but its last byte.
struct UploadDigests {
  std::string sha256;
  std::string front_sha256;
  std::string front_md5;  // Empty unless it was asked for.
  std::string last_byte;
};
Task<UploadDigests> upload_digests_of(Chain content, bool with_md5);

// Adds x-amz-date and authorization to `headers`, which must hold host and x-amz-content-sha256. `path` and
// `query` are as they are sent: encoded, and the query sorted.
void sign(HttpHeaders& headers, std::string_view method, std::string_view path, std::string_view query,
          const SigningKey& key, Timestamp time);

}  // namespace varve
