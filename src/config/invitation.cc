#include "config/invitation.h"

#include <openssl/err.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

#include "base/util/base64.h"
#include "base/util/codec.h"
#include "base/util/names.h"
#include "clients/net/openssl.h"
#include "config/pki.h"

namespace varve {
namespace {

constexpr std::string_view kTokenBegins = "varve_join_";
constexpr size_t kLongestText = 8 * kKiB;
constexpr size_t kSumDigits = 8;

// After the prefix comes this in base64url, and then the checksum of that text in hex.
struct Packed {
  std::string host;
  std::vector<Address> nodes;
  Bytes authority_key;  // DER.
  Bytes secret;
};

std::string to_base64url(const Bytes& bytes) {
  std::string text = to_base64(bytes.text());
  std::erase(text, '=');
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  return text;
}

Bytes from_base64url(std::string text) {
  std::ranges::replace(text, '-', '+');
  std::ranges::replace(text, '_', '/');
  text.append((4 - (text.size() % 4)) % 4, '=');
  return Bytes(from_base64(text));
}

std::string sum_of(std::string_view text) {
  return fmt::format("{:08x}", static_cast<uint32_t>(checksum(as_view(text))));
}

Bytes der_of_key(const std::string& pem) {
  const openssl::PrivateKey key = openssl::read_public_key(pem);
  const int size = key ? i2d_PUBKEY(key.get(), nullptr) : 0;
  if (size <= 0) throw Error(ErrorCode::kUsage, "the authority has no public key");
  std::vector<uint8_t> der(static_cast<size_t>(size));
  uint8_t* end = der.data();
  i2d_PUBKEY(key.get(), &end);
  return Bytes(std::move(der));
}

std::string pem_of_key(const Bytes& der) {
  const uint8_t* next = der.data();
  const openssl::PrivateKey key(d2i_PUBKEY(nullptr, &next, static_cast<long>(der.size())));
  const openssl::Bio pem(BIO_new(BIO_s_mem()));
  const bool is_written = key && PEM_write_bio_PUBKEY(pem.get(), key.get()) == 1;
  ERR_clear_error();
  if (!is_written) throw Error(ErrorCode::kUsage, "it has no key of an authority");
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(pem.get(), &text));
  return {text, size};
}

Invitation unpack(const Packed& packed) {
  Invitation invitation{packed.host, packed.nodes, pem_of_key(packed.authority_key)};
  check_name("host", packed.host);
  for (const Address& node : packed.nodes) host_of(node);
  if (packed.nodes.empty() || packed.nodes.size() > kMostNodesInInvitation ||
      packed.secret.size() != invitation.secret.size())
    throw Error(ErrorCode::kUsage, "a part of it is missing");
  std::ranges::copy(packed.secret.view(), invitation.secret.begin());
  return invitation;
}

}  // namespace

std::string format_invitation(const Invitation& invitation) {
  const std::string text =
      to_base64url(encode(Packed{invitation.host, invitation.nodes, der_of_key(invitation.authority_key),
                                 Bytes::copy_of(invitation.secret)}));
  return fmt::format("{}{}{}", kTokenBegins, text, sum_of(text));
}

Invitation parse_invitation(std::string_view text) {
  const std::string word = boost::trim_copy(std::string(text.substr(0, kLongestText)));
  if (!word.starts_with(kTokenBegins))
    throw Error(ErrorCode::kUsage, "that is not an invitation: `varve invite` prints one, and it begins {}",
                kTokenBegins);
  const std::string_view rest = std::string_view(word).substr(kTokenBegins.size());
  const std::string_view body = rest.substr(0, rest.size() - std::min(rest.size(), kSumDigits));
  if (rest.substr(body.size()) != sum_of(body))
    throw Error(ErrorCode::kUsage, "that invitation is cut short or mistyped: copy all of it, as one word");
  try {
    return unpack(decode<Packed>(from_base64url(std::string(body))));
  } catch (const Error&) {
    throw Error(ErrorCode::kUsage, "that invitation is malformed, or is from a later release of Varve");
  }
}

std::string invitation_id(const Invitation& invitation) {
  return key_digest(public_key_of(credentials_of_guest(invitation.secret).key));
}

}  // namespace varve
