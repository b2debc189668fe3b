// The cluster file holds a cluster's authorities, store and addresses. Every other config is cut from it, as
// one self-contained file with no more secrets than its holder needs.
#pragma once

#include "base/util/ids.h"
#include "config/config.h"

namespace varve {

// The name on the cluster file's own certificate.
inline constexpr const char* kFounder = "founder";

// Gives `layout` new authorities and, unless it has one, a new encryption key. It can also administer.
Config create_cluster(Config layout);

// For a host or a person.
Config enrol(const Config& cluster, const Identity& who, Duration lifetime = kCertificateLifetime);

// Takes the node's other settings from `cluster.node`.
Config enrol_node(const Config& cluster, const NodeName& name, const Address& address);

// For the member at `cluster.etcd.peers[index]`.
Config enrol_etcd_member(const Config& cluster, size_t index);

// From HOST[:PORT]. Throws kUsage if that is malformed.
Address with_default_port(const std::string& host, uint16_t port);

constexpr std::string_view kClusterFileComment =
    "The cluster file. It issues all credentials, so keep it secret, and off the nodes.";

// The same config with new keys and certificates. Throws kUsage unless this cluster issued the old ones,
// to one holder, and the config has their keys.
Config renew_certificates(const Config& cluster, Config config, Duration lifetime);

constexpr std::string_view kKitName = "recovery-kit.toml";

// Temporary keys for the store are left out: they would have expired when the kit is needed.
void save_recovery_kit(const std::filesystem::path& file, const Config& cluster);

}  // namespace varve
