#include "lab/store/signature.h"

#include <date/date.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <boost/algorithm/string.hpp>
#include <boost/algorithm/string/trim_all.hpp>
#include <regex>
#include <sstream>

#include "lab/store/encoding.h"
#include "lab/store/s3_error.h"

namespace varve::lab {
namespace {

void check_freshness(const std::string& stamp) {
  date::sys_seconds signed_at;
  std::istringstream stream(stamp);
  if (!date::from_stream(stream, "%Y%m%dT%H%M%SZ", signed_at)) {
    throw S3Error(403, "AccessDenied", "The request needs a valid x-amz-date.");
  }
  if (std::chrono::abs(std::chrono::system_clock::now() - signed_at) > std::chrono::minutes(15)) {
    throw S3Error(403, "RequestTimeTooSkewed", "The request's time is too far from the server's.");
  }
}

std::string canonical_query(const Exchange& request) {
  std::map<std::string, std::string> encoded;
  for (const auto& [name, value] : request.query()) encoded[percent_encode(name)] = percent_encode(value);
  std::vector<std::string> pairs;
  for (const auto& [name, value] : encoded) pairs.push_back(fmt::format("{}={}", name, value));
  return boost::join(pairs, "&");
}

std::string canonical_headers(const Exchange& request, const std::string& signed_names) {
  std::vector<std::string> names;
  boost::split(names, signed_names, boost::is_any_of(";"));
  std::map<std::string, std::vector<std::string>> values;
  for (const auto& field : request.headers()) {
    const std::string name = boost::to_lower_copy(std::string(field.name_string()));
    if ((name == "host" || name.starts_with("x-amz-")) && std::ranges::count(names, name) == 0) {
      throw S3Error(403, "AccessDenied", "The header " + name + " must be signed.");
    }
    values[name].push_back(boost::trim_all_copy(std::string(field.value())));
  }
  std::string text;
  for (const std::string& name : names) text += fmt::format("{}:{}\n", name, boost::join(values[name], ","));
  return text;
}

}  // namespace

Signer check_signature(const Exchange& request, const AccessKey& key) {
  static const std::regex kPattern(
      R"(AWS4-HMAC-SHA256 Credential=([^/]+)/((\d{8})/([^/]*)/s3/aws4_request), ?)"
      R"(SignedHeaders=([^,]+), ?Signature=([0-9a-f]{64}))");
  enum Field : uint8_t { kKeyId = 1, kScope, kDay, kRegion, kSignedHeaders, kSignature };

  const std::string authorization = request.headers()["authorization"];
  if (authorization.empty()) throw S3Error(403, "AccessDenied", "The request has no Authorization header.");
  std::smatch match;
  if (authorization.size() > 2048 || !std::regex_match(authorization, match, kPattern)) {
    throw S3Error(400, "AuthorizationHeaderMalformed", "The store takes Signature Version 4.");
  }
  if (match[kKeyId] != key.id) throw S3Error(403, "InvalidAccessKeyId", "The access key is not known.");
  const std::string stamp = request.headers()["x-amz-date"];
  check_freshness(stamp);
  const std::string payload_hash = request.headers()["x-amz-content-sha256"];
  if (payload_hash.empty()) throw S3Error(400, "InvalidRequest", "The request needs x-amz-content-sha256.");

  const std::string canonical =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method(), percent_encode(request.path(), "/"),
                  canonical_query(request), canonical_headers(request, match[kSignedHeaders]),
                  match.str(kSignedHeaders), payload_hash);
  const std::string to_sign = fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", stamp, match.str(kScope),
                                          to_hex(Digest(EVP_sha256()).add(canonical).finish()));
  Signer signer{"AWS4" + key.secret, stamp, match[kScope], match[kSignature]};
  for (const std::string& part :
       std::vector<std::string>{match[kDay], match[kRegion], "s3", "aws4_request"}) {
    signer.key = hmac_sha256(signer.key, part);
  }
  const std::string expected = to_hex(hmac_sha256(signer.key, to_sign));
  if (CRYPTO_memcmp(expected.data(), signer.signature.data(), expected.size()) != 0) {
    throw S3Error(403, "SignatureDoesNotMatch",
                  "The signature does not match the request and the secret key.");
  }
  return signer;
}

}  // namespace varve::lab
