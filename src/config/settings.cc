#include "config/settings.h"

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>

#include "base/util/error.h"
#include "base/util/units.h"
#include "config/suggestion.h"
#include "config/text.h"

namespace varve {
namespace {

using Path = std::filesystem::path;

// Each kind of value says how it is parsed and written.

// Pasting adds spaces at the ends, and one in a store's URL would be taken for a prefix.
struct Text {
  static std::string parse(std::string text, const Path& /*base*/) {
    boost::trim(text);
    if (std::ranges::any_of(text, boost::is_cntrl()))
      throw Error(ErrorCode::kUsage, "it must be one line of plain text");
    return text;
  }
  static std::string format(const std::string& value) { return value; }
};

struct Folder {
  static Path parse(const std::string& text, const Path& base) { return absolute(base / text); }
  static std::string format(const Path& value) { return value; }
};

struct Pem : Text {
  static std::string parse(const std::string& text, const Path& base) {
    return text.find("-----BEGIN") == std::string::npos ? read_text_file(base / text) : text;
  }
};

struct Size {
  static uint64_t parse(const std::string& text, const Path& /*base*/) { return parse_size(text); }
  static std::string format(uint64_t value) {
    if (value % kGiB == 0) return fmt::format("{}GiB", value / kGiB);
    if (value % 1'000'000'000 == 0) return fmt::format("{}GB", value / 1'000'000'000);
    return value % kMiB == 0 ? fmt::format("{}MiB", value / kMiB) : fmt::format("{}B", value);
  }
};

struct SizeOrAuto {
  static std::optional<uint64_t> parse(const std::string& text, const Path& /*base*/) {
    return text == "auto" ? std::nullopt : std::optional(parse_size(text));
  }
  static std::string format(std::optional<uint64_t> value) { return value ? Size::format(*value) : "auto"; }
};

struct Rate {
  static uint64_t parse(const std::string& text, const Path& /*base*/) { return parse_rate(text); }
  static std::string format(uint64_t value) {
    return value % 1'000'000 == 0 ? fmt::format("{}MB/s", value / 1'000'000) : fmt::format("{}B/s", value);
  }
};

struct Period {
  static Duration parse(const std::string& text, const Path& /*base*/) { return parse_duration(text); }
  static std::string format(Duration value) { return format_duration(value); }
};

// Nobody can take back a lock that is too long.
struct LockPeriod : Period {
  static Duration parse(const std::string& text, const Path& base) {
    const Duration period = Period::parse(text, base);
    if (period != 0s && (period < 10s || period > 366 * 24h))
      throw Error(ErrorCode::kUsage, "it must be from 10s to 366d, or 0");
    return period;
  }
};

struct ServerSideEncryption : Text {
  static std::string parse(const std::string& text, const Path& base) {
    std::string kind = Text::parse(text, base);
    if (!kind.empty() && kind != "AES256" && kind != "aws:kms" && kind != "aws:kms:dsse")
      throw Error(ErrorCode::kUsage, "it must be AES256, aws:kms or aws:kms:dsse");
    return kind;
  }
};

struct PriceList {
  static Prices parse(const std::string& text, const Path& base) {
    return parse_prices(Text::parse(text, base));
  }
  static std::string format(const Prices& value) { return format_prices(value); }
};

struct Switch {
  static bool parse(const std::string& text, const Path& /*base*/) {
    if (text != "true" && text != "false") throw Error(ErrorCode::kUsage, "it must be true or false");
    return text == "true";
  }
  static std::string format(bool value) { return fmt::to_string(value); }
};

struct Effort {
  static std::optional<int> parse(const std::string& text, const Path& /*base*/) {
    if (text == "auto") return std::nullopt;
    if (text.size() != 1 || text < "1" || text > "5")
      throw Error(ErrorCode::kUsage, "it must be 1 to 5, or auto");
    return std::stoi(text);
  }
  static std::string format(std::optional<int> value) { return value ? std::to_string(*value) : "auto"; }
};

struct OneAddress : Text {
  static Address parse(const std::string& text, const Path& base) {
    Address address = Text::parse(text, base);
    host_of(address);
    return address;
  }
};

struct Addresses {
  static std::vector<Address> parse(const std::string& text, const Path& base) {
    std::vector<Address> addresses;
    boost::split(addresses, text, boost::is_any_of(", "), boost::token_compress_on);
    std::erase(addresses, "");
    for (const Address& address : addresses) OneAddress::parse(address, base);
    return addresses;
  }
  static std::string format(const std::vector<Address>& value) { return boost::join(value, ","); }
};

struct SecretKey {
  static std::optional<Key> parse(std::string text, const Path& /*base*/) {
    std::erase_if(text, boost::is_any_of(" -\r\n\t"));  // It may have been typed in from paper.
    Key key{};
    if (text.size() != 2 * key.size() || !boost::all(text, boost::is_xdigit())) {
      throw Error(ErrorCode::kUsage, "it must be 64 hexadecimal digits");
    }
    boost::algorithm::unhex(text, key.begin());
    return key;
  }
  static std::string format(const std::optional<Key>& value) {
    std::string text;
    if (value) boost::algorithm::hex_lower(*value, std::back_inserter(text));
    return text;
  }
};

// `kPath` is the chain of members that leads from a Config to the value.
template <class Kind, auto... kPath>
Setting setting(std::string_view name, std::string_view help) {
  Setting made{name, help,
               [](Config& config, const std::string& text, const Path& base) {
                 (config.*....*kPath) = Kind::parse(text, base);
               },
               [](const Config& config) { return Kind::format((config.*....*kPath)); },
               std::is_same_v<Kind, Addresses>};
  if constexpr (std::is_same_v<Kind, Pem> || std::is_same_v<Kind, Folder>)
    made.keep = [](Config& config, const std::string& text) { (config.*....*kPath) = text; };
  return made;
}

}  // namespace

const std::vector<Setting>& all_settings() {
  constexpr auto kTls = &Config::credentials;
  constexpr auto kStore = &Config::store;
  constexpr auto kS3 = &StoreConfig::s3;
  constexpr auto kAuthority = &Config::authorities;
  constexpr auto kNode = &Config::node;
  constexpr auto kEtcd = &Config::etcd;
  constexpr auto kEtcdTls = &EtcdConfig::credentials;
  static const std::vector<Setting> kSettings = {
      setting<Addresses, &Config::nodes>("cluster.nodes", "HOST:PORT of any few of the nodes"),
      setting<Pem, kTls, &TlsCredentials::authority>("tls.ca",
                                                     "The cluster's authority: PEM text, or a file"),
      setting<Pem, kTls, &TlsCredentials::certificate>("tls.certificate", "Our name and role"),
      setting<Pem, kTls, &TlsCredentials::key>("tls.key", "The certificate's private key"),
      setting<Text, kStore, kS3, &S3Options::url>("store.url", "http[s]://HOST[:PORT]/BUCKET[/PREFIX]"),
      setting<Text, kStore, kS3, &S3Options::region>("store.region", "The region to sign requests for"),
      setting<Text, kStore, kS3, &S3Options::access_key>("store.access_key", "The store's access key id"),
      setting<Text, kStore, kS3, &S3Options::secret_key>("store.secret_key", "The store's secret key"),
      setting<Pem, kStore, kS3, &S3Options::ca>("store.ca", "The store's authority, if the system lacks it"),
      setting<Text, kStore, kS3, &S3Options::session_token>("store.session_token", "For temporary keys"),
      setting<Text, kStore, kS3, &S3Options::proxy>("store.proxy", "The URL of an HTTP proxy"),
      setting<Pem, kStore, kS3, &S3Options::proxy_ca>("store.proxy_ca",
                                                      "The proxy's authority, if not the store's"),
      setting<Text, kStore, kS3, &S3Options::credential_process>("store.credential_process",
                                                                 "A command that prints the store's keys"),
      setting<Switch, kStore, kS3, &S3Options::virtual_host>("store.virtual_host", "Use BUCKET.HOST"),
      setting<ServerSideEncryption, kStore, kS3, &S3Options::server_side_encryption>(
          "store.server_side_encryption", "AES256 or aws:kms, if the bucket's policy demands it"),
      setting<Text, kStore, kS3, &S3Options::kms_key>("store.kms_key",
                                                      "The key for aws:kms, if it demands one"),
      setting<Switch, kStore, kS3, &S3Options::verify_in_place>("store.verify_in_place",
                                                                "Trust the store to read packs back itself"),
      setting<LockPeriod, kStore, kS3, &S3Options::lock>(
          "store.lock", "The period of Object Lock, if not the bucket's default"),
      setting<SecretKey, kStore, &StoreConfig::encryption_key>("store.encryption_key", "Encrypts the bucket"),
      setting<SecretKey, kStore, kS3, &S3Options::signing_key>("store.signing_key",
                                                               "Signs what is stored, for --as-of"),
      setting<Switch, kStore, &StoreConfig::verify_bases>("store.verify_bases",
                                                          "Verify what each commit copies from"),
      setting<Rate, kStore, &StoreConfig::uplink>("store.uplink", "The whole cluster's cap on uploads"),
      setting<Rate, kStore, &StoreConfig::background_reads>("store.background_reads",
                                                            "The whole cluster's cap on reads for upkeep"),
      setting<PriceList, kStore, &StoreConfig::prices>("store.prices", "What the store charges, or free"),
      setting<OneAddress, kStore, &StoreConfig::upkeep_node>("store.upkeep_node",
                                                             "HOST:PORT of `varve upkeep`, near the store"),
      setting<OneAddress, kNode, &NodeConfig::address>("node.address", "HOST:PORT at which others reach it"),
      setting<OneAddress, kNode, &NodeConfig::listen>("node.listen", "HOST:PORT to bind, if not its address"),
      setting<Folder, kNode, &NodeConfig::data_dir>("node.data_dir", "Holds the journal and the index"),
      setting<Text, kNode, &NodeConfig::zone>("node.zone", "Its failure domain, such as a rack"),
      setting<Size, kNode, &NodeConfig::journal_size>("node.journal_size", "Disk space for the journal"),
      setting<SizeOrAuto, kNode, &NodeConfig::cache_size>("node.cache_size", "Memory for recent data"),
      setting<SizeOrAuto, kNode, &NodeConfig::disk_cache>("node.disk_cache",
                                                          "Disk space for less recent data"),
      setting<Size, kNode, &NodeConfig::index_memory>("node.index_memory", "The limit for its index shard"),
      setting<SizeOrAuto, kNode, &NodeConfig::upload_cache>("node.upload_cache",
                                                            "Disk space for its last uploads"),
      setting<Period, kNode, &NodeConfig::refresh_every>("node.refresh_every",
                                                         "How often it looks for aged volumes; 0 is never"),
      setting<Effort, kNode, &NodeConfig::effort>("node.effort", "Of compression: 1 to 5, or auto"),
      setting<OneAddress, &Config::web, &WebConfig::listen>(
          "web.listen", "HOST:PORT of the console, the API and the metrics"),
      setting<Pem, &Config::web, &WebConfig::certificate, &KeyPair::certificate>(
          "web.certificate", "For HTTPS, if not the node's own"),
      setting<Pem, &Config::web, &WebConfig::certificate, &KeyPair::key>("web.key",
                                                                         "That certificate's private key"),
      setting<Addresses, kEtcd, &EtcdConfig::endpoints>("etcd.endpoints", "HOST:PORT of each etcd member"),
      setting<Pem, kEtcd, kEtcdTls, &TlsCredentials::authority>("etcd.ca",
                                                                "The authority of etcd and its clients"),
      setting<Pem, kEtcd, kEtcdTls, &TlsCredentials::certificate>("etcd.certificate", "Ours, for etcd"),
      setting<Pem, kEtcd, kEtcdTls, &TlsCredentials::key>("etcd.key", "That certificate's private key"),
      setting<Addresses, kEtcd, &EtcdConfig::peers>("etcd.peers", "HOST:PORT where the members meet"),
      setting<OneAddress, kEtcd, &EtcdConfig::member>("etcd.member", "Which of the peers this one is"),
      setting<Folder, kEtcd, &EtcdConfig::data_dir>("etcd.data_dir", "Holds this member's data"),
      setting<Pem, kAuthority, &Authorities::cluster, &KeyPair::certificate>("authority.certificate",
                                                                             "Signs nodes, hosts and people"),
      setting<Pem, kAuthority, &Authorities::cluster, &KeyPair::key>("authority.key", "Its private key"),
      setting<Pem, kAuthority, &Authorities::etcd, &KeyPair::certificate>("authority.etcd_certificate",
                                                                          "Signs etcd and its clients"),
      setting<Pem, kAuthority, &Authorities::etcd, &KeyPair::key>("authority.etcd_key", "Its private key"),
  };
  return kSettings;
}

const Setting& find_setting(std::string_view name) {
  std::vector<std::string> names;
  for (const Setting& setting : all_settings()) {
    if (setting.name == name) return setting;
    names.emplace_back(setting.name);
  }
  throw Error(ErrorCode::kUsage, "there is no such setting{}", suggestion(name, names));
}

std::string variable_of(std::string_view setting) {
  return "VARVE_" + boost::to_upper_copy(boost::replace_all_copy(std::string(setting), ".", "_"));
}

}  // namespace varve
