#include "clients/s3/object_signature.h"

#include <fmt/format.h>

#include "base/util/bytes.h"
#include "clients/s3/signature.h"

namespace varve {
namespace {

constexpr size_t kDateDigits = 12;
constexpr size_t kDigestDigits = 64;

std::string with_code(const ObjectSigningKey& key, std::string_view name, std::string_view claim) {
  const std::string_view secret(reinterpret_cast<const char*>(key.data()), key.size());
  return fmt::format("{}:{}", claim, hmac_in_hex(secret, fmt::format("{}:{}", claim, name)));
}

}  // namespace

std::string sign_object(const ObjectSigningKey& key, std::string_view name, const SignedObject& object) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(object.not_before.time_since_epoch());
  return with_code(key, name, fmt::format("{:0{}}:{}", seconds.count(), kDateDigits, object.sha256));
}

// Nothing of it is parsed before its code has been found right.
std::optional<SignedObject> open_signature(const ObjectSigningKey& key, std::string_view name,
                                           std::string_view signature) {
  const std::string claim(signature.substr(0, kDateDigits + 1 + kDigestDigits));
  if (signature != with_code(key, name, claim)) return std::nullopt;
  return SignedObject{Timestamp(std::chrono::seconds(std::stoll(claim))), claim.substr(kDateDigits + 1)};
}

}  // namespace varve
