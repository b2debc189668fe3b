#include "node/etcd/revoked.h"

#include <openssl/err.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/runtime/scope.h"
#include "clients/net/openssl.h"
#include "config/text.h"
#include "node/access/credential_list.h"
#include "node/etcd/connections.h"

namespace varve {
namespace {

namespace fs = std::filesystem;
using namespace openssl;
using List = Owned<X509_CRL, X509_CRL_free>;
using Serials = std::set<std::string>;

constexpr Duration kLookEvery = 5s;

// In this time the revocation's other entries are written, and the node hears of it and stops.
constexpr Duration kLastWords = 2s;

fs::path list_file(const EtcdConfig& config) { return config.data_dir / "tls" / "revoked.crl"; }

// Nothing if it is missing or damaged.
std::optional<Serials> read_list(const EtcdConfig& config) {
  const Bio file(BIO_new_file(list_file(config).c_str(), "rb"));
  const List list(file ? d2i_X509_CRL_bio(file.get(), nullptr) : nullptr);
  ERR_clear_error();
  if (!list) return std::nullopt;
  Serials serials;
  const auto* entries = X509_CRL_get_REVOKED(list.get());
  for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i)
    serials.insert(
        boost::algorithm::hex(text_of(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, i)))));
  return serials;
}

// etcd looks only at the serials, so the member's own signature will do. Only the cluster file has the
// authority's.
void write_list(const EtcdConfig& config, const Serials& serials) {
  const auto require = [](bool succeeded) {
    if (!succeeded) throw Error(ErrorCode::kFailed, "cannot make etcd's list of revoked certificates");
  };
  const Certificate own = next_certificate(*reader_of(config.credentials.certificate));
  const PrivateKey key = read_private_key(config.credentials.key);
  const List list(X509_CRL_new());
  const Owned<ASN1_TIME, ASN1_TIME_free> time(X509_gmtime_adj(nullptr, 0));
  require(own && key && list && time);
  X509_CRL_set_version(list.get(), X509_CRL_VERSION_2);
  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(own.get()));
  X509_CRL_set1_lastUpdate(list.get(), time.get());
  for (const std::string& serial : serials) {
    BIGNUM* parsed = nullptr;
    if (BN_hex2bn(&parsed, serial.c_str()) == 0) continue;
    const Owned<BIGNUM, BN_free> number(parsed);
    const Owned<ASN1_INTEGER, ASN1_INTEGER_free> integer(BN_to_ASN1_INTEGER(parsed, nullptr));
    X509_REVOKED* entry = X509_REVOKED_new();
    require(entry != nullptr && X509_CRL_add0_revoked(list.get(), entry) == 1 && integer &&
            X509_REVOKED_set_serialNumber(entry, integer.get()) == 1 &&
            X509_REVOKED_set_revocationDate(entry, time.get()) == 1);
  }
  const Bio bytes(BIO_new(BIO_s_mem()));
  require(X509_CRL_sign(list.get(), key.get(), EVP_sha256()) > 0 &&
          i2d_X509_CRL_bio(bytes.get(), list.get()) == 1);
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(bytes.get(), &data));
  write_private_file(list_file(config), {data, size});
}

}  // namespace

void prepare_revocation_list(const EtcdConfig& config) {
  fs::create_directories(list_file(config).parent_path());
  if (!read_list(config)) write_list(config, {});
}

std::vector<std::string> revocation_flags(const EtcdConfig& config) {
  // The port for Raft takes the same certificates, and serves clients too.
  return {"--client-crl-file=" + list_file(config).string(), "--peer-crl-file=" + list_file(config).string()};
}

Task<> keep_revocation_list(const EtcdConfig& config, Kv& etcd, pid_t member) {
  // etcd reads the list only for a new connection, and does not tell whose an open one is. So all connect
  // again.
  const auto close_all = [member]() -> Task<> {
    co_await sleep_for(kLastWords);
    try {
      close_connections(member);
    } catch (const Error& error) {
      spdlog::error("restart this member, since a revoked node may still be connected to it: {}",
                    error.what());
    }
  };
  Scope closings;
  Mirror<Credential> known(etcd, credential_key(""));
  for (Serials revoked;; co_await known.changed().wait_for(kLookEvery)) {
    std::optional<Serials> listed = read_list(config);
    if (listed) revoked.insert(listed->begin(), listed->end());
    for (std::string& serial : revoked_for_etcd(known.all())) revoked.insert(std::move(serial));
    try {
      if (listed == revoked) continue;
      write_list(config, revoked);
      closings.spawn(close_all());
    } catch (const Error& error) {
      spdlog::error("this member may let a revoked node in: {}", error.what());
    }
  }
}

}  // namespace varve
