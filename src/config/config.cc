#include "config/config.h"

#include <toml++/toml.h>

#include <boost/algorithm/string.hpp>
#include <sstream>

#include "base/util/error.h"
#include "base/util/names.h"
#include "base/util/units.h"
#include "config/settings.h"
#include "config/suggestion.h"
#include "config/text.h"

namespace varve {
namespace {

using Path = std::filesystem::path;

// Puts `where` in front of any complaint.
void at(const std::string& where, const auto& action) {
  try {
    action();
  } catch (const Error& error) {
    throw Error(ErrorCode::kUsage, "{}: {}", where, error.what());
  }
}

std::string text_of(const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* number = value.as_integer()) return std::to_string(number->get());
  if (const auto* truth = value.as_boolean()) return fmt::to_string(truth->get());
  throw Error(ErrorCode::kUsage, "the value must be text in quotes");
}

std::string list_text_of(const toml::node& value) {
  const toml::array* array = value.as_array();
  if (array == nullptr) return text_of(value);
  std::string text;
  for (const toml::node& item : *array) text += text_of(item) + ",";
  return text;
}

void set_hook(Hooks& hooks, std::string_view key, const std::string& text) {
  if (key == "freeze") {
    hooks.freeze = text;
  } else if (key == "thaw") {
    hooks.thaw = text;
  } else if (key == "timeout") {
    hooks.timeout = parse_duration(text);
  } else {
    throw Error(ErrorCode::kUsage, "there is no such setting{}",
                suggestion(key, {"freeze", "thaw", "timeout"}));
  }
}

bool is_ascii_line(const std::string& text, size_t number) {
  std::istringstream lines(text);
  std::string line;
  while (number-- > 0) std::getline(lines, line);
  return std::ranges::all_of(line, [](unsigned char letter) { return letter < 0x80; });
}

class FileReader {
 public:
  enum class Paths : uint8_t { kFollowed, kKept };

  FileReader(Path file, Config& config, const Overrides& overridden, Paths paths = Paths::kFollowed)
      : file_(std::move(file)), config_(config), overridden_(overridden), paths_(paths) {}

  void read() {
    const std::string text = read_text_file(file_);
    try {
      read_table(toml::parse(text, file_.string()), "");
    } catch (const toml::parse_error& error) {
      const size_t line = error.source().begin.line;
      throw Error(
          ErrorCode::kUsage, "{}:{}: this is not valid TOML: {}{}", file_.string(), line, error.description(),
          is_ascii_line(text, line) ? ""
                                    : ". Look for a curly quote or a no-break space, and save it as UTF-8");
    }
  }

 private:
  std::string place(const toml::key& key, const std::string& name) const {
    return fmt::format("{}:{}: {}", file_.string(), key.source().begin.line, name);
  }

  void read_table(const toml::table& table, const std::string& prefix) {
    for (const auto& [key, value] : table) {
      const std::string name = prefix + std::string(key.str());
      const toml::table* inner = value.as_table();
      if (inner != nullptr && prefix == "hooks.") {
        read_hooks(key, *inner);
      } else if (inner != nullptr) {
        read_table(*inner, name + ".");
      } else {
        at(place(key, name), [&] {
          const Setting& setting = find_setting(name);
          if (overridden_.contains(name)) return;
          if (paths_ == Paths::kKept && setting.keep) return setting.keep(config_, text_of(value));
          setting.parse(config_, setting.is_list ? list_text_of(value) : text_of(value), file_.parent_path());
        });
      }
    }
  }

  void read_hooks(const toml::key& group, const toml::table& table) {
    at(place(group, "hooks"), [&] { check_name("group", group.str()); });
    Hooks& hooks = config_.hooks[std::string(group.str())];
    for (const auto& [key, value] : table) {
      at(place(key, std::string(key.str())), [&] { set_hook(hooks, key.str(), text_of(value)); });
    }
  }

  Path file_;
  Config& config_;
  const Overrides& overridden_;
  Paths paths_;
};

void require(const Config& config, std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) {
    if (!find_setting(name).format(config).empty()) continue;
    throw Error(ErrorCode::kUsage,
                "{} is not set: name a config that has it with --config or VARVE_CONFIG, or set {}", name,
                variable_of(name));
  }
}

std::string toml_string(const std::string& text) {
  constexpr auto kFlags =
      toml::format_flags::allow_multi_line_strings | toml::format_flags::allow_unicode_strings;
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(text), kFlags);
  return out.str();
}

std::string toml_of(const Setting& setting, const std::string& text) {
  if (!setting.is_list) return toml_string(text);
  return "[" + boost::replace_all_copy(toml_string(text), ",", "\", \"") + "]";
}

}  // namespace

