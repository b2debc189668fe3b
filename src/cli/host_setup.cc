// varve host setup and teardown: all that the package's units need on a host.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/io/in_use.h"
#include "cli/disk_options.h"
#include "cli/host_units.h"
#include "cli/joined_host.h"
#include "host/service/volume_door.h"

namespace varve::cli::host_setup_cc {
namespace {

namespace fs = std::filesystem;
using service::VolumeVerb;

struct Options {
  std::string token;
  DiskOptions disks;
  bool makes_no_devices = false;
  bool yes = false;
};

void require_root_and_systemd() {
  if (::geteuid() != 0) throw Error(ErrorCode::kDenied, "this changes the host's services, so it needs root");
  if (!fs::is_directory("/run/systemd/system")) {
    throw Error(
        ErrorCode::kFailed,
        "this host does not run systemd. Use `varve join`, and run `varve protect` under what it has");
  }
}

fs::path device_of(const std::string& volume) { return fs::path("/dev/varve") / volume; }

// A repeat finds its token used. A new token for the same host gives that new credentials.
Task<> join_unless_joined(Invitation invitation) {
  if (!fs::exists(kHostConfig)) {
    fs::create_directories(fs::path(kHostConfig).parent_path());
    co_return co_await join_cluster(std::move(invitation), kHostConfig);
  }
  const TlsCredentials own = load_config_file(kHostConfig).credentials;
  const std::string name = inspect_certificate(own.certificate).subject.name;
  if (name != invitation.host || public_key_of(own.authority) != invitation.authority_key) {
    throw Error(
        ErrorCode::kExists,
        "nothing was changed: {} is for the host {}, and the invitation is for another host or cluster. "
        "To give that identity up, run `varve host teardown`, and remove the file",
        kHostConfig, name);
  }
  try {
    co_await join_cluster(std::move(invitation), kHostConfig);
  } catch (const Error& error) {
    spdlog::info("{} keeps the credentials that it has, as {}", name, error.what());
  }
}

Task<> wait_for_served_disks() {
  const service::VolumeAnswer served = co_await service::give_volume_order(kSplitterState, {});
  co_await start_splitter_after(served.volumes);
}

Task<> set_up(Invocation& invocation, const Options& options) {
  DiskOptions disks = options.disks;
  std::optional<Invitation> invitation;
  if (options.token.find('=') != std::string::npos) {
    disks.volumes.push_back(options.token);
  } else if (!options.token.empty()) {
    invitation = read_invitation(options.token);
  }
  const service::PrimaryPaths paths = parse_volumes(disks.volumes);
  const splitter::DiskTerms terms = read_terms(disks, paths);
  require_root_and_systemd();
  for (const auto& [name, path] : paths) {
    if (!disks.fill && !fs::is_regular_file(path) && !fs::is_block_file(path))
      throw Error(ErrorCode::kUsage, "nothing was changed: {} is not a file or a block device", path);
  }
  if (invitation) co_await join_unless_joined(*std::move(invitation));
  if (!fs::exists(kHostConfig))
    throw Error(ErrorCode::kUsage, "this host has not joined yet: give the token that `varve invite` prints");

  co_await systemctl({"enable", "--now", kSplitterUnit});
  service::VolumeOrder order{VolumeVerb::kAdd};
  for (const auto& [name, path] : paths) order.volumes[name] = {fs::absolute(path), terms};
  if (!paths.empty()) {
    co_await prepare_disks(disks, terms, paths, kSplitterState);
    // Some may be added though another is refused.
    co_await finally(service::give_volume_order(kSplitterState, order), wait_for_served_disks());
  }
  const service::VolumeAnswer served = co_await service::give_volume_order(kSplitterState, {});

  const std::string host =
      inspect_certificate(load_config_file(kHostConfig).credentials.certificate).subject.name;
  std::string text =
      fmt::format("The splitter of {} runs, and starts at each boot. It listens on {}.", host, served.listen);
  Json volumes = Json::array();
  for (const auto& [name, volume] : order.volumes) {
    if (!options.makes_no_devices) {
      co_await systemctl({"enable", "--now", attach_unit(name)});
      text += fmt::format(
          "\nUse {} in the place of {}. In /etc/fstab, give it _netdev,x-systemd.device-timeout=0.",
          device_of(name).string(), volume.path);
    }
    volumes.push_back({{"volume", name},
                       {"primary", volume.path},
                       {"device", options.makes_no_devices ? Json() : Json(device_of(name))}});
  }
  invocation.print({{"name", host}, {"config", kHostConfig}, {"listen", served.listen}, {"volumes", volumes}},
                   text);
}

Task<std::optional<service::AddedVolumes>> find_served() {
  try {
    co_return (co_await service::give_volume_order(kSplitterState, {})).volumes;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
  }
  co_return std::nullopt;
}

Task<> require_whole_primaries() {
  const service::VolumeAnswer answer = co_await service::give_volume_order(kSplitterState, {});
  if (answer.unfinished.empty()) co_return;
  throw Error(ErrorCode::kUsage,
              "all stays protected: the primary of {} has yet to be filled or checked. Run `varve wait GROUP "
              "--filled` first, or give it up with `varve volume remove`",
              *answer.unfinished.begin());
}

// The devices are the volumes' clients, so they go first, and come back if the splitter refuses.
Task<> remove_devices_and_volumes(service::VolumeOrder order) {
  const auto units = enabled_attach_units();
  for (const std::string& unit : units) co_await systemctl({"disable", "--now", unit});
  if (order.volumes.empty()) co_return;
  std::exception_ptr refusal;
  try {
    co_await service::give_volume_order(kSplitterState, order);
    co_return;
  } catch (const Error&) {
    refusal = std::current_exception();
  }
  for (const std::string& unit : units) co_await systemctl({"enable", "--now", unit});
  std::rethrow_exception(refusal);
}

Task<> tear_down(Invocation& invocation, const Options& options) {
  require_root_and_systemd();
  const std::optional<service::AddedVolumes> served = co_await find_served();
  service::VolumeOrder order{VolumeVerb::kRemove,
                             served.value_or(service::read_volume_list(kSplitterState).added)};
  std::vector<std::string> names;
  UseCheck use;
  for (const auto& [name, volume] : order.volumes) {
    if (!volume.machine.uuid.empty()) {
      throw Error(ErrorCode::kExists,
                  "nothing was changed: {} is a disk of {}. Run `varve vm release {}` first", name,
                  volume.machine.name, volume.machine.name);
    }
    use.require_unused(device_of(name), Others::kKeepOut);
    names.push_back(name);
  }
  if (!names.empty())
    confirm(fmt::format("This ends the protection of {}. Their disks and their history stay.",
                        fmt::join(names, ", ")),
            options.yes);
  if (!names.empty()) {
    // Only a splitter can tell the cluster, and forget them.
    if (!served) co_await systemctl({"start", kSplitterUnit});
    co_await require_whole_primaries();
  }
  co_await remove_devices_and_volumes(order);
  co_await systemctl({"disable", "--now", kSplitterUnit});
  co_await start_splitter_after({});
  std::string text =
      "This host runs no splitter. `varve host setup` starts it again, with no new invitation.";
  for (const auto& [name, volume] : order.volumes) {
    text += fmt::format(
        "\nUse {} again. Until an administrator runs `varve volume retire {}`, its group is not protected.",
        volume.path, name);
  }
  invocation.print({{"volumes", names}}, text);
}

const Registration kHostSetup([](CLI::App& varve) {
  CLI::App& family = add_family(varve, "host", "List the hosts, or set this one up");
  {
    auto [command, options] = add_command(
        family, "setup",
        "Join by an invitation, start the splitter at each boot, and protect disks as devices", set_up);
    command.add_option(
        "TOKEN", options.token,
        "What `varve invite` printed, or - to read it from standard input. Only the first run needs it");
    add_disk_options(command, options.disks);
    command.add_flag("--no-devices", options.makes_no_devices,
                     "Only export the volumes over NBD, as for QEMU");
    add_examples(command, {"varve host setup TOKEN orders/data=/dev/vg0/data orders/wal=/dev/vg0/wal",
                           "varve host setup orders/logs=/dev/vg0/logs"});
  }
  auto [command, options] =
      add_command(family, "teardown",
                  "Undo `host setup`. The disks, their history and the host's config stay", tear_down);
  command.add_flag("-y,--yes", options.yes, "Do not ask");
});

}  // namespace
}  // namespace varve::cli::host_setup_cc
