#include "cli/disk_options.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/util/units.h"
#include "cli/claims.h"
#include "cli/reading.h"
#include "history/standby/local_folder.h"

namespace varve::cli {

CLI::Option* add_disk_options(CLI::App& command, DiskOptions& options) {
  command
      .add_option("--from", options.from,
                  "The disks of that group, or of GROUP/VOLUME, hold this point, which is checked while they "
                  "are served; may be repeated")
      ->type_name("GROUP@POINT")
      ->allow_extra_args(false);
  command
      .add_flag("--fill", options.fill,
                "The disks are empty: fill them from that point while they are served. With --from "
                "NEW=GROUP@POINT they become a clone")
      ->needs("--from");
  add_unproven_option(command, options.accepts_unproven)->needs("--from");
  command
      .add_option("--supersede", options.supersede,
                  "Protect these disks as they are, in place of others that were last written by this time")
      ->type_name("TIME");
  return command.add_option("VOLUMES", options.volumes, "Each a file or block device, as GROUP/VOLUME=PATH");
}

service::PrimaryPaths parse_volumes(const std::vector<std::string>& arguments) {
  service::PrimaryPaths paths;
  for (const std::string& argument : arguments) {
    const size_t equals = argument.find('=');
    if (equals == std::string::npos || equals + 1 == argument.size())
      throw Error(ErrorCode::kUsage, "{:?} is not GROUP/VOLUME=PATH", argument);
    const std::string name = splitter::VolumeName::parse(argument.substr(0, equals)).text();
    if (!paths.emplace(name, argument.substr(equals + 1)).second)
      throw Error(ErrorCode::kUsage, "{} is named twice", name);
  }
  return paths;
}

splitter::DiskTerms read_terms(const DiskOptions& options, const service::PrimaryPaths& paths) {
  if (paths.empty()) {
    if (options.from.empty() && options.supersede.empty()) return {};
    throw Error(ErrorCode::kUsage, "--from and --supersede speak of the volumes that are named with them");
  }
  splitter::DiskTerms terms{.claims = parse_claims(options.from, paths, options.fill),
                            .fills = options.fill,
                            .accepts_unproven = options.accepts_unproven};
  for (const std::string& from : options.from) {
    if (!options.accepts_unproven) break;
    require_fixed_for_unproven(parse_point(from.substr(from.find('@') + 1)));
    spdlog::warn("{} is taken even if it is unproven, so it may lack acknowledged writes, or be torn", from);
  }
  if (!options.supersede.empty()) terms.supersedes_until = parse_time(options.supersede);
  return terms;
}

Task<std::vector<std::filesystem::path>> prepare_disks(const DiskOptions& options, splitter::DiskTerms terms,
                                                       service::PrimaryPaths paths,
                                                       std::filesystem::path state) {
  std::vector<std::filesystem::path> made;
  if (options.fill) made = create_missing_files(terms.claims, paths);
  if (options.from.empty() && options.supersede.empty()) co_return made;
  const auto disks = std::views::values(paths);
  const Claims claims = claims_for_standby(terms.claims, terms.supersedes_until, paths, state);
  co_await standby::release_disks({disks.begin(), disks.end()}, claims);
  co_return made;
}

}  // namespace varve::cli
