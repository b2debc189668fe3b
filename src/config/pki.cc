#include "config/pki.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <boost/asio/ip/address.hpp>
#include <memory>

#include "base/util/error.h"
#include "clients/net/openssl.h"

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

class Draft {
 public:
  Draft(const Subject& subject, Duration lifetime) : key_(EVP_EC_gen("P-256")), certificate_(X509_new()) {
    const Number serial(BN_new());
    require(key_ && BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1, "make a key");
    X509_set_version(certificate_.get(), X509_VERSION_3);
    BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate_.get()));
    X509_gmtime_adj(X509_getm_notBefore(certificate_.get()), -kBackdating.count());
    X509_gmtime_adj(X509_getm_notAfter(certificate_.get()),
                    std::chrono::ceil<std::chrono::seconds>(lifetime).count());
    X509_set_pubkey(certificate_.get(), key_.get());
    add_to_subject(NID_organizationalUnitName, subject.role);
    add_to_subject(NID_commonName, subject.name);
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

  KeyPair sign_itself() { return sign(certificate_.get(), key_.get()); }

  KeyPair sign(X509* issuer, EVP_PKEY* issuer_key) {
    X509_set_issuer_name(certificate_.get(), X509_get_subject_name(issuer));
    add_extension(NID_subject_key_identifier, "hash");
    add_extension(NID_authority_key_identifier, "keyid", issuer);
    require(X509_sign(certificate_.get(), issuer_key, EVP_sha256()) > 0, "sign the certificate");
    return {written_by([&](BIO* out) { return PEM_write_bio_X509(out, certificate_.get()); }),
            written_by([&](BIO* out) {
              return PEM_write_bio_PrivateKey(out, key_.get(), nullptr, nullptr, 0, nullptr, nullptr);
            })};
  }

 private:
  void add_to_subject(int field, const std::string& value) {
    require(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate_.get()), field, MBSTRING_UTF8,
                                       reinterpret_cast<const unsigned char*>(value.data()),
                                       static_cast<int>(value.size()), -1, 0) == 1,
            "put '" + value + "' in a certificate");
  }

  PrivateKey key_;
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
  Draft draft({name, "authority", {}}, kAuthorityLifetime);
  draft.add_extension(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  draft.add_extension(NID_key_usage, "critical,keyCertSign,cRLSign");
  return draft.sign_itself();
}

KeyPair issue_certificate(const KeyPair& authority, const Subject& subject, Duration lifetime) {
  if (lifetime <= 0s || lifetime > kAuthorityLifetime) {
    throw Error(ErrorCode::kUsage, "a certificate is valid for more than 0s, and at most 30 years");
  }
  const Certificate issuer = read_certificate(authority.certificate);
  const PrivateKey issuer_key = read_private_key(authority.key);
  require(issuer_key && X509_check_private_key(issuer.get(), issuer_key.get()) == 1,
          "use the authority's key");
  Draft draft(subject, lifetime);
  draft.add_extension(NID_basic_constraints, "critical,CA:FALSE");
  draft.add_extension(NID_key_usage, "critical,digitalSignature");
  draft.add_extension(NID_ext_key_usage, subject.addresses.empty() ? "clientAuth" : "clientAuth,serverAuth");
  if (!subject.addresses.empty()) draft.add_addresses(subject.addresses);
  return draft.sign(issuer.get(), issuer_key.get());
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
  return {{subject_field(*certificate, NID_commonName),
           subject_field(*certificate, NID_organizationalUnitName), addresses_of(certificate.get())},
          serial_of(*certificate),
          time_of(X509_get0_notAfter(certificate.get())),
          time_of(X509_get0_notBefore(certificate.get())) + kBackdating};
}

}  // namespace varve
