#include "host/nbd/certificate_watch.h"

#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>

#include "base/runtime/offload.h"
#include "base/util/units.h"
#include "config/renewal.h"

namespace varve::nbd {
namespace {

using std::string_view_literals::operator""sv;

constexpr Duration kLookEvery = 5s;

std::string content_of(const std::filesystem::path& folder) {
  std::string content;
  for (const char* name : {"ca-cert.pem", "ca-crl.pem", "server-cert.pem", "server-key.pem"}) {
    std::ifstream file(folder / name);
    for (std::string line; std::getline(file, line);) content += line;
  }
  return content;
}

// Many authorities last until the year 9999, which no Timestamp reaches.
Timestamp end_of(const X509& certificate) {
  std::tm end{};
  ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &end);
  return Timestamp(std::chrono::seconds(std::clamp<time_t>(timegm(&end), 0, UINT32_MAX)));
}

// An old authority may stand beside its successor.
Timestamp end_of_last_authority(SSL_CTX& context) {
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(&context));
  Timestamp last;
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    if (const X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index)))
      last = std::max(last, end_of(*authority));
  }
  return last;
}

}  // namespace

CertificateWatch::CertificateWatch(ServerOptions options, TlsContext& tls)
    : options_(std::move(options)), tls_(tls) {
  tasks_.spawn(repeat("reloading the certificates for NBD", kLookEvery, [this] { return look(); }));
}

Task<> CertificateWatch::look() {
  judge();
  const std::string content = co_await offload(
      Pool::kBlocking, [folder = options_.tls_certificates.value()] { return content_of(folder); });
  const std::string former = std::exchange(seen_, content);
  if (content == former) co_return;
  const auto fresh = co_await offload(Pool::kBlocking, [options = options_] { return load_tls(options); });
  // Each connection keeps its own reference to the context that it began with.
  tls_ = std::move(*fresh);
  if (!former.empty()) spdlog::info("now using the new certificates for NBD");
  judge();
}

void CertificateWatch::judge() {
  SSL_CTX& context = *tls_.native_handle();
  const auto [end, file] =
      std::min(std::pair(end_of(*SSL_CTX_get0_certificate(&context)), "server-cert.pem"sv),
               std::pair(end_of_last_authority(context), "ca-cert.pem"sv));
  std::string trouble;
  if (end - runtime().wall_time() < kRenewWithin) {
    trouble = fmt::format("{} in {} ends at {}, after which no NBD client can connect. Renew it there", file,
                          options_.tls_certificates.value(), format_time(end));
  }
  if (std::exchange(trouble_, trouble) != trouble && !trouble.empty()) spdlog::warn("{}", trouble);
}

}  // namespace varve::nbd
