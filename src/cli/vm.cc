#include <fmt/ranges.h>

#include "base/util/units.h"
#include "cli/command.h"
#include "host/service/machine_move.h"
#include "host/vm/outlet.h"

namespace varve::cli::vm_cc {
namespace {

struct Options {
  service::MoveOptions move{.state = vm::kPackagedState};
  std::string supersede;
};

service::MoveOptions resolve(const Options& options) {
  service::MoveOptions move = options.move;
  if (!move.folder.empty()) move.folder = std::filesystem::absolute(move.folder);
  if (!options.supersede.empty()) move.supersedes_until = parse_time(options.supersede);
  return move;
}

Json describe(const Options& options, const std::vector<service::MovedDisk>& disks) {
  const auto or_null = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  Json rows = Json::array();
  for (const service::MovedDisk& disk : disks) {
    rows.push_back({{"disk", or_null(disk.target)},
                    {"volume", disk.volume},
                    {"primary", disk.primary},
                    {"left_behind", or_null(disk.left_behind)}});
  }
  return {{"domain", options.move.domain}, {"disks", rows}};
}

Task<> protect(Invocation& invocation, const Options& options) {
  const std::vector<service::MovedDisk> disks = co_await service::protect_machine(resolve(options));
  std::string text;
  for (const service::MovedDisk& disk : disks) {
    text += fmt::format("{} is the volume {}, on {}.", disk.target, disk.volume, disk.primary);
    if (!disk.left_behind.empty()) text += fmt::format(" {} is no longer written.", disk.left_behind);
    text += "\n";
  }
  text += fmt::format("Points begin once the first copy has ended: `varve wait {} --protected`.",
                      options.move.group);
  invocation.print(describe(options, disks), text);
}

Task<> release(Invocation& invocation, const Options& options) {
  const std::vector<service::MovedDisk> disks = co_await service::release_machine(resolve(options));
  std::string text;
  for (const service::MovedDisk& disk : disks) {
    text += disk.target.empty()
                ? fmt::format("{} was not in use, and its primary {} stays.\n", disk.volume, disk.primary)
                : fmt::format("{} has left {}, and is on {}.\n", disk.target, disk.volume, disk.primary);
  }
  text += disks.empty() ? fmt::format("{} is not protected.", options.move.domain)
                        : "No later write is saved. Earlier points stay. The group shows these volumes as "
                          "stopped until an administrator runs `varve volume retire` on each.";
  invocation.print(describe(options, disks), text);
}

const Registration kVm([](CLI::App& varve) {
  CLI::App& family =
      add_family(varve, "vm", "Move a running libvirt guest's disks under protection, and out again");
  const auto add_move = [&](const std::string& name, const std::string& summary, auto run) {
    const auto added = add_command(family, name, summary, run);
    service::MoveOptions& move = added.second.move;
    added.first.add_option("DOMAIN", move.domain, "The guest's name or UUID")->required();
    added.first.add_option("--state", move.state, "The state directory of this host's splitter")
        ->type_name("DIR")
        ->capture_default_str();
    added.first.add_option("--connect", move.libvirt, "This host's libvirt, as for virsh")->type_name("URI");
    added.first
        .add_option("--dir", move.folder,
                    "Where overlays and raw copies go. By default beside each disk's file, or else in "
                    "/var/lib/libvirt/images")
        ->type_name("DIR")
        ->check(CLI::ExistingDirectory.description(""));
    return added;
  };
  {
    auto [command, options] = add_move("protect", "Protect all of a guest's disks, while it runs", protect);
    command.add_option("--group", options.move.group, "The group that they join")
        ->type_name("GROUP")
        ->required();
    command
        .add_option("--supersede", options.supersede,
                    "Protect these disks as they are, in place of others that were last written by this time")
        ->type_name("TIME");
    add_examples(command, {"varve vm protect db7 --group orders"});
  }
  add_examples(add_move("release", "End a guest's protection, while it runs", release).first,
               {"varve vm release db7"});
});

}  // namespace
}  // namespace varve::cli::vm_cc
