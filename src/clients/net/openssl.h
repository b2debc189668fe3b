// Owners for OpenSSL's objects, and what both issuing and judging a certificate read from it.
#pragma once

#include <openssl/pem.h>

#include <boost/algorithm/hex.hpp>
#include <memory>
#include <string>

#include "base/util/time.h"

namespace varve::openssl {

template <class T, auto kFree>
using Owned = std::unique_ptr<T, std::integral_constant<decltype(kFree), kFree>>;

using Bio = Owned<BIO, BIO_free>;
using Certificate = Owned<X509, X509_free>;
using PrivateKey = Owned<EVP_PKEY, EVP_PKEY_free>;

// `pem` must outlive it.
inline Bio reader_of(const std::string& pem) {
  return Bio(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
}

// Null if there is none.
inline Certificate next_certificate(BIO& pem) {
  return Certificate(PEM_read_bio_X509(&pem, nullptr, nullptr, nullptr));
}

// Null if there is none. It never asks for a password.
inline PrivateKey read_private_key(const std::string& pem) {
  std::string no_password;
  return PrivateKey(PEM_read_bio_PrivateKey(reader_of(pem).get(), nullptr, nullptr, no_password.data()));
}

// Null if there is none.
inline PrivateKey read_public_key(const std::string& pem) {
  std::string no_password;
  return PrivateKey(PEM_read_bio_PUBKEY(reader_of(pem).get(), nullptr, nullptr, no_password.data()));
}

inline std::string text_of(const ASN1_STRING* text) {
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(text)),
          static_cast<size_t>(ASN1_STRING_length(text))};
}

// Empty unless the subject has exactly one such field.
inline std::string subject_field(const X509& certificate, int field) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, field, index) >= 0) return {};
  return text_of(X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
}

// In upper-case hex, as `openssl x509 -serial` prints it. Revocation goes by this text.
inline std::string serial_of(const X509& certificate) {
  return boost::algorithm::hex(text_of(X509_get0_serialNumber(&certificate)));
}

// The epoch if it cannot be read.
inline Timestamp time_of(const ASN1_TIME* time) {
  std::tm fields{};
  return ASN1_TIME_to_tm(time, &fields) == 1 ? std::chrono::system_clock::from_time_t(timegm(&fields))
                                             : Timestamp{};
}

}  // namespace varve::openssl
