#include "cli/stored_groups.h"

#include "base/util/units.h"
#include "stored/catalogue/catalogue.h"

namespace varve::cli {
namespace {

constexpr size_t kGroupsAtOnce = 128;

Task<GroupReport> read_group(Bucket bucket, std::string name) {
  const Catalogue catalogue = co_await find_catalogue(bucket, std::move(name));
  GroupReport report{.group = catalogue.group, .from_store = true};
  report.stored = {catalogue.state, co_await load_retention(bucket, catalogue.timeline)};
  report.ship.shipped_until = newest_exact_point(catalogue.state);
  if (catalogue.later_is_damaged) report.ship.trouble = "a later catalogue is damaged or missing";
  co_return report;
}

}  // namespace

CLI::Option* add_kit_option(CLI::App& command, std::string& kit) {
  CLI::Option* option =
      command.add_option("--from-store", kit, "Read the store alone, with this recovery kit")
          ->type_name("KIT")
          ->check(CLI::ExistingFile);
  add_as_of(command, "With --from-store: read a bucket that keeps versions as it was then")->needs(option);
  return option;
}

Task<ClusterReport> survey_store(Bucket bucket, std::string group) {
  if (!group.empty()) co_return ClusterReport{.groups = {co_await read_group(bucket, std::move(group))}};
  const std::vector<std::string> names = co_await find_group_names(bucket);
  ClusterReport report;
  co_await parallel_for(names.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    try {
      GroupReport found = co_await read_group(bucket, names[index]);
      report.groups.push_back(std::move(found));
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kNotFound) co_return;
      if (error.code() != ErrorCode::kDamaged) throw;
      report.groups.push_back(
          {.group = {.name = names[index]}, .ship = {.trouble = error.what()}, .from_store = true});
    }
  });
  std::ranges::sort(report.groups, {}, [](const GroupReport& each) { return each.group.name; });
  co_return report;
}

std::string format_stored_groups(const ClusterReport& report) {
  if (report.groups.empty()) return "The store has no groups.";
  Table rows = {{"GROUP", "NEWEST POINT", "VOLUMES", "SIZE", "GAPS", ""}};
  for (const GroupReport& group : report.groups) {
    uint64_t size = 0;
    for (const auto& [id, volume] : group.state().volumes) size += volume.size;
    const auto& newest = group.ship.shipped_until;
    rows.push_back({group.group.name, newest ? format_time(*newest) : "none",
                    std::to_string(group.state().volumes.size()), format_size(size),
                    std::to_string(group.state().gaps.size()), group.ship.trouble});
  }
  return format_table(rows);
}

}  // namespace varve::cli
