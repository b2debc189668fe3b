#include "lab/estate/estate.h"

#include "base/util/error.h"
#include "config/enrolment.h"
#include "config/text.h"
#include "lab/store/object_files.h"

namespace varve::lab {
namespace {

namespace fs = std::filesystem;

std::string first_variable(std::initializer_list<const char*> names, std::string otherwise = "") {
  for (const char* name : names) {
    if (const char* value = std::getenv(name)) return value;
  }
  return otherwise;
}

S3Options outside_store(const std::string& url) {
  S3Options store = {.url = url,
                     .region = first_variable({"VARVE_STORE_REGION", "AWS_REGION", "AWS_DEFAULT_REGION"},
                                              S3Options().region),
                     .access_key = first_variable({"VARVE_STORE_ACCESS_KEY", "AWS_ACCESS_KEY_ID"}),
                     .secret_key = first_variable({"VARVE_STORE_SECRET_KEY", "AWS_SECRET_ACCESS_KEY"})};
  if (store.access_key.empty() || store.secret_key.empty()) {
    throw Error(ErrorCode::kUsage, "--store needs its keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  }
  return store;
}

}  // namespace

Estate::Estate(const fs::path& folder) : folder_(fs::weakly_canonical(fs::absolute(folder))) {}

bool Estate::exists() const { return fs::exists(path("lab.json")); }

void Estate::open() {
  if (!exists())
    throw Error(ErrorCode::kUsage, "{} holds no lab: `varve-lab up` makes one", folder_.string());
  processes_ = nlohmann::json::parse(read_text_file(path("lab.json"))).at("processes");
}

void Estate::create(const EstateOptions& options) {
  for (const char* name : {"cluster.toml", "recovery-kit.toml", "admin.toml", "host.toml"}) {
    require_absent(path(name));
  }
  // Its nodes share a machine, so none may size its memory as if it were alone.
  Config layout{.node = {.journal_size = kGiB, .cache_size = 768 * kMiB}};
  if (!options.kit.empty()) {
    layout.store = load_recovery_kit(options.kit);
  } else if (options.store_url.empty()) {
    layout.store.s3 = {.url = fmt::format("http://{}/varve", add_process("store", "store", 1).address()),
                       .access_key = "varve-lab",
                       .secret_key = ObjectFiles::unique_name()};
  } else {
    layout.store.s3 = outside_store(options.store_url);
  }
  apply_overrides(layout, options.settings);
  check_node_settings(layout.node);
  for (size_t i = 1; i <= (options.nodes < 5 ? 3 : 5); ++i) {
    const Process& member = add_process(fmt::format("etcd{}", i), "etcd", 2);
    layout.etcd.endpoints.push_back(member.address(0));
    layout.etcd.peers.push_back(member.address(1));
  }
  for (size_t i = 1; i <= options.nodes; ++i) {
    layout.nodes.push_back(add_process(fmt::format("node{}", i), "node", 2).address());
  }

  for (const char* name : {"config", "data", "logs", "run"}) fs::create_directories(path(name));
  if (!layout.store.encryption_key && !layout.store.s3.signing_key)
    layout.store.s3.signing_key = random_key();
  const Config cluster = create_cluster(layout);
  save_config(path("cluster.toml"), cluster, "The lab's cluster file.");
  save_config(path("admin.toml"), enrol(cluster, {Role::kAdmin, "admin"}), "The lab's administrator.");
  save_config(path("host.toml"), enrol(cluster, {Role::kHost, "host"}),
              "A host of the lab, for `varve protect`.");
  save_recovery_kit(path("recovery-kit.toml"), cluster);
  size_t members = 0;
  for (const Process& process : processes_) {
    if (process.role == "node") save_node_config(cluster, process);
    if (process.role != "etcd") continue;
    Config config = enrol_etcd_member(cluster, members++);
    config.etcd.data_dir = data_dir(process);
    save_config(config_file(process), config, "For `varve etcd`.");
  }
  save_processes();
}

const Process& Estate::add_node() {
  const size_t nodes = std::ranges::count(processes_, "node", &Process::role);
  const Process& node = add_process(fmt::format("node{}", nodes + 1), "node", 2);
  save_node_config(cluster(), node);
  save_processes();
  return node;
}

void Estate::change_node_settings(const Overrides& settings) const {
  if (settings.empty()) return;
  const Config changed = load_config(path("cluster.toml"), settings);
  check_node_settings(changed.node);
  save_config(path("cluster.toml"), changed, "The lab's cluster file.");
  for (const Process& process : processes_) {
    if (process.role == "node") save_node_config(changed, process);
  }
}

const Process* Estate::find(std::string_view name) const {
  const auto found = std::ranges::find(processes_, name, &Process::name);
  return found == processes_.end() ? nullptr : &*found;
}

fs::path Estate::config_file(const Process& process) const {
  return path("config") / (process.name + ".toml");
}

Daemon Estate::daemon(const Process& process) const {
  return {path("run") / (process.name + ".lock"), path("logs") / (process.name + ".log")};
}

void Estate::launch(const Process& process) {
  for (const Process& each : processes_) claims_.share(each.ports);
  const fs::path self = fs::read_symlink("/proc/self/exe");
  if (process.role == "store") {
    const S3Options store = cluster().store.s3;
    daemon(process).start(
        {self, "s3", data_dir(process), "--port", std::to_string(process.ports[0]), "--dials",
         path("run/store.dials")},
        {{"VARVE_STORE_ACCESS_KEY", store.access_key}, {"VARVE_STORE_SECRET_KEY", store.secret_key}},
        claims_.descriptors());
  } else {
    daemon(process).start({self.parent_path() / "varve", process.role, "--config", config_file(process),
                           "--data-dir", data_dir(process)},
                          {}, claims_.descriptors());
  }
}

const Process& Estate::add_process(const std::string& name, const std::string& role, size_t ports) {
  Process process{name, role, {}};
  while (process.ports.size() < ports) process.ports.push_back(claims_.claim_free_port());
  return processes_.emplace_back(std::move(process));
}

void Estate::save_node_config(const Config& cluster, const Process& node) const {
  Config config = enrol_node(cluster, node.name, node.address());
  config.node.data_dir = data_dir(node);
  config.web.listen = node.address(1);
  save_config(config_file(node), config, "For `varve node`.");
}

void Estate::save_processes() const {
  write_private_file(path("lab.json"), nlohmann::json{{"processes", processes_}}.dump(2) + "\n");
}

}  // namespace varve::lab
