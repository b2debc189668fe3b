// The digests and text encodings of the S3 protocol. The lab keeps its own, so that a mistake in the
// product's client is not matched by the same mistake in the server.
#pragma once

#include <openssl/evp.h>

#include <chrono>
#include <memory>
#include <string>
#include <string_view>

#include "clients/net/percent.h"

namespace varve::lab {

class Digest {
 public:
  explicit Digest(const EVP_MD* algorithm);
  Digest& add(std::string_view bytes);
  std::string finish();

 private:
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_;
};

std::string hmac_sha256(std::string_view key, std::string_view message);
std::string to_hex(std::string_view bytes);
std::string base64(std::string_view bytes);
std::string http_date(std::chrono::system_clock::time_point time);

// Escapes all but RFC 3986's unreserved characters and those in `keep`.
std::string percent_encode(std::string_view text, std::string_view keep = "");

}  // namespace varve::lab