Config load_config(const Path& file, const Overrides& flags) {
  Overrides overrides = flags;
  for (const Setting& setting : all_settings()) {
    const char* value = std::getenv(variable_of(setting.name).c_str());
    if (value != nullptr && *value != '\0') overrides.emplace(setting.name, value);
  }
  Config config;
  if (!file.empty()) FileReader(file, config, overrides).read();
  for (const auto& [name, text] : overrides) {
    at(flags.contains(name) ? name : variable_of(name), [&] { find_setting(name).parse(config, text, "."); });
  }
  return config;
}

Config load_config_file(const Path& file) {
  Config config;
  FileReader(file, config, {}).read();
  return config;
}

Config load_foreign_config(const Path& file) {
  Config config;
  FileReader(file, config, {}, FileReader::Paths::kKept).read();
  return config;
}

Overrides parse_overrides(const std::vector<std::string>& assignments) {
  Overrides overrides;
  for (const std::string& assignment : assignments) {
    const size_t equals = assignment.find('=');
    if (equals == std::string::npos) throw Error(ErrorCode::kUsage, "write --set like node.zone=rack1");
    overrides[assignment.substr(0, equals)] = assignment.substr(equals + 1);
  }
  return overrides;
}

void apply_overrides(Config& config, const Overrides& overrides) {
  for (const auto& [name, text] : overrides) at(name, [&] { find_setting(name).parse(config, text, "."); });
}

StoreConfig load_recovery_kit(const Path& file, const Overrides& flags) {
  StoreConfig store = load_config(file, flags).store;
  store.s3.may_go_direct = !flags.contains("store.proxy");
  try {
    require_store(store);
  } catch (const Error&) {
    throw Error(ErrorCode::kUsage,
                "{} is not a whole recovery kit: it needs store.url, store.access_key, store.secret_key and "
                "store.encryption_key. The store's keys may also be given as VARVE_STORE_ACCESS_KEY, "
                "VARVE_STORE_SECRET_KEY and VARVE_STORE_SESSION_TOKEN, or by store.credential_process",
                file.string());
  }
  return store;
}

void require_credentials(const Config& config) { require(config, {"tls.ca", "tls.certificate", "tls.key"}); }

void require_cluster(const Config& config) { require(config, {"cluster.nodes"}); }

void require_node(const Config& config) {
  require(config, {"node.address"});
  require(config, {"etcd.endpoints", "etcd.ca", "etcd.certificate", "etcd.key"});
  require_store(config.store);
  check_node_settings(config.node);
}

void check_node_settings(const NodeConfig& node) {
  if (node.journal_size < 64 * kMiB) throw Error(ErrorCode::kUsage, "a journal must be at least 64MiB");
  if (std::min(node.cache_size.value_or(UINT64_MAX), node.index_memory) < 16 * kMiB) {
    throw Error(ErrorCode::kUsage, "node.cache_size and node.index_memory must each be at least 16MiB");
  }
}

void require_etcd_member(const Config& config) {
  require(config, {"etcd.member", "etcd.peers", "etcd.endpoints", "etcd.ca", "etcd.certificate", "etcd.key"});
  const EtcdConfig& etcd = config.etcd;
  if (etcd.peers.size() != etcd.endpoints.size())
    throw Error(ErrorCode::kUsage, "etcd.peers must hold one address for each of etcd.endpoints");
}

void require_authorities(const Config& config) {
  if (config.authorities.cluster.key.empty()) {
    throw Error(
        ErrorCode::kUsage,
        "this needs the cluster file: give --config the cluster.toml that `varve cluster create` wrote");
  }
}

void require_store(const StoreConfig& store) {
  if (store.s3.takes_keys_from_process())
    return require({.store = store}, {"store.url", "store.encryption_key"});
  require({.store = store}, {"store.url", "store.access_key", "store.secret_key", "store.encryption_key"});
}

void save_config(const Path& file, const Config& config, std::string_view comment) {
  std::string text = "# " + boost::replace_all_copy(std::string(comment), "\n", "\n# ") + "\n";
  std::string_view section;
  for (const Setting& setting : all_settings()) {
    const std::string value = setting.format(config);
    if (value == setting.format({})) continue;
    const size_t dot = setting.name.find('.');
    if (section != setting.name.substr(0, dot)) {
      section = setting.name.substr(0, dot);
      text += fmt::format("\n[{}]\n", section);
    }
    text += fmt::format("{} = {}\n", setting.name.substr(dot + 1), toml_of(setting, value));
  }
  for (const auto& [group, hooks] : config.hooks) {
    text += fmt::format("\n[hooks.{}]\nfreeze = {}\nthaw = {}\ntimeout = {}\n", toml_string(group),
                        toml_string(hooks.freeze), toml_string(hooks.thaw),
                        toml_string(format_duration(hooks.timeout)));
  }
  write_private_file(file, text);
}

}  // namespace varve
