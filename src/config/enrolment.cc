#include "config/enrolment.h"

#include <openssl/rand.h>

#include "base/util/error.h"
#include "base/util/names.h"
#include "clients/net/role.h"

namespace varve {
namespace {

TlsCredentials issue(const KeyPair& authority, const Identity& who, std::vector<std::string> hosts = {},
                     Duration lifetime = kCertificateLifetime) {
  check_name(role_name(who.role), who.name);
  const KeyPair issued = issue_certificate(
      authority, {who.name, std::string(role_name(who.role)), std::move(hosts), who.groups}, lifetime);
  return {authority.certificate, issued.certificate, issued.key};
}

void require_revocable(const std::string& name) {
  if (name == kFounder)
    throw Error(ErrorCode::kUsage, "{} is the cluster file's name, and cannot be revoked: choose another",
                name);
}

}  // namespace

Address with_default_port(const std::string& host, uint16_t port) {
  const bool has_port = host.find(':') != std::string::npos && !host.ends_with(']');
  Address address = has_port ? host : fmt::format("{}:{}", host, port);
  host_of(address);
  return address;
}

Config create_cluster(Config layout) {
  layout.authorities = {create_authority("Varve cluster"), create_authority("Varve etcd")};
  if (!layout.store.encryption_key) {
    Key& key = layout.store.encryption_key.emplace();
    invariant(RAND_priv_bytes(key.data(), sizeof key) == 1, "the system gives random bytes");
  }
  layout.credentials = issue(layout.authorities.cluster, {Role::kAdmin, kFounder}, {}, kAuthorityLifetime);
  return layout;
}

Config enrol(const Config& cluster, const Identity& who, Duration lifetime) {
  require_authorities(cluster);
  require_revocable(who.name);
  return {.nodes = cluster.nodes, .credentials = issue(cluster.authorities.cluster, who, {}, lifetime)};
}

Config enrol_node(const Config& cluster, const NodeName& name, const Address& address) {
  require_authorities(cluster);
  require_revocable(name);
  const Identity who{Role::kNode, name};
  Config config{
      .nodes = cluster.nodes,
      .credentials = issue(cluster.authorities.cluster, who, {host_of(address)}),
      .store = cluster.store,
      .node = cluster.node,
      .etcd = {.endpoints = cluster.etcd.endpoints, .credentials = issue(cluster.authorities.etcd, who)}};
  config.node.address = address;
  config.web.listen = with_next_port(listen_address(address));
  return config;
}

Config enrol_etcd_member(const Config& cluster, size_t index) {
  require_authorities(cluster);
  Config config{.etcd = cluster.etcd};
  config.etcd.member = cluster.etcd.peers.at(index);
  // etcd's JSON gateway reaches its own server through the loopback address.
  config.etcd.credentials =
      issue(cluster.authorities.etcd, {Role::kNode, fmt::format("etcd{}", index + 1)},
            {host_of(config.etcd.member), host_of(cluster.etcd.endpoints.at(index)), "127.0.0.1"});
  return config;
}

Config renew_certificates(const Config& cluster, Config config, Duration lifetime) {
  require_authorities(cluster);
  if (!config.authorities.cluster.key.empty() ||
      (config.credentials.certificate.empty() && config.etcd.credentials.certificate.empty())) {
    throw Error(ErrorCode::kUsage,
                "only the config of a host, a person, a node or an etcd member can be renewed");
  }
  const auto renew = [&](TlsCredentials& credentials, const KeyPair& authority) {
    if (credentials.certificate.empty()) return;
    for (const std::string& pem : {credentials.certificate, credentials.key}) {
      if (pem.find("-----BEGIN") != std::string::npos) continue;
      throw Error(
          ErrorCode::kUsage,
          "a renewal reads no file that a config names: put the PEM text of its certificate and its key "
          "into the config");
    }
    if (inspect_certificate(credentials.certificate).is_signed_by_node) {
      throw Error(ErrorCode::kUsage,
                  "that host has joined by invitation, and its splitter renews its certificate. On the host, "
                  "`varve credentials renew FILE` does so now. If it has expired, use `varve invite`");
    }
    if (!is_issued_by(authority, credentials.certificate)) {
      throw Error(ErrorCode::kUsage, "that config's certificate is not from this cluster");
    }
    if (!is_pair({credentials.certificate, credentials.key})) {
      throw Error(
          ErrorCode::kUsage,
          "that config has the certificate of {}, but not its key. For a new config, use `varve enrol`",
          inspect_certificate(credentials.certificate).subject.name);
    }
    const KeyPair issued =
        issue_certificate(authority, inspect_certificate(credentials.certificate).subject, lifetime);
    credentials = {authority.certificate, issued.certificate, issued.key};
  };
  renew(config.credentials, cluster.authorities.cluster);
  renew(config.etcd.credentials, cluster.authorities.etcd);
  if (!config.credentials.certificate.empty() && !config.etcd.credentials.certificate.empty()) {
    const Subject holder = inspect_certificate(config.credentials.certificate).subject;
    const Subject for_etcd = inspect_certificate(config.etcd.credentials.certificate).subject;
    if (holder.name != for_etcd.name || holder.role != for_etcd.role) {
      throw Error(ErrorCode::kUsage, "that config has the certificates of two holders, {} and {}",
                  holder.name, for_etcd.name);
    }
  }
  return config;
}

void save_recovery_kit(const std::filesystem::path& file, const Config& cluster) {
  S3Options s3 = cluster.store.s3;
  const bool has_temporary_keys = !s3.session_token.empty();
  if (has_temporary_keys) s3.access_key = s3.secret_key = s3.session_token = "";
  save_config(
      file, {.store = {.s3 = s3, .encryption_key = cluster.store.encryption_key}},
      fmt::format(
          "Varve recovery kit. With this file and {}, any group can be restored:\n"
          "  varve restore GROUP@latest --to DIR --from-store THIS-FILE\n"
          "Without its encryption key, nothing can. Keep a copy away from this site, and keep it secret.",
          has_temporary_keys || s3.takes_keys_from_process() ? "keys that may read the bucket"
                                                             : "nothing else"));
}

}  // namespace varve
