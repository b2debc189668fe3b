#include "config/pki.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <boost/asio/ip/address.hpp>
#include <memory>

#include "base/util/error.h"
#include "clients/net/certificate_holder.h"
#include "clients/net/role.h"

namespace varve {
namespace {

using namespace openssl;
using Number = Owned<BIGNUM, BN_free>;
using Names = Owned<GENERAL_NAMES, GENERAL_NAMES_free>;

// A machine whose clock is behind must still accept a new certificate.
constexpr std::chrono::seconds kBackdating = std::chrono::days(1);

void require(bool succeeded, std::string_view step) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  throw Error(ErrorCode::kUsage, "cannot {}: {}", step, reason == nullptr ? "invalid input" : reason);
}

std::string written_by(const auto& write) {
  const Bio bio(BIO_new(BIO_s_mem()));
  require(write(bio.get()) == 1, "write PEM");
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(bio.get(), &text));
  return {text, size};
}

Certificate read_certificate(const std::string& pem) {
  Certificate certificate = next_certificate(*reader_of(pem));
  require(certificate != nullptr, "read the certificate");
  return certificate;
}

PrivateKey new_key() {
  PrivateKey key(EVP_EC_gen("P-256"));
  require(key != nullptr, "make a key");
  return key;
}

std::string secret_pem(const EVP_PKEY& key) {
  return written_by(
      [&](BIO* out) { return PEM_write_bio_PrivateKey(out, &key, nullptr, nullptr, 0, nullptr, nullptr); });
}

PrivateKey read_key_on_curve(const std::string& pem) {
  PrivateKey key = read_public_key(pem);
  std::array<char, 32> curve{};
  require(key && EVP_PKEY_get_group_name(key.get(), curve.data(), curve.size(), nullptr) == 1 &&
              std::string_view(curve.data()) == SN_X9_62_prime256v1,
          "read a public key on the curve P-256");
  return key;
}

PrivateKey key_of_issuer(const KeyPair& issuer, X509& certificate) {
  PrivateKey key = read_private_key(issuer.key);
  require(key && X509_check_private_key(&certificate, key.get()) == 1, "use the authority's key");
  return key;
}

class Draft {
 public:
  Draft(const Subject& subject, Duration lifetime, EVP_PKEY& key,
        Timestamp time = std::chrono::system_clock::now())
      : certificate_(X509_new()) {
    const Number serial(BN_new());
    require(BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1, "draw a serial");
    X509_set_version(certificate_.get(), X509_VERSION_3);
    BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate_.get()));
    time_t from = std::chrono::floor<std::chrono::seconds>(time.time_since_epoch()).count();
    X509_time_adj(X509_getm_notBefore(certificate_.get()), -kBackdating.count(), &from);
    X509_time_adj(X509_getm_notAfter(certificate_.get()),
                  std::chrono::ceil<std::chrono::seconds>(lifetime).count(), &from);
    X509_set_pubkey(certificate_.get(), &key);
    add_to_subject(NID_organizationalUnitName, subject.role);
    add_to_subject(NID_commonName, subject.name);
    for (const std::string& grant : subject.groups) add_to_subject(kGrantField, grant);
  }

  void bind_serial() {
    BIGNUM* parsed = nullptr;
    BN_hex2bn(&parsed, bound_serial(*certificate_).c_str());
    const Number serial(parsed);
    require(serial && BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate_.get())) != nullptr,
            "set the serial");
  }

  void make_leaf(const Subject& subject) {
    add_extension(NID_basic_constraints, "critical,CA:FALSE");
    add_extension(NID_key_usage, "critical,digitalSignature");
    add_extension(NID_ext_key_usage, subject.addresses.empty() ? "clientAuth" : "clientAuth,serverAuth");
    if (!subject.addresses.empty()) add_addresses(subject.addresses);
  }

  void add_extension(int kind, const char* value, X509* issuer = nullptr) {
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer, certificate_.get(), nullptr, nullptr, 0);
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value));
    require(extension && X509_add_ext(certificate_.get(), extension.get(), -1) == 1, "add an extension");
  }

  void add_addresses(const std::vector<std::string>& addresses) {
    const Names names(GENERAL_NAMES_new());
    for (const std::string& address : addresses) {
      boost::system::error_code not_numeric;
      boost::asio::ip::make_address(address, not_numeric);
      GENERAL_NAME* name =
          a2i_GENERAL_NAME(nullptr, nullptr, nullptr, not_numeric ? GEN_DNS : GEN_IPADD, address.c_str(), 0);
      require(name != nullptr, "use the address " + address);
      sk_GENERAL_NAME_push(names.get(), name);
    }
    require(X509_add1_ext_i2d(certificate_.get(), NID_subject_alt_name, names.get(), 0, 0) == 1,
            "add addresses");
  }

  std::string sign_itself(EVP_PKEY& key) { return sign(certificate_.get(), &key); }

  std::string sign(X509* issuer, EVP_PKEY* issuer_key) {
    X509_set_issuer_name(certificate_.get(), X509_get_subject_name(issuer));
    add_extension(NID_subject_key_identifier, "hash");
    add_extension(NID_authority_key_identifier, "keyid", issuer);
    const EVP_MD* digest = EVP_PKEY_get_id(issuer_key) == EVP_PKEY_ED25519 ? nullptr : EVP_sha256();
    require(X509_sign(certificate_.get(), issuer_key, digest) > 0, "sign the certificate");
    return written_by([&](BIO* out) { return PEM_write_bio_X509(out, certificate_.get()); });
  }

 private:
  void add_to_subject(int field, const std::string& value) {
    require(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate_.get()), field, MBSTRING_UTF8,
                                       reinterpret_cast<const unsigned char*>(value.data()),
                                       static_cast<int>(value.size()), -1, 0) == 1,
            "put '" + value + "' in a certificate");
  }

  Certificate certificate_;
};

