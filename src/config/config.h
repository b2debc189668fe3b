// Settings. A flag beats the environment, which beats the TOML file.
// The setting `store.secret_key` is `secret_key` under `[store]`, and VARVE_STORE_SECRET_KEY.
// To add one, give it a field here and a line in settings.cc.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "format/cipher.h"
#include "net/network.h"

namespace varve {

// All in PEM. The file gives either the text itself, or a path relative to the file.
struct Credentials {
  std::string ca;
  std::string certificate;
  std::string key;
};

// A recovery kit is a file with this section alone.
struct StoreConfig {
  std::string url;  // http[s]://HOST[:PORT]/BUCKET[/PREFIX]
  std::string region = "us-east-1";
  std::string access_key;
  std::string secret_key;
  std::string ca;  // PEM, for a store that the system's authorities have not signed.
  std::optional<Key> encryption_key;
  uint64_t uplink = 0;  // The whole cluster's cap, in bytes a second. Zero for none.
};

struct NodeConfig {
  Address address;  // Where others reach it.
  Address listen;   // If not `address`.
  std::filesystem::path data_dir = "/var/lib/varve/node";
  std::string zone;
  uint64_t journal_size = 64 * kGiB;
};

struct EtcdConfig {
  std::vector<Address> endpoints;
  Credentials credentials;
};

// Shell commands that a host runs around an application bookmark: `[hooks.GROUP]`, in its file only.
struct Hooks {
  std::string freeze;
  std::string thaw;
  Duration timeout = 30s;
};

struct Config {
  std::vector<Address> nodes;  // Any few of the cluster's nodes.
  Credentials credentials;     // The certificate gives this host, node or person a name and a role.
  StoreConfig store;
  NodeConfig node;
  EtcdConfig etcd;
  std::map<std::string, Hooks> hooks;  // By group.
};

// Throws kUsage unless `address` is HOST:PORT.
std::string host_of(const Address& address);

// Values from flags, by the setting's name.
using Overrides = std::map<std::string, std::string>;

// `file` may be empty. Throws kUsage, naming the line, for a setting that is unknown or malformed.
Config load_config(const std::filesystem::path& file, const Overrides& flags = {});

// Throws kUsage unless the file and the environment give all that reading the store needs.
StoreConfig load_recovery_kit(const std::filesystem::path& file);

// Each throws kUsage, saying which setting is missing.
void require_cluster(const Config& config);
void require_node(const Config& config);
void require_store(const StoreConfig& store);

// Writes the settings that differ from their defaults, atomically, for the file's owner alone to read.
void save_config(const std::filesystem::path& file, const Config& config, std::string_view comment);

}  // namespace varve
