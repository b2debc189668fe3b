#include "clients/net/certificate_holder.h"

#include <openssl/sha.h>
#include <openssl/x509_vfy.h>

#include <array>

#include "clients/net/role.h"

namespace varve {
namespace {

using namespace openssl;

constexpr size_t kDigestBytes = 16;

template <class T>
std::string der_of(const T* value, int (*encode)(const T*, unsigned char**)) {
  unsigned char* bytes = nullptr;
  const int size = value == nullptr ? 0 : encode(value, &bytes);
  std::string der = size > 0 ? std::string(reinterpret_cast<char*>(bytes), static_cast<size_t>(size)) : "";
  OPENSSL_free(bytes);
  return der;
}

// Its first byte is from 0x40 to 0x7f, so that it is a positive serial of a fixed length.
std::string short_digest(const std::string& text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  digest[0] = (digest[0] & 0x3f) | 0x40;
  return boost::algorithm::hex(std::string(digest.begin(), digest.begin() + kDigestBytes));
}

std::optional<Role> role_of(const X509& certificate) {
  return parse_role(subject_field(certificate, NID_organizationalUnitName));
}

}  // namespace

std::vector<std::string> grants_of(const X509& certificate) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  std::vector<std::string> grants;
  for (int at = X509_NAME_get_index_by_NID(subject, kGrantField, -1); at >= 0;
       at = X509_NAME_get_index_by_NID(subject, kGrantField, at)) {
    grants.push_back(text_of(X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, at))));
  }
  return grants;
}

bool is_signed_by_node(const X509& certificate) {
  const X509_NAME* issuer = X509_get_issuer_name(&certificate);
  const int at = X509_NAME_get_index_by_NID(issuer, NID_organizationalUnitName, -1);
  return at >= 0 &&
         text_of(X509_NAME_ENTRY_get_data(X509_NAME_get_entry(issuer, at))) == role_name(Role::kNode);
}

std::string digest_of(const EVP_PKEY& key) { return short_digest(der_of(&key, i2d_PUBKEY)); }

std::string bound_serial(const X509& certificate) {
  return short_digest(der_of<EVP_PKEY>(X509_get0_pubkey(&certificate), i2d_PUBKEY) +
                      der_of<X509_NAME>(X509_get_subject_name(&certificate), i2d_X509_NAME) +
                      text_of(X509_get0_notAfter(&certificate)));
}

std::optional<Identity> holder_of(const X509& certificate, const X509* signer) {
  const std::string name = subject_field(certificate, NID_commonName);
  const std::optional<Role> role = role_of(certificate);
  const EVP_PKEY* key = X509_get0_pubkey(&certificate);
  if (!role || name.empty() || key == nullptr) return std::nullopt;
  if (role == Role::kInvited) return Identity{*role, "an invited host", digest_of(*key), Timestamp::max()};
  Identity holder{*role, name, serial_of(certificate), time_of(X509_get0_notAfter(&certificate)),
                  grants_of(certificate)};
  if (signer != nullptr && is_signed_by_node(certificate)) {
    holder.signer = subject_field(*signer, NID_commonName);
    holder.signer_serial = serial_of(*signer);
  }
  return holder;
}

bool is_rightly_signed(X509& certificate, X509& signer, X509_STORE& authorities) {
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> chain(X509_STORE_CTX_new());
  if (!chain || X509_STORE_CTX_init(chain.get(), &authorities, &signer, nullptr) != 1) return false;
  X509_STORE_CTX_set_flags(chain.get(), X509_V_FLAG_NO_CHECK_TIME);
  // In days, since a date from a stranger may not fit a Timestamp.
  int days = 0;
  int seconds = 0;
  return role_of(certificate) == Role::kHost && role_of(signer) == Role::kNode &&
         X509_verify_cert(chain.get()) == 1 && X509_verify(&certificate, X509_get0_pubkey(&signer)) == 1 &&
         serial_of(certificate) == bound_serial(certificate) &&
         ASN1_TIME_diff(&days, &seconds, X509_get0_notAfter(&signer), X509_get0_notAfter(&certificate)) ==
             1 &&
         days <= std::chrono::floor<std::chrono::days>(kLongestSignedByNode).count();
}

}  // namespace varve
