#include <fcntl.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "cli/disk_options.h"
#include "host/service/volume_door.h"

namespace varve::cli::volume_add_cc {
namespace {

using service::VolumeVerb;

struct Options {
  std::filesystem::path state;
  DiskOptions disks;
};

void report(Invocation& invocation, const service::VolumeOrder& order, const service::VolumeAnswer& answer,
            std::string_view changed, std::string_view unchanged) {
  Json volumes = Json::array();
  std::vector<std::string> lines;
  for (const auto& [name, volume] : order.volumes) {
    const bool is_changed = std::ranges::count(answer.changed, name) > 0;
    volumes.push_back({{"volume", name}, {"changed", is_changed}});
    lines.push_back(fmt::format(fmt::runtime(is_changed ? changed : unchanged), name, answer.listen));
  }
  invocation.print({{"listen", answer.listen}, {"volumes", volumes}}, fmt::to_string(fmt::join(lines, "\n")));
}

// A splitter locks the files that it has taken, and sizes them before it serves them.
void delete_if_untouched(const std::filesystem::path& file) {
  try {
    const Descriptor open(file, O_RDWR);
    open.lock();
    if (std::error_code ignored; file_size(file, ignored) == 0) std::filesystem::remove(file, ignored);
  } catch (const Error& error) {
    spdlog::debug("{} stays: {}", file.string(), error.what());
  }
}

Task<> add(Invocation& invocation, const Options& options) {
  const service::PrimaryPaths paths = parse_volumes(options.disks.volumes);
  const splitter::DiskTerms terms = read_terms(options.disks, paths);
  co_await service::give_volume_order(options.state,
                                      {});  // No disk is touched for a splitter that is not there.
  const auto made = co_await prepare_disks(options.disks, terms, paths, options.state);
  service::VolumeOrder order{VolumeVerb::kAdd};
  for (const auto& [name, path] : paths) order.volumes[name] = {std::filesystem::absolute(path), terms};
  try {
    const service::VolumeAnswer answer = co_await service::give_volume_order(options.state, order);
    report(invocation, order, answer, "{} is served on {}.", "{} was served on {} already.");
  } catch (const Error&) {
    std::ranges::for_each(made, delete_if_untouched);
    throw;
  }
}

Task<> remove(Invocation& invocation, const Options& options) {
  service::VolumeOrder order{VolumeVerb::kRemove};
  for (const std::string& name : options.disks.volumes)
    order.volumes[splitter::VolumeName::parse(name).text()];
  const service::AddedVolumes served = (co_await service::give_volume_order(options.state, {})).volumes;
  for (const auto& [name, volume] : order.volumes) {
    if (!served.contains(name))
      throw Error(ErrorCode::kNotFound, "nothing was changed: this splitter does not serve {}", name);
  }
  const service::VolumeAnswer answer = co_await service::give_volume_order(options.state, order);
  for (const std::string& name : answer.changed) {
    if (!answer.unfinished.contains(name)) continue;
    spdlog::warn(
        "{} had yet to be filled or checked, so it may lack part of {}. Use it only through a splitter: "
        "`varve volume add` goes on from here",
        served.at(name).path, name);
  }
  report(invocation, order, answer,
         "{0} is served no longer. Its group is not protected until it is served again, or an administrator "
         "runs `varve volume retire {0}`.",
         "{} is served no longer.");
}

const Registration kVolumeAdd([](CLI::App& varve) {
  CLI::App& family = add_family(varve, "volume", "");
  family.description("Add, remove, list, resize, retire and move volumes, and dismiss their alerts");
  const auto add_change = [&](const std::string& name, const std::string& summary, auto run) {
    const auto added = add_command(family, name, summary, run);
    added.first.add_option("--state", added.second.state, "The state directory of this host's splitter")
        ->type_name("DIR")
        ->required();
    return added;
  };
  {
    auto [command, options] =
        add_change("add", "Have this host's running splitter protect more volumes", add);
    add_disk_options(command, options.disks)->required();
    add_examples(command, {"varve volume add orders/logs=/dev/vg0/logs --state /var/lib/varve/splitter",
                           "varve volume add --from orders@latest --fill orders/data=/srv/new/data.img "
                           "--state /var/lib/varve/splitter"});
  }
  {
    auto [command, options] =
        add_change("remove", "Have this host's running splitter stop serving volumes", remove);
    command.add_option("VOLUMES", options.disks.volumes, "Each as GROUP/VOLUME")->required();
    add_examples(command, {"varve volume remove orders/logs --state /var/lib/varve/splitter"});
  }
});

}  // namespace
}  // namespace varve::cli::volume_add_cc