std::vector<std::string> addresses_of(X509* certificate) {
  const Names names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> addresses;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const GENERAL_NAME* name = sk_GENERAL_NAME_value(names.get(), i);
    if (name->type == GEN_DNS) addresses.push_back(text_of(name->d.dNSName));
    if (name->type == GEN_IPADD) {
      std::array<char, INET6_ADDRSTRLEN> text{};
      const int family = name->d.iPAddress->length == sizeof(in6_addr) ? AF_INET6 : AF_INET;
      inet_ntop(family, name->d.iPAddress->data, text.data(), text.size());
      addresses.emplace_back(text.data());
    }
  }
  return addresses;
}

}  // namespace

KeyPair create_authority(const std::string& name) {
  const PrivateKey key = new_key();
  Draft draft({name, "authority", {}}, kAuthorityLifetime, *key);
  draft.add_extension(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  draft.add_extension(NID_key_usage, "critical,keyCertSign,cRLSign");
  return {draft.sign_itself(*key), secret_pem(*key)};
}

KeyPair issue_certificate(const KeyPair& authority, const Subject& subject, Duration lifetime) {
  if (lifetime <= 0s || lifetime > kAuthorityLifetime) {
    throw Error(ErrorCode::kUsage, "a certificate is valid for more than 0s, and at most 30 years");
  }
  const Certificate issuer = read_certificate(authority.certificate);
  const PrivateKey key = new_key();
  Draft draft(subject, lifetime, *key);
  draft.make_leaf(subject);
  return {draft.sign(issuer.get(), key_of_issuer(authority, *issuer).get()), secret_pem(*key)};
}

std::string create_key() { return secret_pem(*new_key()); }

std::string public_key_of(const std::string& key_or_certificate) {
  PrivateKey key = read_private_key(key_or_certificate);
  ERR_clear_error();
  if (!key) key.reset(X509_get_pubkey(read_certificate(key_or_certificate).get()));
  require(key != nullptr, "read the key");
  return written_by([&](BIO* out) { return PEM_write_bio_PUBKEY(out, key.get()); });
}

std::string key_digest(const std::string& public_key) {
  const PrivateKey key = read_public_key(public_key);
  require(key != nullptr, "read the public key");
  return digest_of(*key);
}

std::string sign_as_node(const KeyPair& node, const Subject& host, const std::string& public_key,
                         Timestamp time, Duration lifetime) {
  if (lifetime <= 0s || lifetime > kLongestSignedByNode)
    throw Error(ErrorCode::kUsage, "a joined host's certificate is valid for more than 0s, and at most 730d");
  const Certificate issuer = read_certificate(node.certificate);
  Draft draft(host, lifetime, *read_key_on_curve(public_key), time);
  draft.make_leaf(host);
  draft.bind_serial();
  return draft.sign(issuer.get(), key_of_issuer(node, *issuer).get()) +
         written_by([&](BIO* out) { return PEM_write_bio_X509(out, issuer.get()); });
}

KeyPair credentials_of_guest(const std::array<uint8_t, 32>& secret) {
  const PrivateKey key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, secret.data(), secret.size()));
  require(key != nullptr, "make a key");
  Draft draft({"guest", std::string(role_name(Role::kInvited))}, kCertificateLifetime, *key);
  return {draft.sign_itself(*key), secret_pem(*key)};
}

bool is_issued_by(const KeyPair& authority, const std::string& pem) {
  const int verdict = X509_verify(read_certificate(pem).get(),
                                  X509_get0_pubkey(read_certificate(authority.certificate).get()));
  ERR_clear_error();
  return verdict == 1;
}

// A key's file states its public half, which anyone can copy. So that must also follow from the secret half.
bool is_pair(const KeyPair& pair) {
  const PrivateKey key = read_private_key(pair.key);
  const Owned<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(key ? EVP_PKEY_CTX_new(key.get(), nullptr) : nullptr);
  const bool fits = context &&
                    X509_check_private_key(read_certificate(pair.certificate).get(), key.get()) == 1 &&
                    EVP_PKEY_pairwise_check(context.get()) == 1;
  ERR_clear_error();
  return fits;
}

CertificateFacts inspect_certificate(const std::string& pem) {
  const Certificate certificate = read_certificate(pem);
  return {
      {subject_field(*certificate, NID_commonName), subject_field(*certificate, NID_organizationalUnitName),
       addresses_of(certificate.get()), grants_of(*certificate)},
      serial_of(*certificate),
      time_of(X509_get0_notAfter(certificate.get())),
      time_of(X509_get0_notBefore(certificate.get())) + kBackdating,
      is_signed_by_node(*certificate)};
}

}  // namespace varve
