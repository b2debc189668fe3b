// Settings. A flag beats the environment, which beats the TOML file.
// The setting `store.secret_key` is `secret_key` under `[store]`, and VARVE_STORE_SECRET_KEY.
// A certificate or key is given as PEM text, or as a path relative to the file.
// To add one, give it a field here and a line in settings.cc.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/util/time.h"
#include "clients/net/tls_network.h"
#include "clients/s3/s3_store.h"
#include "config/pki.h"
#include "config/prices.h"
#include "stored/format/cipher.h"

namespace varve {

// A recovery kit is a file with this section alone.
struct StoreConfig {
  S3Options s3;
  std::optional<Key> encryption_key;
  // The whole cluster's cap, in bytes a second. Zero for none. A cap leaves room for other traffic, which was
  // not measured. Off, since it adds lag, and shipping finds the link's rate by itself
  // (journal/pacing-the-uplink.md). Set it on a link that is shared. The cap has no entry of its own.
  uint64_t uplink = 0;
  uint64_t background_reads = 200'000'000;  // The same for the reads of its upkeep.
  Prices prices;
  // Where `varve upkeep` runs. It takes upkeep's traffic off the site's link, and the store then holds less
  // garbage. Off, since it needs a machine near the store. Set it if downloads cost money, or the link is
  // full. See journal/upkeep.md.
  Address upkeep_node;
  // No commit leans on a pack that has not been read since its writes were saved, so rot never spoils later
  // writes. Off, since a database leans on most of its packs in every commit, and the store must read them
  // all. Set it if the store rots, and its reads cost nothing. See
  // journal/bugs/new-writes-lean-on-a-rotten-base.md.
  bool verify_bases = false;
};

constexpr uint16_t kNodePort = 7400;  // HTTPS is on the next.
constexpr uint16_t kEtcdPort = 7402;  // Raft is on the next.

struct NodeConfig {
  Address address;  // Where others reach it.
  Address listen;   // If not `address`.
  std::filesystem::path data_dir = "/var/lib/varve/node";
  // Copies go to different zones, so that losing one loses no saved write. Off, since only the operator knows
  // what fails together. Set it when nodes are in several racks or rooms. Its cost in latency was not
  // measured: see journal/bugs/copies-stay-in-one-rack.md.
  std::string zone;
  uint64_t journal_size = 64 * kGiB;
  std::optional<uint64_t> cache_size;  // Memory for recent data, which new writes are compared with.
  std::optional<uint64_t> disk_cache;  // Disk space for older such data. Without one, half the journal's.
  uint64_t index_memory = 4 * kGiB;
  std::optional<uint64_t> upload_cache;  // Disk space for its last uploads. See node/admin/disk_room.h.
  Duration refresh_every = 1s;
  std::optional<int> effort;  // Of compression. Without one it follows the backlog.
};

struct EtcdConfig {
  std::vector<Address> endpoints;
  TlsCredentials credentials;

  // The rest is for `varve etcd`.
  std::vector<Address> peers;  // Where the members talk to each other, in the order of `endpoints`.
  Address member;              // Ours, among `peers`.
  std::filesystem::path data_dir = "/var/lib/varve/etcd";
};

// The console, the HTTP API and the metrics.
struct WebConfig {
  // None if it is empty. It gives the console, the API and the metrics, but opens a port of the process that
  // holds the journals. The configs that Varve writes set it; do so in one of your own unless nobody watches
  // that node. The gain is no figure: see journal/console.md.
  Address listen;
  KeyPair certificate;  // One that browsers trust, instead of the node's own.
};

// Only in the cluster file, from which all other configs are made.
struct Authorities {
  KeyPair cluster;
  KeyPair etcd;
};

// Shell commands that a host runs around an application bookmark: `[hooks.GROUP]`, in its file only.
struct Hooks {
  std::string freeze;
  std::string thaw;
  Duration timeout = 30s;
};

struct Config {
  std::vector<Address> nodes;  // Any few of the cluster's nodes.
  TlsCredentials credentials;  // The certificate gives this host, node or person a name and a role.
  StoreConfig store;
  NodeConfig node;
  EtcdConfig etcd;
  WebConfig web;
  Authorities authorities;
  // By group. They let a bookmark catch an application at rest. None by default, since only its owner knows
  // the commands, and a freeze stops it. Set them before using `--freeze`. Neither gain nor wait was
  // measured: see journal/bugs/freeze-ends-after-its-thaw.md.
  std::map<std::string, Hooks> hooks;
};

// Values from flags, by the setting's name.
using Overrides = std::map<std::string, std::string>;

// From texts like "node.zone=rack1".
Overrides parse_overrides(const std::vector<std::string>& assignments);
void apply_overrides(Config& config, const Overrides& overrides);

// `file` may be empty. Throws kUsage, naming the line, for a setting that is unknown or malformed.
Config load_config(const std::filesystem::path& file, const Overrides& flags = {});

// The file alone, to be changed and saved again.
Config load_config_file(const std::filesystem::path& file);

// The same for a file that someone else has sent. Its paths stay as they are written, and none is read.
Config load_foreign_config(const std::filesystem::path& file);

// Throws kUsage unless the file and the environment give all that reading the store needs.
StoreConfig load_recovery_kit(const std::filesystem::path& file, const Overrides& flags = {});

// Each throws kUsage, saying which setting is missing.
void require_credentials(const Config& config);
void require_cluster(const Config& config);
void require_node(const Config& config);
void require_etcd_member(const Config& config);
void require_authorities(const Config& config);
void require_store(const StoreConfig& store);

// Throws kUsage for values that no node can run with.
void check_node_settings(const NodeConfig& node);

// Writes the settings that differ from their defaults, atomically, for the file's owner alone to read.
void save_config(const std::filesystem::path& file, const Config& config, std::string_view comment);

}  // namespace varve
